"""Turns expressions into a graph, and the graph's results into NumPy arrays.

Planning is driven by demand: a tile of a reduction gets steps only when an output, or another
tile, reads it. Each block along the reduced axes is one step, and a tree of merges combines them.
"""

import contextlib
import functools
import itertools
import json
import math
from collections.abc import Iterable, Iterator, Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from hashfold.arrays.expressions.calls import Call, CallResult, Invocation, Layout
from hashfold.arrays.expressions.grouping import GroupedReduction, Grouping
from hashfold.arrays.expressions.nodes import Expression, Reduction, Tiled
from hashfold.arrays.expressions.preconditions import explain_failure
from hashfold.arrays.expressions.storage import (
    Blob,
    Chunk,
    Coordinates,
    StepResult,
    StoredFile,
    plan_listings,
    set_variable,
)
from hashfold.arrays.expressions.views import orient_key
from hashfold.arrays.input.remote import (
    find_stored_hashes,
    name_remote_files,
    save_hashes,
    upload_remote_files,
)
from hashfold.arrays.input.versions import get_content_hash, select_final_files
from hashfold.arrays.planning import results
from hashfold.arrays.planning.collector import pause_collector
from hashfold.arrays.planning.failures import CallStep, FailedCall
from hashfold.arrays.planning.kernels import EXTENDED_FEATURES, add_extended_kernels, add_kernels
from hashfold.arrays.planning.labels import Labeler, describe_reducer, describe_sources
from hashfold.arrays.planning.lowering import Indexes, ProgramBuilder, describe_values, list_results
from hashfold.arrays.planning.recipes import RecipeBook
from hashfold.client import Client, Job
from hashfold.errors import StepFailedError
from hashfold.functions.runtime import use_stored_runtime
from hashfold.graph import Graph, Node

PROGRAM_VERSION = 2
MERGE_FAN_IN = 16
# Results are downloaded in batches of about this size.
DOWNLOAD_BYTES = 32 << 20


class Tile(NamedTuple):
    """A byte range of a step's result, which holds one tile of one of a plan's expressions."""

    root_index: int
    coordinates: Coordinates
    hash: str
    offset: int
    size: int


class Partial(NamedTuple):
    """A step whose result holds the partial reductions of a tile's results in a range."""

    node: Node
    start: int
    stop: int


def iterate_expressions(roots: Sequence[Expression]) -> Iterator[Expression]:
    """Yields every expression under `roots` once, in an order that depends only on structure."""
    stack, visited = list(reversed(roots)), set()
    while stack:
        expression = stack.pop()
        if expression not in visited:
            visited.add(expression)
            stack.extend(reversed(expression.operands))
            yield expression


def group_reductions(roots: Sequence[Expression]) -> dict[Reduction, list[Reduction]]:
    """Maps each reduction to all that share its steps.

    Members cannot depend on each other, since a reduction is itself an origin of its users.
    """
    groups: dict[object, list[Reduction]] = {}
    for expression in iterate_expressions(roots):
        if isinstance(expression, Reduction):
            boundaries = tuple(axis.tobytes() for axis in expression.input_boundaries)
            is_copy = expression.reducer == "copy"
            origins = expression.operands[0].origins
            key: tuple[object, ...] = (
                origins,
                expression.axes,
                boundaries,
                is_copy,
                expression.overlap,
            )
            if isinstance(expression, GroupedReduction):
                key += (expression.grouping.identity, expression.grouping.tile_boundaries.tobytes())
            groups.setdefault(key, []).append(expression)
    return {member: group for group in groups.values() for member in group}


def get_tile_slices(expression: Tiled, coordinates: Coordinates) -> tuple[slice, ...]:
    pairs = zip(expression.boundaries, coordinates, strict=True)
    return tuple(slice(int(axis[index]), int(axis[index + 1])) for axis, index in pairs)


