"""The immutable expressions that lazy arrays record.

All indexing, reshaping, broadcasting and windowing is one expression, `View`, which maps each
position to a position of its operand. Lowering composes these maps down to the stored chunks, so a
step reads only the chunks that it needs, and no view is ever materialized.
"""

from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import Any, TypeAlias

import numpy as np
from numpy.typing import NDArray

from hashfold.arrays.expressions import blocks
from hashfold.arrays.expressions.blocks import Boundaries, Index
from hashfold.arrays.expressions.storage import Encoding, StoredArray, StoredFile
from hashfold.errors import UnsupportedOperationError

# A variant of `Reducer` in `procedures/arrays/src/program.rs`.
Reducer: TypeAlias = str | dict[str, Any]

# The kernels compute in `float64`, which holds every integer of a smaller magnitude.
MAX_EXACT_INTEGER = 1 << 53
MAX_ORIGIN_COUNT = 256


def is_supported_dtype(dtype: np.dtype[Any]) -> bool:
    return dtype.kind in "biu" or (dtype.kind == "f" and dtype.itemsize in (2, 4, 8))


def unite_origins(operands: Sequence["Expression"]) -> frozenset[object]:
    """Many origins become one, or a loop over time steps would take quadratic memory."""
    sets = [operand.origins for operand in operands if operand.origins]
    origins = sets[0] if len(sets) == 1 else frozenset().union(*sets)
    return origins if len(origins) <= MAX_ORIGIN_COUNT else frozenset([origins])


class Expression:
    """The base class. `boundaries` are the blocks that can be read independently.

    `origins` identifies the stored data that the expression reads. Reductions with equal origins
    share their steps, so a weighted mean's two sums decode each chunk once.
    """

    # The axes whose boundaries the user has set in this expression.
    requested_axes: tuple[int, ...] = ()
    # An expression whose requested blocks this one keeps, and its axis for some axes of this one.
    block_source: tuple["Expression", dict[int, int]] | None = None

    def __init__(
        self,
        boundaries: Boundaries,
        dtype: np.dtype[Any],
        operands: Sequence["Expression"] = (),
        *,
        is_origin: bool = False,
    ) -> None:
        if not is_supported_dtype(dtype):
            raise UnsupportedOperationError(f"lazy arrays do not support dtype {dtype}")
        self.boundaries = boundaries
        self.shape = tuple(int(axis[-1]) for axis in boundaries)
        self.dtype = dtype.newbyteorder("=")
        self.operands = tuple(operands)
        self.reads_files: bool = any(operand.reads_files for operand in operands)
        # The greatest number of `Tiled` expressions on a path from this one to a source.
        self.tiled_depth: int = max((operand.tiled_depth for operand in operands), default=0)
        # Whether all stored data is read from the tiles of `rechunking.stage_axes`.
        self.is_staged: bool = not is_origin or isinstance(self, View)
        self.is_staged &= all(item.is_staged or not item.origins for item in operands)
        # By their boundaries, so that the users of this expression share a stage.
        self.aligned_copies: dict[tuple[bytes, ...], Expression] = {}
        # Such an integer may be compared or selected, as the padding of a rolling maximum is.
        self.has_inexact_integers: bool = dtype.kind in "iu" and any(
            operand.has_inexact_integers for operand in operands
        )
        self.origins: frozenset[object] = (
            frozenset([object()]) if is_origin else unite_origins(operands)
        )


class Constant(Expression):
    """A NumPy array. `values` has length 1 on the axes that it was broadcast along."""

    def __init__(self, values: NDArray[Any]) -> None:
        super().__init__(tuple(np.array([0, length]) for length in values.shape), values.dtype)
        key = tuple(slice(0, 1) if stride == 0 else slice(None) for stride in values.strides)
        self.values = np.array(values[key], self.dtype)
        if self.dtype.kind in "iu" and self.values.size > 0:
            magnitude = max(-int(self.values.min()), int(self.values.max()))
            self.has_inexact_integers = magnitude >= MAX_EXACT_INTEGER


