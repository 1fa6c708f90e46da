"""Turns expressions into a graph, and the graph's results into NumPy arrays.

Planning is driven by demand: a tile of a reduction gets steps only when an output, or another
tile, reads it. Each block along the reduced axes is one step, and a tree of merges combines them.
"""

import itertools
import json
import math
import os
import re
from collections.abc import Iterator, Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from hashfold.arrays.expressions import Expression, Reduction
from hashfold.arrays.kernels import add_kernels
from hashfold.arrays.lowering import Indexes, ProgramBuilder
from hashfold.arrays.remote import (
    find_stored_hashes,
    get_content_hash,
    is_version_final,
    save_hashes,
    upload_remote_files,
)
from hashfold.arrays.storage import Blob, Chunk, Coordinates, StepResult, StoredFile
from hashfold.arrays.views import orient_key
from hashfold.client import Client, Job
from hashfold.errors import InvalidInputError
from hashfold.graph import Graph, Node

PROGRAM_VERSION = 1
MERGE_FAN_IN = 16
MAX_NAMED_FILES = 4
CHUNK_KEY = re.compile(r"c?[\d./]*")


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
            key = (expression.operands[0].origins, expression.axes, boundaries, is_copy)
            groups.setdefault(key, []).append(expression)
    return {member: group for group in groups.values() for member in group}


def get_tile_slices(reduction: Reduction, coordinates: Coordinates) -> tuple[slice, ...]:
    pairs = zip(reduction.boundaries, coordinates, strict=True)
    return tuple(slice(int(axis[index]), int(axis[index + 1])) for axis, index in pairs)


def get_tile_shape(reduction: Reduction, coordinates: Coordinates) -> list[int]:
    return [item.stop - item.start for item in get_tile_slices(reduction, coordinates)]


def describe_sources(variable_names: dict[StoredFile, dict[str, None]]) -> str:
    """The end of a step's name, which tells the reader of an error what the step was decoding."""
    sources = []
    for file, names in itertools.islice(variable_names.items(), MAX_NAMED_FILES):
        # The path of a Zarr chunk contains the variable's name, after that of the store.
        store, separator, key = file.path.rpartition(f"/{next(iter(names))}/")
        is_chunk = separator and CHUNK_KEY.fullmatch(key)
        path = (
            os.path.basename(store) + separator + key if is_chunk else os.path.basename(file.path)
        )
        sources.append(f"{', '.join(names)} in {path}")
    if len(variable_names) > MAX_NAMED_FILES:
        sources.append(f"{len(variable_names) - MAX_NAMED_FILES} more files")
    return f" ({'; '.join(sources)})" if sources else ""