def get_tile_shape(expression: Tiled, coordinates: Coordinates) -> list[int]:
    return [item.stop - item.start for item in get_tile_slices(expression, coordinates)]


def split_result(node: Node, sizes: list[int]) -> list[Chunk]:
    result = StepResult(node, sum(sizes))
    offsets = itertools.accumulate(sizes, initial=0)
    return [Chunk(result, offset, size) for offset, size in zip(offsets, sizes, strict=False)]


def describe_group(group: list[Reduction]) -> str:
    return ", ".join(dict.fromkeys(describe_reducer(item.reducer) for item in group))


def encode_program(group: list[Reduction], task: dict[str, Any], is_final: bool) -> str:
    outputs = [{"reducer": item.reducer, "dtype": item.dtype.name} for item in group]
    program = {"version": PROGRAM_VERSION, "task": task, "outputs": outputs, "is_final": is_final}
    return json.dumps(program, separators=(",", ":"))


class Plan:
    """The graph that computes `expressions`.

    Its outputs are their tiles and, with `descriptions`, a tree that describes each one's tiles.
    From each of `section_starts` on, the expressions get the steps that they would get alone.
    With `is_estimate`, remote files are not stored, so the graph may not be able to run.
    """

    def __init__(
        self,
        expressions: Sequence[Expression],
        client: Client | None,
        descriptions: Sequence[results.Description] = (),
        section_starts: Sequence[int] = (0,),
        is_estimate: bool = False,
    ) -> None:
        self.graph = Graph()
        self._kernels = add_kernels(self.graph)
        self._files: dict[StoredFile, Node] = {}
        self._ranges: dict[tuple[Blob, int, int], Node] = {}
        self._tiles: dict[tuple[Tiled, Coordinates], Chunk] = {}
        self._grouped_steps: dict[tuple[Reduction, Coordinates], Node] = {}
        self._labels: dict[tuple[Grouping, Coordinates], tuple[NDArray[Any], Node] | None] = {}
        self._call_tiles: dict[tuple[Call, Coordinates], list[Chunk]] = {}
        self._call_inputs: dict[tuple[Call, int, Coordinates], Node] = {}
        self._call_steps: list[CallStep] = []
        self._labeler = Labeler()
        # The variable and file in which each step's data starts.
        self._first_sources: dict[Node, str] = {}
        self.roots = [
            item if isinstance(item, Tiled) else Reduction(item, (), "copy", item.dtype)
            for item in expressions
        ]
        self._descriptions = descriptions
        names = [item.name for item in descriptions] or ["array"] * len(expressions)
        self._root_names = dict(zip(self.roots, names, strict=True))
        self._outputs: list[tuple[int, Coordinates, Node, Chunk]] = []
        self._trees: dict[int, Node] = {}
        self._bytes_nodes: dict[bytes, Node] = {}
        has_calls = False
        for start, end in itertools.pairwise([*section_starts, len(self.roots)]):
            self._groups = group_reductions(self.roots[start:end])
            self._tiles, self._call_tiles, self._call_inputs, self._grouped_steps = {}, {}, {}, {}
            with (
                pause_collector(),
                set_variable(plan_listings, {}),
                contextlib.closing(RecipeBook()) as self._recipes,
            ):
                self._add_outputs(range(start, end), descriptions)
            has_calls |= bool(self._call_tiles)
        if has_calls:
            use_stored_runtime(self.graph, client)
        remote_files = [file for file in self._files if file.file_system is not None]
        if is_estimate and client:
            hashes, self.graph._unsent_sizes = name_remote_files(remote_files, client)
        else:
            hashes = upload_remote_files(remote_files, client)
        for file, hash in hashes.items():
            self.graph._replace_object(self._files[file], hash)

    def _add_outputs(self, indexes: range, descriptions: Sequence[results.Description]) -> None:
        for index in indexes:
            root = self.roots[index]
            tile_counts = [len(axis) - 1 for axis in root.boundaries]
            tiles = {
                coordinates: self.find_tile(root, coordinates)
                for coordinates in (np.ndindex(*tile_counts) if 0 not in root.shape else ())
            }
            for coordinates, tile in tiles.items():
                node = self.add_blob(tile.blob)
                self.graph.mark_output(node)
                self._outputs.append((index, coordinates, node, tile))
            if descriptions and tiles:
                self._trees[index] = self._add_tree(root, tiles, descriptions[index])

    @functools.cached_property
    def _extended_kernels(self) -> Node:
        return add_extended_kernels(self.graph)

    def add_bytes(self, contents: bytes) -> Node:
        if contents not in self._bytes_nodes:
            self._bytes_nodes[contents] = self.graph.add_bytes(contents)
        return self._bytes_nodes[contents]

    def add_blob(self, blob: Blob) -> Node:
        if isinstance(blob, StepResult):
            return blob.node
        if (node := self._files.get(blob)) is None:
            name = self._labeler.create_name(f"file {blob.path.rpartition('/')[2]}")
            node = self._files[blob] = (
                self.graph._add_absolute_file(blob.path, name, blob.version, get_content_hash(blob))
                if blob.file_system is None
                else self.graph.add_object("", name=name)
            )
        return node

    def select_range(self, blob: Blob, start: int, stop: int) -> Node:
        key = (blob, start, stop)
        if key not in self._ranges:
            source = self.add_blob(blob)
            name = self._labeler.create_name(f"range of {source.name}")
            self._ranges[key] = self.graph.select_range(source, start, stop - start, name=name)
        return self._ranges[key]

    def _add_tree(
        self, root: Tiled, tiles: dict[Coordinates, Chunk], description: results.Description
    ) -> Node:
        lengths = [np.diff(axis).tolist() for axis in root.boundaries]
        metadata = self.add_bytes(results.encode_metadata(description, lengths))
        entries = {results.METADATA_NAME: metadata}
        entries |= {name: self.add_bytes(item) for name, item in description.entries.items()}
        for coordinates, (blob, offset, size, _) in tiles.items():
            is_shared = size < blob.size
            entries[results.name_tile(coordinates)] = (
                self.select_range(blob, offset, offset + size) if is_shared else self.add_blob(blob)
            )
        name = self._labeler.create_name(description.name)
        tree = self.graph.add_step(self._kernels, args=["collect"], references=entries, name=name)
        self.graph.mark_output(tree)
        return tree

    def _label_tile(self, members: Sequence[Expression], coordinates: Coordinates) -> str | None:
        """The label of the last step of a tile that is an output."""
        names = [self._root_names[item] for item in members if item in self._root_names]
        return f"{', '.join(names)} {results.name_tile(coordinates)}" if names else None

    def _name_step(self, label: str, predecessors: Iterable[Node]) -> tuple[str, str]:
        """Returns the name and the first source of a step that reads no file."""
        source = next(filter(None, map(self._first_sources.get, predecessors)), "")
        return self._labeler.create_name(f"{label} (from {source})" if source else label), source

    def find_tile(self, expression: Tiled, coordinates: Coordinates) -> Chunk:
        if isinstance(expression, CallResult):
            key = (expression.call, expression.find_position(coordinates))
            if key not in self._call_tiles:
                self._call_tiles[key] = self._add_call_step(*key)
            return self._call_tiles[key][expression.index]
        if (expression, coordinates) not in self._tiles:
            assert isinstance(expression, Reduction)
            group = self._groups[expression]
            sizes = [
                math.prod(get_tile_shape(item, coordinates)) * item.dtype.itemsize for item in group
            ]
            tiles = split_result(self._add_tile_steps(group, coordinates), sizes)
            for member, tile in zip(group, tiles, strict=True):
                self._tiles[member, coordinates] = tile
        return self._tiles[expression, coordinates]

    def _add_call_input(self, call: Call, index: int, position: Coordinates) -> Node:
        operand, layout = call.inputs[index]
        key = (call, index, layout.find_block(position))
        if key not in self._call_inputs:
            self._call_inputs[key] = self._add_operand_block(operand, layout, position)
        return self._call_inputs[key]

    def _add_operand_block(
        self, operand: Expression | NDArray[Any], layout: Layout, position: Coordinates
    ) -> Node:
        if isinstance(operand, Expression):
            copy = Reduction(operand, (), "copy", operand.dtype, layout.boundaries)
            return self._add_block_step([copy], layout.find_block(position), True, None)
        values = np.asarray(operand[layout.get_slices(position)], operand.dtype)
        return self.add_bytes(values.astype(values.dtype.newbyteorder("<")).tobytes())

    def _add_call_step(self, call: Call, position: Coordinates) -> list[Chunk]:
        inputs = [self._add_call_input(call, index, position) for index in range(len(call.inputs))]
        input_types = [layout.get_block_type(position) for _, layout in call.inputs]
        output_types = [layout.get_block_type(position) for layout in call.outputs]
        roots = [item for item in self.roots if isinstance(item, CallResult) and item.call is call]
        tile_label = roots and self._label_tile(
            roots, call.outputs[roots[0].index].find_block(position)
        )
        label = f"{tile_label} by {call.procedure.name}" if tile_label else call.procedure.name
        name, source = self._name_step(label, inputs)
        self._call_steps.append(CallStep(name, call, position, inputs))
        node = call.procedure.add_step(
            self.graph, Invocation(name, inputs, input_types, output_types)
        )
        sizes = [dtype.itemsize * math.prod(shape) for dtype, shape in output_types]
        if not call.procedure.checks_outputs:
            node = self.graph.add_step(
                self._kernels,
                args=["check-size", str(sum(sizes))],
                references={"0": node},
                name=self._labeler.create_name(f"result of {name}"),
            )
        self._first_sources[node] = source
        return split_result(node, sizes)

    def _add_tile_steps(self, group: list[Reduction], coordinates: Coordinates) -> Node:
        first = group[0]
        if isinstance(first, GroupedReduction):
            return self._add_grouped_tile(group, first.grouping, coordinates)
        choices = [
            range(len(boundaries) - 1) if axis in first.axes else [coordinates[axis]]
            for axis, boundaries in enumerate(first.input_boundaries)
        ]
        block_list = list(itertools.product(*choices))
        tile_label = self._label_tile(group, coordinates)
        if len(block_list) == 1:
            return self._add_block_step(group, block_list[0], True, tile_label)
        length = math.prod(get_tile_shape(first, coordinates))
        steps = (self._add_block_step(group, block, False, None) for block in block_list)
        partials = [Partial(step, 0, length) for step in steps]
        return self._merge_partials(group, partials, length, tile_label)

    def _merge_partials(
        self, group: list[Reduction], level: list[Partial], length: int, tile_label: str | None
    ) -> Node:
        def add_merge(inputs: list[Partial], label: str, is_final: bool) -> Partial:
            start = 0 if is_final else min(item.start for item in inputs)
            stop = length if is_final else max(item.stop for item in inputs)
            ranges = [(item.start - start, item.stop - start) for item in inputs]
            task = {"merge": {"length": stop - start, "ranges": ranges}}
            args, nodes = [encode_program(group, task, is_final)], [item.node for item in inputs]
            return Partial(self._add_step(args, nodes, *self._name_step(label, nodes)), start, stop)

        for depth in itertools.count(1):
            label = f"merge {depth} of {describe_group(group)}"
            if len(level) <= MERGE_FAN_IN:
                break
            subtrees = [
                level[start : start + MERGE_FAN_IN] for start in range(0, len(level), MERGE_FAN_IN)
            ]
            level = [add_merge(item, label, False) if item[1:] else item[0] for item in subtrees]
        return add_merge(level, tile_label or f"merge of {describe_group(group)}", True).node

    def _add_grouped_tile(
        self, group: list[Reduction], grouping: Grouping, coordinates: Coordinates
    ) -> Node:
        group_count, *group_shape = get_tile_shape(group[0], coordinates)
        group_length = math.prod(group_shape)
        first_group = int(grouping.tile_boundaries[coordinates[0]])
        tile_label, partials = self._label_tile(group, coordinates), []
        for block, index in grouping.list_sources(coordinates):
            sections = grouping.get_sections(block)
            if (node := self._grouped_steps.get((group[0], block))) is None:
                is_final = len(sections) == 1 and sections[0].is_final
                node = self._add_block_step(
                    group, block, is_final, tile_label if is_final else None
                )
                self._grouped_steps[group[0], block] = node
            if len(sections) > 1:
                name, source = self._name_step(f"section of {describe_group(group)}", [node])
                node = self.graph.select_path(node, str(index), name=name)
                self._first_sources[node] = source
            if sections[index].is_final:
                return node
            start, stop = ((bound - first_group) * group_length for bound in sections[index][:2])
            partials.append(Partial(node, start, stop))
        return self._merge_partials(group, partials, group_count * group_length, tile_label)

    def _describe_grouping(
        self, grouping: Grouping, block: Coordinates, inputs: list[Node]
    ) -> list[str]:
        """The step's further arguments. It adds any labels to `inputs`."""
        sections = grouping.get_sections(block)
        description: dict[str, Any] = {
            "sections": [
                {"group_count": b - a, "is_final": is_final} for a, b, is_final in sections
            ]
        }
        if not isinstance(grouping.labels, Expression):
            key = (grouping, tuple(block[axis] for axis in grouping.axes))
            if key not in self._labels:
                labels = grouping.compute_local_labels(block)
                contents = labels.astype(labels.dtype.newbyteorder("<")).tobytes()
                is_one_group = sections[-1].stop - sections[0].start == 1 and not labels.any()
                self._labels[key] = None if is_one_group else (labels, self.add_bytes(contents))
            if (entry := self._labels[key]) is None:
                return []
            description["labels"] = describe_values(entry[0], len(inputs))
            inputs.append(entry[1])
        return [json.dumps(description, separators=(",", ":"))]

    def _add_block_step(
        self, group: list[Reduction], block: Coordinates, is_final: bool, label: str | None
    ) -> Node:
        label = label or describe_group(group)
        predecessors: Iterable[Node] = ()
        run, index = self._recipes.find_run(group, block, is_final)
        recipe = run.recipes.get(index) if run else None
        if run and recipe and (inputs := run.add_inputs(recipe, self)) is not None:
            program, sources = recipe.program, recipe.sources
        else:
            recorder = self._recipes.create_recorder(self, run) if run else None
            builder = ProgramBuilder(recorder or self)
            program = encode_program(group, self._lower_block(builder, group, block), is_final)
            inputs, sources = builder.list_inputs(), describe_sources(builder.variable_names)
            predecessors = map(self.add_blob, builder.chunk_entries)
            if recorder and sources:
                recorder.save_recipe(index, program, sources, inputs)
        args = [program]
        if isinstance(group[0], GroupedReduction):
            args += self._describe_grouping(group[0].grouping, block, inputs)
        if not sources:
            return self._add_step(args, inputs, *self._name_step(label, predecessors))
        name = self._labeler.create_name(f"{label} ({'; '.join(sources)})")
        return self._add_step(args, inputs, name, sources[0])

    def _lower_block(
        self, builder: ProgramBuilder, group: list[Reduction], block: Coordinates
    ) -> dict[str, Any]:
        first = group[0]
        pairs = zip(first.input_boundaries, block, strict=True)
        ranges = [np.arange(axis[index], axis[index + 1]) for axis, index in pairs]
        reduced_axes = first.axes
        if first.overlap is not None:
            ranges[-1] = np.arange(ranges[-1][0], ranges[-1][-1] + 1 + first.overlap)
            reduced_axes = (len(ranges) - 1,)
        shape = [len(indexes) for indexes in ranges]
        indexes = Indexes([orient_key(item, axis, len(shape)) for axis, item in enumerate(ranges)])
        registers = [
            builder.lower_expression(item, indexes)
            for item in list_results(group)
            if 0 not in shape
        ]
        builder.resolve_inputs()
        task = {
            "shape": shape,
            "reduced_axes": reduced_axes,
            "instructions": builder.instructions,
            "results": registers,
        }
        return {"evaluate": task}

    def _add_step(self, args: list[str], inputs: list[Node], name: str, first_source: str) -> Node:
        module = self._extended_kernels if EXTENDED_FEATURES.search(args[0]) else self._kernels
        node = self.graph.add_step(module, inputs, args=args, name=name)
        self._first_sources[node] = first_source
        return node

    def _run_graph(self, client: Client, **job_options: Any) -> Job:
        """Does not read a local file that an earlier run has hashed and stored."""
        files = [file for file in self._files if file.file_system is None]
        hashes = find_stored_hashes([file for file in files if not get_content_hash(file)], client)
        for file, hash in hashes.items():
            self.graph._replace_object(self._files[file], hash)
        final_files = select_final_files([file for file in files if file not in hashes])
        job = client.run_graph(self.graph, **job_options)
        save_hashes({file: self.graph._file_hashes[file.path] for file in final_files})
        return job

    def compute_tiles(
        self, client: Client, **job_options: Any
    ) -> tuple[list[Tile], dict[int, str]]:
        """Runs the job. Also returns the computation hash of each described expression."""
        try:
            outputs = self._run_graph(client, **job_options).get_results() if self._outputs else {}
        except StepFailedError as error:
            error.reason = explain_failure(error.reason)
            error.args = (error.name, error.computation, error.reason)
            if step := next(
                (item for item in self._call_steps if item.is_cause(error.reason)), None
            ):
                error.failed_call = FailedCall(step, self.graph, client)
                error.add_note("error.rerun_locally() repeats the failed call in this process")
            raise
        tiles = [
            Tile(index, coordinates, outputs[node.name].hash, chunk.offset, chunk.size)
            for index, coordinates, node, chunk in self._outputs
        ]
        return tiles, {index: outputs[tree.name].computation for index, tree in self._trees.items()}

    def download_tiles(
        self, tiles: Sequence[Tile], client: Client
    ) -> Iterator[tuple[Tile, NDArray[Any]]]:
        """Holds only one batch of results in memory."""
        tiles_by_hash: dict[str, list[Tile]] = {}
        for tile in tiles:
            tiles_by_hash.setdefault(tile.hash, []).append(tile)
        batches: dict[int, list[str]] = {}
        total_size = 0
        for hash, members in tiles_by_hash.items():
            batches.setdefault(total_size // DOWNLOAD_BYTES, []).append(hash)
            total_size += max(tile.offset + tile.size for tile in members)
        for hashes in batches.values():
            for hash, blob in zip(hashes, client.read_blobs(hashes), strict=True):
                for tile in tiles_by_hash[hash]:
                    root = self.roots[tile.root_index]
                    shape, dtype = (
                        get_tile_shape(root, tile.coordinates),
                        root.dtype.newbyteorder("<"),
                    )
                    values = np.frombuffer(blob, dtype, math.prod(shape), tile.offset)
                    yield tile, values.reshape(shape)

    def compute_arrays(self, client: Client, **job_options: Any) -> list[NDArray[Any]]:
        arrays = [np.empty(root.shape, root.dtype) for root in self.roots]
        tiles, computations = self.compute_tiles(client, **job_options)
        for (index, coordinates, *_), values in self.download_tiles(tiles, client):
            arrays[index][get_tile_slices(self.roots[index], coordinates)] = values
        for index, computation in computations.items():
            results.record_computation(arrays[index], computation, self._descriptions[index])
        return arrays
