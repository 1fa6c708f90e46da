"""NumPy's item assignment, as an expression that chooses between the old and the new values."""

import math
from typing import Any

import numpy as np

from hashfold.arrays.expressions import views
from hashfold.arrays.expressions.nodes import Constant, Elementwise, Expression, View


def assign_values(target: Expression, key: tuple[Any, ...], values: Expression) -> Expression:
    """`values` has the dtype of `target`. If an element is assigned twice, the last value stays."""
    ndim = len(target.shape)
    identity = views.map_axes(target, range(ndim), target.shape)
    selection = views.index_axes(identity, key)
    assert isinstance(selection, View)
    extra_count = max(0, len(values.shape) - len(selection.shape))
    values = views.reshape_axes(values, values.shape[extra_count:])
    values = views.broadcast_axes(values, selection.shape)
    if 0 in selection.shape:
        return target

    # By axis of the selection, an axis of the target that it alone runs along, in full.
    whole_axes: dict[int, int] = {}
    for axis, indexes in enumerate(selection.keys):
        own_axes = [index for index, length in enumerate(indexes.shape) if length > 1]
        is_whole = np.array_equal(indexes.ravel(), np.arange(target.shape[axis]))
        if is_whole and len(own_axes) == 1:
            user_count = sum(other.shape[own_axes[0]] > 1 for other in selection.keys)
            whole_axes |= {own_axes[0]: axis} if user_count == 1 else {}
    target_shape = [1 if i in whole_axes.values() else n for i, n in enumerate(target.shape)]
    source_shape = [1 if i in whole_axes else n for i, n in enumerate(selection.shape)]
    sources = np.full(target_shape, -1)
    keys = (0 if i in whole_axes.values() else item for i, item in enumerate(selection.keys))
    positions = np.arange(math.prod(source_shape)).reshape(source_shape)
    sources[tuple(np.broadcast_to(item, source_shape) for item in keys)] = positions

    source_keys = list(np.unravel_index(np.maximum(sources, 0), source_shape or [1]))
    for source_axis, axis in whole_axes.items():
        source_keys[source_axis] = identity.keys[axis]
    source_keys = [np.asarray(item) for item in source_keys[: len(source_shape)]]
    placed = View(values, source_keys, target.shape, target.boundaries)
    return Elementwise("where", [Constant(np.asarray(sources >= 0)), placed, target], target.dtype)