class Source(Expression):
    """An array in files, before any CF decoding."""

    def __init__(self, stored: StoredArray) -> None:
        self.chunk_boundaries = stored.list_chunk_boundaries()
        boundaries = blocks.group_chunks(stored.shape, stored.chunk_shape)
        if stored.chunk_lengths is not None:
            factor = blocks.SOURCE_BLOCK_ELEMENTS // stored.chunk_shape[0]
            factor = max(1, min(factor, blocks.SOURCE_BLOCK_CHUNKS))
            boundaries = (blocks.merge_blocks(self.chunk_boundaries[0], factor),)
        super().__init__(boundaries, stored.encoding.dtype, is_origin=True)
        self.reads_files = True
        self.stored = stored


class Elementwise(Expression):
    """A kernel operator on operands that broadcast together, or a cast if `operator` is `None`."""

    def __init__(
        self, operator: str | None, operands: Sequence[Expression], dtype: np.dtype[Any]
    ) -> None:
        shape = np.broadcast_shapes(*(operand.shape for operand in operands))
        boundaries = tuple(
            blocks.unite_boundaries(
                shape[axis],
                (item.boundaries[axis] for item in operands if len(item.shape) >= -axis),
            )
            for axis in range(-len(shape), 0)
        )
        super().__init__(boundaries, dtype, operands)
        self.operator = operator


class TableLookup(Elementwise):
    """`function` is a variant of `TableFunction` in `procedures/arrays/src/tables.rs`."""

    def __init__(
        self, function: str, table: NDArray[np.float64], operand: Expression, dtype: np.dtype[Any]
    ) -> None:
        super().__init__(function, [operand], dtype)
        self.table = table.astype("<f8").tobytes()
        self.has_inexact_integers = False


class View(Expression):
    """`operand[keys]`, with one key for each of its axes. Every key broadcasts to `shape` and has
    as many dimensions."""

    def __init__(
        self,
        operand: Expression,
        keys: Sequence[Index],
        shape: Sequence[int],
        boundaries: Boundaries | None = None,
    ) -> None:
        if boundaries is None:
            candidates: list[list[Index]] = [[] for _ in shape]
            for key, operand_boundaries in zip(keys, operand.boundaries, strict=True):
                if key.size > 1 and len(operand_boundaries) > 2:
                    # A window's key varies along two axes. Its last element decides its block.
                    axis = next(axis for axis, length in enumerate(key.shape) if length > 1)
                    line = key.reshape(key.shape[axis], -1)[:, -1]
                    candidates[axis].append(blocks.select_boundaries(operand_boundaries, line))
            boundaries = tuple(map(blocks.unite_boundaries, shape, candidates))
        is_selection = any(
            key.size < length for key, length in zip(keys, operand.shape, strict=True)
        )
        super().__init__(
            boundaries, operand.dtype, [operand], is_origin=is_selection and bool(operand.origins)
        )
        self.keys = tuple(keys)


class SlidingWindow(View):
    """A view whose last axis holds consecutive elements along `axis`."""

    def __init__(
        self, operand: Expression, keys: Sequence[Index], shape: Sequence[int], axis: int
    ) -> None:
        super().__init__(operand, keys, shape)
        self.axis = axis


class Concatenation(Expression):
    """Operands of one dtype, none of which is empty along `axis`."""

    def __init__(self, operands: Sequence[Expression], axis: int) -> None:
        self.axis = axis
        self.offsets = np.cumsum([0, *(operand.shape[axis] for operand in operands)])
        starts = [
            item.boundaries[axis][:-1] + offset
            for item, offset in zip(operands, self.offsets, strict=False)
        ]
        boundaries = tuple(
            np.concatenate([*starts, self.offsets[-1:]])
            if index == axis
            else blocks.unite_boundaries(length, (item.boundaries[index] for item in operands))
            for index, length in enumerate(operands[0].shape)
        )
        super().__init__(boundaries, operands[0].dtype, operands)

    def get_part(self, index: int) -> tuple[Expression, None]:
        """Like `Series.get_part`."""
        return self.operands[index], None


@dataclass(eq=False)
class ScalarParameter:
    """In a part of a `Series`, it stands for a `Constant` whose one value is argument `index`."""

    index: int
    shape: tuple[int, ...]
    dtype: np.dtype[Any]


