"""Writes the program that evaluates expressions on one block.

The block's positions are the program's iteration space. An expression is lowered together with
one index array for each of its axes; the arrays broadcast over the iteration space, and say which
element each position needs. A program names chunks only relative to its own inputs, so its text
does not depend on where the block lies in the dataset.
"""

import functools
import itertools
import math
from collections.abc import Generator, Sequence
from dataclasses import dataclass
from typing import Any, Protocol

import numpy as np
from numpy.typing import NDArray

from hashfold.arrays.expressions.blocks import Boundaries, Index, find_blocks
from hashfold.arrays.expressions.calls import CallResult
from hashfold.arrays.expressions.nodes import (
    Concatenation,
    Constant,
    Elementwise,
    Expression,
    Reduction,
    Series,
    Source,
    TableLookup,
    Tiled,
    View,
)
from hashfold.arrays.expressions.storage import (
    Blob,
    Chunk,
    ChunkFinder,
    Coordinates,
    Encoding,
    StoredFile,
)
from hashfold.graph import Node

# Chunks this close together are selected as one byte range.
MAX_GAP_BYTES = 32 << 10
# Selecting costs a step, so a blob is mounted whole if it is this small or mostly needed.
MAX_UNSELECTED_BYTES = 64 << 10
ZERO = np.zeros((), np.intp)

ArrayKey = tuple[tuple[int, ...], bytes]


# Yields each operand that it needs, receives that operand's register, and returns its own.
Lowering = Generator[tuple[Expression, "Indexes"], int, int]


class Resolver(Protocol):
    """What lowering needs from the graph."""

    def add_bytes(self, contents: bytes) -> Node: ...
    def add_blob(self, blob: Blob) -> Node: ...
    def select_range(self, blob: Blob, start: int, stop: int) -> Node: ...
    def find_tile(self, expression: Tiled, coordinates: Coordinates) -> Chunk: ...


class Indexes:
    """One index array for each axis of an expression, with a key that compares their contents."""

    def __init__(self, arrays: Sequence[Index]) -> None:
        self.arrays = tuple(arrays)
        self.keys = tuple((array.shape, array.tobytes()) for array in self.arrays)

    def gather_values(self, values: NDArray[Any]) -> NDArray[Any]:
        """`values[arrays]`, where `values` may have been broadcast along any axis."""
        pairs = zip(self.arrays, values.shape, strict=True)
        return np.asarray(values[tuple(array if length != 1 else 0 for array, length in pairs)])

    def adapt_to_shape(self, shape: tuple[int, ...], operand_shape: tuple[int, ...]) -> "Indexes":
        """The indexes of an operand that is broadcast to `shape`."""
        if operand_shape == shape:
            return self
        pairs = zip(self.arrays[len(shape) - len(operand_shape) :], operand_shape, strict=True)
        return Indexes([array if length != 1 else ZERO for array, length in pairs])


@dataclass(frozen=True)
class AxisAccess:
    """How a block reads one stored axis. Chunks that it does not touch are left out."""

    chunk_indexes: list[int]
    chunk_lengths: list[int]
    # The least and greatest index that is read in each chunk.
    extents: list[tuple[int, int]]
    start: int
    strides: list[int]
    table: bytes | None


def compute_strides(shape: Sequence[int]) -> list[int]:
    """Strides in C order, in elements, with 0 for a broadcast axis."""
    return [math.prod(shape[axis + 1 :]) * (length > 1) for axis, length in enumerate(shape)]


@functools.lru_cache(maxsize=16)
def describe_access(boundary_bytes: bytes, key: ArrayKey) -> AxisAccess:
    """Cached because most axes are read alike by every block."""
    boundaries = np.frombuffer(boundary_bytes, np.intp)
    indexes = np.frombuffer(key[1], np.intp).reshape(key[0])
    for axis in range(indexes.ndim):
        if indexes.shape[axis] > 1 and (indexes == (first := indexes.take([0], axis))).all():
            indexes = first

    ordered = np.sort(indexes, axis=None)
    first_chunk, last_chunk = find_blocks(boundaries, ordered[[0, -1]])
    cuts = np.searchsorted(ordered, boundaries[first_chunk : last_chunk + 2])
    is_touched = cuts[1:] > cuts[:-1]
    touched = first_chunk + np.flatnonzero(is_touched)
    starts = boundaries[touched]
    lengths = boundaries[touched + 1] - starts
    minima = ordered[cuts[:-1][is_touched]] - starts
    maxima = ordered[cuts[1:][is_touched] - 1] - starts
    shifts = starts - (np.cumsum(lengths) - lengths)
    compact = np.asarray(indexes - shifts[find_blocks(starts, indexes)])

    start = int(compact.flat[0])
    strides = [int(compact.flat[step]) - start for step in compute_strides(compact.shape)]
    positions = np.indices(compact.shape, sparse=True)
    table = None
    if not (compact == start + sum(map(np.multiply, positions, strides))).all():
        start, strides, table = 0, compute_strides(compact.shape), compact.astype("<u4").tobytes()
    extents = list(zip(minima.tolist(), maxima.tolist(), strict=True))
    return AxisAccess(touched.tolist(), lengths.tolist(), extents, start, strides, table)