class Plan:
    """The graph that computes `expressions`. Its outputs are their tiles."""

    def __init__(self, expressions: Sequence[Expression], client: Client | None) -> None:
        self.graph = Graph()
        self._kernels = add_kernels(self.graph)
        self._files: dict[StoredFile, Node] = {}
        self._ranges: dict[tuple[Blob, int, int], Node] = {}
        self._tiles: dict[tuple[Reduction, Coordinates], Chunk] = {}
        self._step_numbers = itertools.count()
        self._roots = [
            item if isinstance(item, Reduction) else Reduction(item, (), "copy", item.dtype)
            for item in expressions
        ]
        self._groups = group_reductions(self._roots)
        self._outputs: list[tuple[int, Coordinates, Node, int]] = []
        for index, root in enumerate(self._roots):
            tile_counts = [len(axis) - 1 for axis in root.boundaries]
            for coordinates in np.ndindex(*tile_counts) if 0 not in root.shape else ():
                tile = self.find_tile(root, coordinates)
                node = self.add_blob(tile.blob)
                self.graph.mark_output(node)
                self._outputs.append((index, coordinates, node, tile.offset))
        remote_files = [file for file in self._files if file.file_system is not None]
        for file, hash in upload_remote_files(remote_files, client).items():
            self.graph._replace_object(self._files[file], hash)

    def add_bytes(self, contents: bytes) -> Node:
        return self.graph.add_bytes(contents)

    def add_blob(self, blob: Blob) -> Node:
        if isinstance(blob, StepResult):
            return blob.node
        if blob not in self._files:
            name = f"file {len(self._files)} ({os.path.basename(blob.path)})"
            self._files[blob] = (
                self.graph.add_file(blob.path, name=name, version=blob.version)
                if blob.file_system is None
                else self.graph.add_object("", name=name)
            )
        return self._files[blob]

    def select_range(self, blob: Blob, start: int, stop: int) -> Node:
        key = (blob, start, stop)
        if key not in self._ranges:
            self._ranges[key] = self.graph.select_range(self.add_blob(blob), start, stop - start)
        return self._ranges[key]

    def find_tile(self, reduction: Reduction, coordinates: Coordinates) -> Chunk:
        if (reduction, coordinates) not in self._tiles:
            group = self._groups[reduction]
            sizes = [
                math.prod(get_tile_shape(item, coordinates)) * item.dtype.itemsize for item in group
            ]
            result = StepResult(self._add_tile_steps(group, coordinates), sum(sizes))
            offsets = itertools.accumulate(sizes, initial=0)
            for member, offset, size in zip(group, offsets, sizes, strict=False):
                self._tiles[member, coordinates] = Chunk(result, offset, size)
        return self._tiles[reduction, coordinates]

    def _add_tile_steps(self, group: list[Reduction], coordinates: Coordinates) -> Node:
        first = group[0]
        choices = [
            range(len(boundaries) - 1) if axis in first.axes else [coordinates[axis]]
            for axis, boundaries in enumerate(first.input_boundaries)
        ]
        block_list = list(itertools.product(*choices))
        level = [self._add_block_step(group, block, len(block_list) == 1) for block in block_list]
        length = math.prod(get_tile_shape(first, coordinates))
        while len(level) > 1:
            is_final = len(level) <= MERGE_FAN_IN
            subtrees = [
                level[start : start + MERGE_FAN_IN] for start in range(0, len(level), MERGE_FAN_IN)
            ]
            level = [
                self._add_step(
                    group, "merge", {"length": length, "input_count": len(inputs)}, inputs, is_final
                )
                if len(inputs) > 1
                else inputs[0]
                for inputs in subtrees
            ]
        return level[0]

    def _add_block_step(self, group: list[Reduction], block: Coordinates, is_final: bool) -> Node:
        pairs = zip(group[0].input_boundaries, block, strict=True)
        ranges = [np.arange(axis[index], axis[index + 1]) for axis, index in pairs]
        shape = [len(indexes) for indexes in ranges]
        indexes = Indexes([orient_key(item, axis, len(shape)) for axis, item in enumerate(ranges)])
        builder = ProgramBuilder(self)
        results = [
            builder.lower_expression(item.operands[0], indexes) for item in group if 0 not in shape
        ]
        inputs = builder.resolve_inputs()
        task = {
            "shape": shape,
            "reduced_axes": group[0].axes,
            "instructions": builder.instructions,
            "results": results,
        }
        suffix = describe_sources(builder.variable_names)
        return self._add_step(group, "evaluate", task, inputs, is_final, suffix)

    def _add_step(
        self,
        group: list[Reduction],
        kind: str,
        task: dict[str, Any],
        inputs: list[Node],
        is_final: bool,
        name_suffix: str = "",
    ) -> Node:
        outputs = [{"reducer": item.reducer, "dtype": item.dtype.name} for item in group]
        program = {
            "version": PROGRAM_VERSION,
            "task": {kind: task},
            "outputs": outputs,
            "is_final": is_final,
        }
        arguments = [json.dumps(program, separators=(",", ":"))]
        name = f"{kind} {next(self._step_numbers)}{name_suffix}"
        return self.graph.add_step(self._kernels, inputs, args=arguments, name=name)

    def _run_graph(self, client: Client) -> Job:
        """Does not read a local file that an earlier run has hashed and stored."""
        files = [file for file in self._files if file.file_system is None]
        hashes = find_stored_hashes(files, client)
        for file, hash in hashes.items():
            self.graph._replace_object(self._files[file], hash)
        new_files = [file for file in files if file not in hashes and is_version_final(file)]
        job = client.run_graph(self.graph)
        for file in files:
            if file not in hashes:
                hashes[file] = self.graph._file_hashes[os.path.abspath(file.path)]
            if get_content_hash(file) not in (None, hashes[file]):
                raise InvalidInputError(f"{file.path} changed after it was opened; open it again")
        save_hashes({file: hashes[file] for file in new_files})
        return job

    def compute_arrays(self, client: Client) -> list[NDArray[Any]]:
        arrays = [np.empty(root.shape, root.dtype) for root in self._roots]
        if not self._outputs:
            return arrays
        results = self._run_graph(client).get_results()
        hashes = list({result.hash: None for result in results.values()})
        blobs = dict(zip(hashes, client.read_blobs(hashes), strict=True))
        for index, coordinates, node, offset in self._outputs:
            root = self._roots[index]
            shape = get_tile_shape(root, coordinates)
            tile = np.frombuffer(
                blobs[results[node.name].hash],
                root.dtype.newbyteorder("<"),
                math.prod(shape),
                offset,
            )
            arrays[index][get_tile_slices(root, coordinates)] = tile.reshape(shape)
        return arrays
