"""Describes expressions to the native planner, which asks for each when a block first needs it.

`python/native/src/planner/descriptions.rs` reads these records by their field names.
"""

import functools
import math
from collections.abc import Iterator, Mapping, Sequence
from typing import Any, NamedTuple

import numpy as np

from hashfold.arrays.expressions.blocks import Boundaries, Index
from hashfold.arrays.expressions.calls import Call, CallResult, Invocation, Layout
from hashfold.arrays.expressions.grouping import GroupedReduction, Sections
from hashfold.arrays.expressions.nodes import (
    Concatenation,
    Constant,
    Elementwise,
    Expression,
    Reducer,
    Reduction,
    ScalarParameter,
    Series,
    Source,
    SourceParameter,
    TableLookup,
    Tiled,
    View,
)
from hashfold.arrays.expressions.storage import Coordinates, Encoding
from hashfold.arrays.planning import kernels, results
from hashfold.arrays.planning.programs import (
    EncodingRecord,
    describe_encoding,
    encode_outputs,
    format_number,
)
from hashfold.graph import INVOCATION_NAME, Graph, Node, RecordedStep


class ElementwiseRecord(NamedTuple):
    # Each operand, and if it is broadcast, whether each of its axes has length 1.
    operands: list[tuple[Expression, list[bool] | None]]
    # "apply" and a function, or "cast" and a dtype. It is `None` for a cast that changes no value.
    instruction: tuple[str, str] | None
    table: bytes | None


class ConstantRecord(NamedTuple):
    shape: tuple[int, ...]
    contents: bytes
    encoding: EncodingRecord


class ReadRecord(NamedTuple):
    encoding: EncodingRecord
    # Of the chunks or tiles.
    boundaries: Boundaries
    # A file or a user's procedure may store any nonzero byte for true.
    casts_to_bool: bool
    # "files" with the chunk finder and the variable's name, "parameter" with the index of that
    # finder and the name, "group" with the group and the index in it, or "call" with the call and
    # the output's index.
    chunks: tuple[str, tuple[Any, Any]]


class GroupingRecord(NamedTuple):
    label_axes: list[int]
    # `None` if the steps compute the labels.
    labels: Index | None
    group_count: int
    sections: Sections


class GroupRecord(NamedTuple):
    # Each reduction's boundaries, and the size of its elements.
    members: list[tuple[Boundaries, int]]
    # What a step evaluates: each reduction's operand, and then any lazy labels.
    results: list[Expression]
    # Of the blocks.
    boundaries: Boundaries
    axes: tuple[int, ...]
    overlap: int | None
    outputs: str
    is_extended: bool
    label: str
    # Of the reductions that the plan returns.
    output_names: str | None
    grouping: GroupingRecord | None


class CallRecord(NamedTuple):
    name: str
    grid_ndim: int
    # Each has the group that copies its blocks, unless it is a NumPy array.
    inputs: list[tuple[list[Reduction] | None, Layout]]
    outputs: Sequence[Layout]
    # The names of the outputs that the plan returns, and the index of the first.
    output_names: tuple[str, int] | None


class RootRecord(NamedTuple):
    expression: Tiled
    tile_counts: list[int]
    # The name of the tree of the tiles, and its other entries.
    tree: tuple[str, list[tuple[str, bytes]]] | None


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


def count_tiles(root: Tiled) -> list[int]:
    """On each axis. An empty array has no tiles."""
    pairs = zip(root.boundaries, root.shape, strict=True)
    return [len(axis) - 1 if length > 0 else 0 for axis, length in pairs]


def describe_reducer(reducer: Reducer) -> str:
    if isinstance(reducer, dict) and "lines" in reducer:
        return describe_reducer(reducer["lines"])
    return reducer if isinstance(reducer, str) else next(iter(reducer))


@functools.cache
def describe_dtype(dtype: np.dtype[Any]) -> EncodingRecord:
    """For little-endian values without codecs."""
    return describe_encoding(Encoding(dtype.newbyteorder("<")))


def encode_values(values: Any) -> bytes:
    return bytes(values.astype(values.dtype.newbyteorder("<"), copy=False).tobytes())


def describe_elementwise(expression: Elementwise) -> ElementwiseRecord:
    operands = [
        (item, None if item.shape == expression.shape else [length == 1 for length in item.shape])
        for item in expression.operands
    ]
    if expression.operator is not None:
        table = expression.table if isinstance(expression, TableLookup) else None
        return ElementwiseRecord(operands, ("apply", expression.operator), table)
    is_exact = np.can_cast(expression.operands[0].dtype, expression.dtype)
    return ElementwiseRecord(operands, None if is_exact else ("cast", expression.dtype.name), None)


def describe_source(
    source: Source | SourceParameter, encoding: Encoding, chunks: tuple[str, Any]
) -> ReadRecord:
    casts_to_bool = source.dtype.kind == "b"
    return ReadRecord(describe_encoding(encoding), source.chunk_boundaries, casts_to_bool, chunks)


