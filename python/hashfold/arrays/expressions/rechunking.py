"""Changes the blocks of an expression through *stages*: copies with the axes in another order."""

import math
from collections.abc import Sequence

import numpy as np

from hashfold.arrays.array import refuse_operation
from hashfold.arrays.expressions import blocks, views
from hashfold.arrays.expressions.nodes import Expression, Reduction, View

# A step holds 8 bytes for each sample of each of its lines.
LINE_BLOCK_ELEMENTS = 1 << 23
MAX_LINE_SAMPLES = 1 << 26
# The most blocks that one stage of a rechunking merges, which bounds its selections a step.
RECHUNK_FAN_IN = 32


def rechunk_lines(
    operand: Expression, kept_count: int, reuses_stages: bool = True
) -> tuple[Expression, blocks.Boundaries]:
    """Returns an equal expression, and blocks of it that span all axes after the first ones.

    Blocks that span a long time axis cover few cells, so reading the files directly would decode
    every chunk once for each block. Instead each stage stores its blocks with the kept axes first,
    and the next selects byte ranges of up to `RECHUNK_FAN_IN` of them.
    """
    kept_axes, all_axes = range(kept_count), range(len(operand.shape))
    if (sample_count := math.prod(operand.shape[kept_count:])) > MAX_LINE_SAMPLES:
        refuse_operation(
            f"An operation that needs {sample_count} samples at once",
            f"The limit is {MAX_LINE_SAMPLES}. ",
        )

    def merge_reduced_axes(
        boundaries: blocks.Boundaries, budget: int
    ) -> tuple[blocks.Boundaries, bool]:
        merged = list(boundaries)
        for axis in reversed(all_axes[kept_count:]):
            block_count = len(merged[axis]) - 1
            merged[axis] = blocks.merge_blocks(merged[axis], max(1, budget))
            budget //= block_count
        split = blocks.split_blocks(tuple(merged), kept_axes, all_axes, LINE_BLOCK_ELEMENTS)
        return split, sum(map(len, split)) > sum(map(len, merged))

    boundaries, needs_splitting = merge_reduced_axes(operand.boundaries, math.prod(operand.shape))
    if not needs_splitting or (reuses_stages and operand.is_staged):
        return operand, boundaries
    stage = Reduction(operand, (), "copy", operand.dtype)
    while True:
        boundaries, _ = merge_reduced_axes(stage.boundaries, RECHUNK_FAN_IN)
        if all(len(axis) == 2 for axis in boundaries[kept_count:]):
            return stage, boundaries
        stage = Reduction(stage, (), "copy", operand.dtype, boundaries)


def stage_axes(operand: Expression, merged_axes: Sequence[int]) -> Expression:
    """An equal expression, from which blocks that span `merged_axes` read only what they need."""
    kept_axes = [axis for axis in range(len(operand.shape)) if axis not in merged_axes]
    sample_count = math.prod(operand.shape[axis] for axis in merged_axes)
    if not (kept_axes and merged_axes) or sample_count > MAX_LINE_SAMPLES:
        return operand
    order = [*kept_axes, *merged_axes]
    transposed = views.transpose_axes(operand, order)
    stage, _ = rechunk_lines(transposed, len(kept_axes), reuses_stages=False)
    if stage is transposed:
        return operand
    stage.is_staged = True
    return views.transpose_axes(stage, np.argsort(order).tolist())


def stage_before_repetition(operand: Expression, merged_axes: Sequence[int]) -> Expression:
    """Like `stage_axes`, but a view that repeats elements is applied after the stage.

    An anomaly repeats its climatology for each time, and a copy of that has the size of the data.
    """
    base = operand
    while isinstance(base, View):
        base = base.operands[0]
    if not isinstance(operand, View) or math.prod(base.shape) >= math.prod(operand.shape):
        return stage_axes(operand, merged_axes)
    inner_axes = [
        inner_axis
        for inner_axis, key in enumerate(operand.keys)
        if any(key.shape[axis] > 1 for axis in merged_axes)
    ]
    stage = stage_before_repetition(operand.operands[0], inner_axes)
    return View(stage, operand.keys, operand.shape)


def set_boundaries(operand: Expression, boundaries: blocks.Boundaries) -> Expression:
    """Without a stage, each block of `.chunk(time=-1, lat=10)` would decode every file."""
    pairs = enumerate(zip(operand.boundaries, boundaries, strict=True))
    operand = stage_axes(operand, [axis for axis, (old, new) in pairs if len(old) > len(new) == 2])
    return views.map_axes(operand, range(len(operand.shape)), operand.shape, boundaries)


def align_operands(operands: Sequence[Expression]) -> list[Expression]:
    """Keeps computed operands from cutting the blocks of the largest one that reads files.

    A quantile over time is cut in space. In `tas > quantile`, each piece would decode each file.
    """
    readers = [item for item in operands if item.reads_files]
    if not readers:
        return list(operands)
    reader = max(readers, key=lambda item: math.prod(item.shape))

    def align_operand(operand: Expression) -> Expression:
        boundaries = list(operand.boundaries)
        axes = range(-min(len(operand.shape), len(reader.shape)), 0)
        axes_of_both = [axis for axis in axes if operand.shape[axis] == reader.shape[axis]]
        differences = {
            axis: len(boundaries[axis]) - len(reader.boundaries[axis]) for axis in axes_of_both
        }
        finer_axes = [axis for axis in axes_of_both if differences[axis] > 0]
        is_small = math.prod(operand.shape) < math.prod(reader.shape)
        is_crossed = any(difference < 0 for difference in differences.values())
        if (
            operand.reads_files
            or not operand.origins
            or not finer_axes
            or not (is_small or is_crossed)
        ):
            return operand
        for axis in axes_of_both:
            boundaries[axis] = reader.boundaries[axis]
        if not is_crossed:
            return views.map_axes(operand, range(len(boundaries)), operand.shape, tuple(boundaries))
        key = tuple(axis.tobytes() for axis in boundaries)
        if key not in operand.aligned_copies:
            merged_axes = [
                axis % len(boundaries) for axis in axes_of_both if differences[axis] >= 0
            ]
            stage = stage_before_repetition(operand, merged_axes)
            operand.aligned_copies[key] = views.map_axes(
                stage, range(len(boundaries)), stage.shape, tuple(boundaries)
            )
        return operand.aligned_copies[key]

    return list(map(align_operand, operands))