def split_concatenation(
    expression: Concatenation | Series, indexes: Indexes
) -> tuple[Index, list[tuple[int, Indexes]]]:
    """The part that each position reads, and each of those parts with its own indexes."""
    axis, arrays = expression.axis, indexes.arrays
    labels = np.asarray(find_blocks(expression.offsets, arrays[axis]))
    parts, pieces = np.unique(labels).tolist(), []
    for part in parts:
        local = np.asarray(arrays[axis] - expression.offsets[part])
        if len(parts) > 1:
            # Positions in other parts repeat an index, so they touch no further chunk.
            local = np.where(labels == part, local, local[labels == part][0])
        pieces.append((part, Indexes([*arrays[:axis], local, *arrays[axis + 1 :]])))
    return labels, pieces


def list_results(group: Sequence[Reduction]) -> list[Expression]:
    """What a step of `group` evaluates: each member's operand, and then any lazy labels."""
    return [*(item.operands[0] for item in group), *group[0].operands[1:]]


def format_number(value: Any) -> str:
    return repr(float(value))


def describe_array(
    encoding: Encoding, axes: list[dict[str, Any]], chunks: list[Any]
) -> dict[str, Any]:
    array = {
        "dtype": encoding.dtype.name,
        "is_big_endian": encoding.dtype.str[0] == ">",
        "codecs": encoding.codecs,
        "fill_value": format_number(encoding.fill_value),
        "axes": axes,
        "chunks": chunks,
    }
    if encoding.missing_values:
        array["missing_values"] = list(map(format_number, encoding.missing_values))
    if encoding.unwritten_value is not None:
        array["unwritten_value"] = format_number(encoding.unwritten_value)
    return array


def describe_values(values: NDArray[Any], input_index: int) -> dict[str, Any]:
    """For an input with the little-endian `values`, which broadcast over the iteration space."""
    strides = compute_strides(values.shape)
    axis = {"chunk_lengths": [values.size], "start": 0, "strides": strides, "table": None}
    chunk = [input_index, 0, values.nbytes, 0, 0]
    return describe_array(Encoding(values.dtype.newbyteorder("<")), [axis], [chunk])