class Describer:
    """For `roots`, which get the steps that they would get without the plan's other roots.

    `root_names` covers all of the plan's roots. With `descriptions`, each root gets a tree.
    """

    def __init__(
        self,
        graph: Graph,
        kernels_node: Node,
        roots: Sequence[Tiled],
        descriptions: Sequence[results.Description],
        root_names: Mapping[Tiled, str],
    ) -> None:
        self._graph, self._kernels, self._roots = graph, kernels_node, roots
        self._descriptions, self._root_names = descriptions, root_names
        self._groups = group_reductions(roots)

    def describe_roots(self) -> list[RootRecord]:
        records = []
        for index, root in enumerate(self._roots):
            tree = None
            if self._descriptions and 0 not in root.shape:
                description = self._descriptions[index]
                lengths = [np.diff(axis).tolist() for axis in root.boundaries]
                metadata = results.encode_metadata(description, lengths)
                entries = [(results.METADATA_NAME, metadata), *description.entries.items()]
                tree = (description.name, entries)
            records.append(RootRecord(root, count_tiles(root), tree))
        return records

    def describe_expression(
        self, expression: Expression | ScalarParameter | SourceParameter
    ) -> tuple[str, Any]:
        match expression:
            case Elementwise():
                return "elementwise", describe_elementwise(expression)
            case View():
                return "view", (expression.operands[0], expression.keys)
            case Constant(values=values):
                record = ConstantRecord(
                    values.shape, encode_values(values), describe_dtype(values.dtype)
                )
                return "constant", record
            case Concatenation() | Series():
                return "concatenation", (expression.axis, expression.offsets)
            case ScalarParameter():
                return "scalar", expression.index
            case Source(stored=stored):
                finder = (stored.find_chunk, stored.name)
                return "read", describe_source(expression, stored.encoding, ("files", finder))
            case SourceParameter(index=index, encoding=encoding, name=name):
                return "read", describe_source(expression, encoding, ("parameter", (index, name)))
            case CallResult():
                casts_to_bool = expression.dtype.kind == "b"
                chunks: tuple[str, Any] = ("call", (expression.call, expression.index))
            case Reduction():
                group = self._groups[expression]
                casts_to_bool, chunks = False, ("group", (group, group.index(expression)))
            case _:
                raise TypeError(f"cannot plan {expression!r}")
        tile_encoding = describe_dtype(expression.dtype)
        return "read", ReadRecord(tile_encoding, expression.boundaries, casts_to_bool, chunks)

    def _join_root_names(self, members: Sequence[Tiled]) -> str | None:
        names = [self._root_names[item] for item in members if item in self._root_names]
        return ", ".join(names) if names else None

    def describe_group(self, group: list[Reduction]) -> GroupRecord:
        first, outputs, grouping_record = group[0], encode_outputs(group), None
        if isinstance(first, GroupedReduction):
            grouping = first.grouping
            labels = None if isinstance(grouping.labels, Expression) else grouping.labels
            grouping_record = GroupingRecord(
                grouping.label_axes, labels, grouping.count, grouping.sections
            )
        return GroupRecord(
            members=[(item.boundaries, item.dtype.itemsize) for item in group],
            results=[*(item.operands[0] for item in group), *first.operands[1:]],
            boundaries=first.input_boundaries,
            axes=first.axes,
            overlap=first.overlap,
            outputs=outputs,
            is_extended=bool(kernels.EXTENDED_FEATURES.search(outputs)),
            label=", ".join(dict.fromkeys(describe_reducer(item.reducer) for item in group)),
            output_names=self._join_root_names(group),
            grouping=grouping_record,
        )

    def describe_call(self, call: Call) -> CallRecord:
        inputs = [
            (
                [Reduction(operand, (), "copy", operand.dtype, layout.boundaries)]
                if isinstance(operand, Expression)
                else None,
                layout,
            )
            for operand, layout in call.inputs
        ]
        roots = [
            item for item in self._root_names if isinstance(item, CallResult) and item.call is call
        ]
        names = self._join_root_names(roots)
        output_names = None if names is None else (names, roots[0].index)
        return CallRecord(call.procedure.name, call.grid_ndim, inputs, call.outputs, output_names)

    def record_invocation(self, call: Call, position: Coordinates) -> list[RecordedStep]:
        """The steps for blocks of the shapes at `position`, with the prefixes of their names."""
        input_types = [layout.get_block_type(position) for _, layout in call.inputs]
        output_types = [layout.get_block_type(position) for layout in call.outputs]
        with self._graph._record_steps(len(call.inputs)) as (inputs, steps):
            invocation = Invocation(INVOCATION_NAME, inputs, input_types, output_types)
            node = call.procedure.add_step(self._graph, invocation)
            assert node.name == steps[-1].name, "a procedure's last step must have its result"
            if not call.procedure.checks_outputs:
                size = sum(dtype.itemsize * math.prod(shape) for dtype, shape in output_types)
                self._graph.add_step(
                    self._kernels,
                    args=["check-size", str(size)],
                    references={"0": node},
                    name=f"result of {INVOCATION_NAME}",
                )
        return [step._replace(name=step.name.removesuffix(INVOCATION_NAME)) for step in steps]

    def encode_input_block(self, call: Call, index: int, position: Coordinates) -> bytes:
        operand, layout = call.inputs[index]
        assert not isinstance(operand, Expression)
        return encode_values(np.asarray(operand[layout.get_slices(position)], operand.dtype))

    def format_element(self, constant: Constant, contents: bytes) -> str:
        return format_number(np.frombuffer(contents, constant.dtype.newbyteorder("<"))[0])

    def add_bytes(self, contents: bytes) -> int:
        return self._graph.add_bytes(contents)._index

    def add_extended_kernels(self) -> int:
        return kernels.add_extended_kernels(self._graph)._index
