"""NumPy's indexing and shape operations, as `View` and `Concatenation` expressions."""

import math
from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.lib.array_utils import normalize_axis_index, normalize_axis_tuple
from numpy.typing import NDArray

from hashfold.arrays.expressions.blocks import Boundaries, Index
from hashfold.arrays.expressions.nodes import Concatenation, Expression, SlidingWindow, View


def orient_key(key: NDArray[Any], first_axis: int, ndim: int) -> NDArray[Any]:
    """Gives `key` `ndim` dimensions, of which its own start at `first_axis`."""
    return key.reshape((1,) * first_axis + key.shape + (1,) * (ndim - first_axis - key.ndim))


def map_axes(
    operand: Expression,
    targets: Sequence[int],
    shape: Sequence[int],
    boundaries: Boundaries | None = None,
) -> View:
    """Moves each axis of `operand` to its target in `shape`, and broadcasts along the rest."""
    pairs = zip(operand.shape, targets, strict=True)
    keys = [orient_key(np.arange(length), target, len(shape)) for length, target in pairs]
    return View(operand, keys, shape, boundaries)


def transpose_axes(operand: Expression, axes: Sequence[int]) -> Expression:
    order = normalize_axis_tuple(tuple(axes), len(operand.shape))
    if order == tuple(range(len(operand.shape))):
        return operand
    return map_axes(operand, np.argsort(order).tolist(), [operand.shape[axis] for axis in order])


def broadcast_axes(operand: Expression, shape: Sequence[int]) -> Expression:
    if np.broadcast_shapes(operand.shape, shape) != tuple(shape):
        raise ValueError(f"cannot broadcast shape {operand.shape} to {tuple(shape)}")
    if operand.shape == tuple(shape):
        return operand
    return map_axes(operand, range(len(shape) - len(operand.shape), len(shape)), shape)


def convert_key(key: Any, length: int) -> Index:
    """An integer or array key as an array of nonnegative indexes."""
    indexes = np.asarray(key)
    if indexes.dtype == bool and indexes.shape == (length,):
        return np.flatnonzero(indexes)
    if indexes.dtype.kind not in "iu" and indexes.size > 0:
        raise IndexError(
            f"a key of dtype {indexes.dtype} and shape {indexes.shape} cannot index length {length}"
        )
    if indexes.size > 0 and not (-length <= indexes.min() and indexes.max() < length):
        raise IndexError(f"an index is out of bounds for an axis of length {length}")
    return np.where(indexes < 0, indexes.astype(np.intp) + length, indexes.astype(np.intp))


def index_axes(operand: Expression, key: tuple[Any, ...]) -> Expression:
    """NumPy's basic and advanced indexing."""
    free_count = len(operand.shape) - sum(item is not None and item is not ... for item in key)
    if free_count < 0:
        raise IndexError(f"too many indexes for an array of shape {operand.shape}")
    position = next((index for index, item in enumerate(key) if item is ...), len(key))
    key = (*key[:position], *[slice(None)] * free_count, *key[position + 1 :])
    if all(isinstance(item, slice) and item in (slice(None), slice(None, None, 1)) for item in key):
        return operand

    # One entry for each item. `None` adds an axis, so it has no length of its own.
    lengths = iter(operand.shape)
    keys = [
        np.arange(1)
        if item is None
        else np.arange(*item.indices(next(lengths)))
        if isinstance(item, slice)
        else convert_key(item, next(lengths))
        for item in key
    ]
    advanced = [
        index for index, item in enumerate(key) if not (item is None or isinstance(item, slice))
    ]
    advanced_shape = np.broadcast_shapes(*(keys[index].shape for index in advanced))
    # The advanced keys' axes replace them if they are adjacent, and otherwise come first.
    start = advanced[0] if advanced and advanced[-1] - advanced[0] < len(advanced) else 0
    shape = [len(keys[index]) for index in range(len(key)) if index not in advanced]
    shape[start:start] = advanced_shape
    basic_axes = (
        axis for axis in range(len(shape)) if not start <= axis < start + len(advanced_shape)
    )
    for index, item in enumerate(keys):
        axis = start + len(advanced_shape) - item.ndim if index in advanced else next(basic_axes)
        keys[index] = orient_key(item, axis, len(shape))
    return View(
        operand,
        [indexes for indexes, item in zip(keys, key, strict=True) if item is not None],
        shape,
    )


def reshape_axes(operand: Expression, new_shape: Sequence[int]) -> Expression:
    """Reshapes in C order. Only axes that merge or split get keys of their joint size."""
    shape = np.broadcast_to(0, operand.shape).reshape(new_shape).shape
    if shape == operand.shape:
        return operand
    keys = [np.zeros((1,) * len(shape), np.intp) for _ in operand.shape]
    new_axes = (axis for axis, length in enumerate(shape) if length != 1)
    old_group: list[int] = []
    new_group: list[int] = []
    for old_axis in range(len(operand.shape)) if 0 not in shape else ():
        old_group.append(old_axis)
        old_lengths = [operand.shape[axis] for axis in old_group]
        while math.prod(shape[axis] for axis in new_group) < math.prod(old_lengths):
            new_group.append(next(new_axes))
        key_shape = [length if axis in new_group else 1 for axis, length in enumerate(shape)]
        if math.prod(key_shape) == math.prod(old_lengths):
            group_keys = np.unravel_index(np.arange(math.prod(key_shape)), old_lengths)
            for axis, key in zip(old_group, group_keys, strict=True):
                keys[axis] = key.reshape(key_shape)
            old_group, new_group = [], []
    return View(operand, keys, shape)


def slide_window(operand: Expression, axis: int, window_length: int) -> Expression:
    """Adds a last axis of `window_length` consecutive elements along `axis`."""
    shape = [*operand.shape, window_length]
    axis = normalize_axis_index(axis, len(operand.shape))
    shape[axis] -= window_length - 1
    if shape[axis] < 1:
        raise ValueError(f"window length {window_length} exceeds axis length {operand.shape[axis]}")
    keys = [orient_key(np.arange(length), index, len(shape)) for index, length in enumerate(shape)]
    keys[axis] = keys[axis] + keys[-1]
    return SlidingWindow(operand, keys[:-1], shape, axis)


def concatenate_expressions(operands: Sequence[Expression], axis: int) -> Expression:
    axis = normalize_axis_index(axis, len(operands[0].shape))
    if len({operand.shape[:axis] + operand.shape[axis + 1 :] for operand in operands}) > 1:
        shapes = sorted({operand.shape for operand in operands})
        raise ValueError(f"cannot concatenate shapes {shapes} along axis {axis}")
    parts = [operand for operand in operands if operand.shape[axis] > 0] or operands[:1]
    return parts[0] if len(parts) == 1 else Concatenation(parts, axis)