class ProgramBuilder:
    """Collects the instructions and inputs of one step."""

    def __init__(self, resolver: Resolver) -> None:
        self.instructions: list[dict[str, Any]] = []
        self._resolver = resolver
        self._inputs: dict[Node, int] = {}
        self._registers: dict[object, int] = {}
        # Each entry is `[input, offset, size, first element, skipped codecs]` inside an
        # instruction. `resolve_inputs` sets the input, and makes the offset relative to it.
        self.chunk_entries: dict[Blob, list[list[int]]] = {}
        # The names of the variables that are read from each file.
        self.variable_names: dict[StoredFile, dict[str, None]] = {}

    def _add_input(self, node: Node) -> int:
        return self._inputs.setdefault(node, len(self._inputs))

    def _append_instruction(self, kind: str, operands: Any) -> int:
        self.instructions.append({kind: operands})
        return len(self.instructions) - 1

    def _share_instruction(self, kind: str, operands: Any) -> int:
        if (kind, operands) not in self._registers:
            self._registers[kind, operands] = self._append_instruction(kind, operands)
        return self._registers[kind, operands]

    def lower_expression(self, expression: Expression, indexes: Indexes) -> int:
        """Returns the register that holds the expression's values.

        It keeps its own stack, because a sum of many arrays is deeper than Python's.
        """
        stack = [self._lower_node(expression, indexes)]
        register: Any = None
        while stack:
            try:
                stack.append(self._lower_node(*stack[-1].send(register)))
                register = None
            except StopIteration as stop:
                stack.pop()
                register = stop.value
        return int(register)

    def _lower_node(self, expression: Expression, indexes: Indexes) -> Lowering:
        key = (expression, indexes.keys)
        if key in self._registers:
            return self._registers[key]
        match expression:
            case Elementwise():
                register = yield from self._lower_elementwise(expression, indexes)
            case View(operands=[operand]):
                keys = [indexes.gather_values(item) for item in expression.keys]
                register = yield operand, Indexes(keys)
            case Constant():
                register = self._lower_values(indexes.gather_values(expression.values))
            case Concatenation() | Series():
                register = yield from self._lower_concatenation(expression, indexes)
            case Source(stored=stored):
                register = self._lower_read(
                    stored.encoding,
                    expression.chunk_boundaries,
                    indexes,
                    stored.find_chunk,
                    stored.name,
                )
            case Tiled():
                find_tile = functools.partial(self._resolver.find_tile, expression)
                encoding = Encoding(expression.dtype.newbyteorder("<"))
                register = self._lower_read(encoding, expression.boundaries, indexes, find_tile)
            case _:
                raise TypeError(f"cannot lower {expression!r}")
        is_foreign = isinstance(expression, Source | CallResult)
        if is_foreign and expression.dtype.kind == "b":
            # A file or a user's procedure may store any nonzero byte for true.
            register = self._share_instruction("cast", ("bool", register))
        self._registers[key] = register
        return register

    def _lower_elementwise(self, expression: Elementwise, indexes: Indexes) -> Lowering:
        registers: tuple[int, ...] = ()
        for operand in expression.operands:
            registers += ((yield operand, indexes.adapt_to_shape(expression.shape, operand.shape)),)
        if isinstance(expression, TableLookup):
            table = self._add_input(self._resolver.add_bytes(expression.table))
            return self._share_instruction("look_up", (expression.operator, table, registers[0]))
        if expression.operator is not None:
            return self._share_instruction("apply", (expression.operator, registers))
        if np.can_cast(expression.operands[0].dtype, expression.dtype):
            return registers[0]
        return self._share_instruction("cast", (expression.dtype.name, registers[0]))

    def _lower_values(self, values: NDArray[Any]) -> int:
        """`values` broadcasts over the iteration space."""
        if values.size == 1:
            return self._share_instruction("scalar", format_number(values.flat[0]))
        contents = values.astype(values.dtype.newbyteorder("<"), copy=False).tobytes()
        node = self._resolver.add_bytes(contents)
        key = (node, values.dtype, values.shape)
        if key not in self._registers:
            array = describe_values(values, self._add_input(node))
            self._registers[key] = self._append_instruction("read", array)
        return self._registers[key]

    def _lower_concatenation(
        self, expression: Concatenation | Series, indexes: Indexes
    ) -> Lowering:
        labels, pieces = split_concatenation(expression, indexes)
        registers = []
        for part, part_indexes in pieces:
            registers.append((yield expression.get_part(part), part_indexes))
        if len(pieces) == 1:
            return registers[0]
        parts = [part for part, _ in pieces]
        selector = self._lower_values(np.searchsorted(parts, labels).astype(np.uint32))
        return self._share_instruction("choose", (selector, tuple(registers)))

    def _lower_read(
        self,
        encoding: Encoding,
        boundaries: Boundaries,
        indexes: Indexes,
        find_chunk: ChunkFinder,
        name: str = "",
    ) -> int:
        accesses = [
            describe_access(axis.tobytes(), key)
            for axis, key in zip(boundaries, indexes.keys, strict=True)
        ]
        axes = [
            {
                "chunk_lengths": access.chunk_lengths,
                "start": access.start,
                "strides": access.strides,
                "table": None
                if access.table is None
                else self._add_input(self._resolver.add_bytes(access.table)),
            }
            for access in accesses
        ]
        grid = zip(
            itertools.product(*(access.chunk_indexes for access in accesses)),
            itertools.product(*(access.chunk_lengths for access in accesses)),
            itertools.product(*(access.extents for access in accesses)),
            strict=True,
        )
        entries: list[list[int] | None] = []
        for coordinates, lengths, extents in grid:
            chunk = find_chunk(coordinates)
            if chunk is None:
                entries.append(None)
                continue
            offset, size, first, last = chunk.offset, chunk.size, 0, 0
            if not encoding.codecs:
                for length, (minimum, maximum) in zip(lengths, extents, strict=True):
                    first, last = first * length + minimum, last * length + maximum
                offset += first * encoding.dtype.itemsize
                size = (last + 1 - first) * encoding.dtype.itemsize
            entry = [0, offset, size, first, chunk.skipped_codecs]
            self.chunk_entries.setdefault(chunk.blob, []).append(entry)
            entries.append(entry)
            if isinstance(chunk.blob, StoredFile):
                self.variable_names.setdefault(chunk.blob, {})[name] = None
        return self._append_instruction("read", describe_array(encoding, axes, entries))

    def resolve_inputs(self) -> None:
        """Selects the byte ranges that hold the chunks. Call it once, after lowering."""
        for blob, entries in self.chunk_entries.items():
            ranges: list[tuple[int, int, list[list[int]]]] = []
            for entry in sorted(entries):
                start, stop = entry[1], entry[1] + entry[2]
                members: list[list[int]] = []
                if ranges and start <= ranges[-1][1] + MAX_GAP_BYTES:
                    start, previous_stop, members = ranges.pop()
                    stop = max(stop, previous_stop)
                members.append(entry)
                ranges.append((start, stop, members))
            needed_size = sum(stop - start for start, stop, _ in ranges)
            is_whole = blob.size <= max(MAX_UNSELECTED_BYTES, needed_size + needed_size // 4)
            for start, stop, members in [(0, blob.size, entries)] if is_whole else ranges:
                node = (
                    self._resolver.add_blob(blob)
                    if is_whole
                    else self._resolver.select_range(blob, start, stop)
                )
                for entry in members:
                    entry[:2] = self._add_input(node), entry[1] - start

    def list_inputs(self) -> list[Node]:
        return list(self._inputs)