@dataclass(eq=False)
class SourceParameter:
    """In a part of a `Series`, it stands for a `Source` whose chunk finder is argument `index`."""

    index: int
    shape: tuple[int, ...]
    dtype: np.dtype[Any]
    chunk_boundaries: Boundaries
    encoding: Encoding
    name: str


class Series(Expression):
    """Stands for `original`, a concatenation of one expression for each of `files`.

    Those parts are not its operands, and stay encoded until a block reads them. Each is one of
    `structures`, an expression with parameters that most files share, and the file's `arguments`.
    """

    def __init__(
        self,
        original: Expression,
        axis: int,
        offsets: Index,
        files: list[StoredFile],
        structures: list[bytes],
        arguments: list[bytes],
        decode_value: Callable[[bytes, Sequence[StoredFile]], Any],
    ) -> None:
        super().__init__(original.boundaries, original.dtype, is_origin=True)
        self.reads_files = True
        self.has_inexact_integers = original.has_inexact_integers
        self.axis, self.offsets, self.files = axis, offsets, files
        self.structures, self.arguments, self._decode_value = structures, arguments, decode_value
        self._decoded_structures: dict[bytes, Any] = {}

    def get_part(self, index: int) -> tuple[Any, list[Any]]:
        """The part's structure, and its arguments."""
        contents, files = self.structures[index], [self.files[index]]
        if contents not in self._decoded_structures:
            self._decoded_structures.setdefault(contents, self._decode_value(contents, files))
        return self._decoded_structures[contents], self._decode_value(self.arguments[index], files)


class Tiled(Expression):
    """An expression that steps compute, one *tile* for each of its own blocks."""

    def __init__(
        self, boundaries: Boundaries, dtype: np.dtype[Any], operands: Sequence[Expression]
    ) -> None:
        super().__init__(boundaries, dtype, operands, is_origin=True)
        self.reads_files = self.has_inexact_integers = False
        self.tiled_depth += 1


class Reduction(Tiled):
    """What the kernels compute. `input_boundaries` cuts the operand into one step for each block.

    A reduced axis is kept with length 1, except that the last one holds the `result_count` results
    of a function of lines.
    """

    # How far a block reads past its end along the last axis, if that holds windows.
    overlap: int | None = None

    def __init__(
        self,
        operand: Expression,
        axes: Sequence[int],
        reducer: Reducer,
        dtype: np.dtype[Any],
        input_boundaries: Boundaries | None = None,
        result_count: int | None = None,
    ) -> None:
        self.axes = tuple(sorted(axes))
        self.reducer = reducer
        self.input_boundaries = (
            plan_blocks(operand, self.axes) if input_boundaries is None else input_boundaries
        )
        boundaries = [
            np.array([0, 1]) if axis in self.axes else axis_boundaries
            for axis, axis_boundaries in enumerate(self.input_boundaries)
        ]
        if result_count is not None:
            boundaries[-1] = np.array([0, result_count])
        super().__init__(tuple(boundaries), dtype, [operand])


class MovingReduction(Reduction):
    """One result for each window of `overlap + 1` elements along the last axis."""

    def __init__(
        self,
        operand: Expression,
        reducer: Reducer,
        dtype: np.dtype[Any],
        boundaries: Boundaries,
        overlap: int,
    ) -> None:
        super().__init__(operand, (), reducer, dtype, boundaries)
        self.overlap = overlap


def plan_blocks(operand: Expression, reduced_axes: Sequence[int]) -> Boundaries:
    """Blocks of files are never merged, so a step reads one file where it is stored."""
    boundaries = (
        operand.boundaries if operand.reads_files else blocks.coalesce_blocks(operand.boundaries)
    )
    kept_axes = [axis for axis in range(len(boundaries)) if axis not in reduced_axes]
    all_axes = [*kept_axes, *reduced_axes]
    boundaries = blocks.split_blocks(boundaries, kept_axes, kept_axes, blocks.MAX_BLOCK_RESULTS)
    return blocks.split_blocks(boundaries, all_axes, all_axes, blocks.MAX_BLOCK_ELEMENTS)
