"""Restores the blocks that `.chunk` set, which later operations may merge or split for their steps.

The result of `map_blocks` depends on its blocks, so it must get those that the user chose.
"""

from typing import Any

import numpy as np
import xarray as xr

from hashfold.arrays.array import LazyArray
from hashfold.arrays.expressions import blocks
from hashfold.arrays.expressions.calls import CallResult
from hashfold.arrays.expressions.nodes import (
    Concatenation,
    Elementwise,
    Expression,
    Reduction,
    View,
)
from hashfold.arrays.expressions.rechunking import set_boundaries

# The boundaries of some axes.
Request = dict[int, blocks.Index]


def unite_requests(shape: tuple[int, ...], requests: list[Request]) -> Request:
    """Ignores an axis whose length has changed, as by broadcasting."""
    candidates: dict[int, list[blocks.Index]] = {}
    for request in requests:
        for axis, cuts in request.items():
            if cuts[-1] == shape[axis]:
                candidates.setdefault(axis, []).append(cuts)
    return {axis: blocks.unite_boundaries(shape[axis], item) for axis, item in candidates.items()}


def select_request(view: View, request: Request) -> Request:
    selections = []
    for operand_axis, cuts in request.items():
        if (key := view.keys[operand_axis]).size > 1:
            axis = next(axis for axis, length in enumerate(key.shape) if length > 1)
            line = key.reshape(key.shape[axis], -1)[:, -1]
            selections.append({axis: blocks.select_boundaries(cuts, line)})
    return unite_requests(view.shape, selections)


def join_requests(expression: Concatenation, requests: list[Request]) -> Request:
    """Padding, which reads no data and has no request, belongs to the block next to it."""
    axis, starts = expression.axis, []
    for operand, offset, request in zip(
        expression.operands, expression.offsets, requests, strict=False
    ):
        if operand.origins or axis in request:
            starts.append(request.get(axis, operand.boundaries[axis])[:-1] + offset)
    request = unite_requests(expression.shape, requests)
    if any(axis in item for item in requests) and starts:
        request[axis] = np.concatenate([[0], np.concatenate(starts)[1:], expression.offsets[-1:]])
    return request


def map_call_requests(result: CallResult, requests: list[Request]) -> Request:
    """An axis outside the grid is one block, as with Dask. Others follow the inputs."""
    layouts = [layout for item, layout in result.call.inputs if isinstance(item, Expression)]
    grid_axes = result.call.outputs[result.index].grid_axes
    axes = {grid_axis: axis for axis, grid_axis in enumerate(grid_axes) if grid_axis is not None}
    candidates = [
        {axis: result.boundaries[axis] for axis, item in enumerate(grid_axes) if item is None}
    ]
    for layout, request in zip(layouts, requests, strict=True):
        for input_axis, cuts in request.items():
            if (grid_axis := layout.grid_axes[input_axis]) in axes:
                # The template of `map_blocks` may give the blocks other lengths.
                axis = axes[grid_axis]
                is_resized = cuts[-1] != result.shape[axis]
                candidates.append({axis: result.boundaries[axis] if is_resized else cuts})
    return unite_requests(result.shape, candidates)


def derive_request(expression: Expression, requests: list[Request]) -> Request:
    """`requests` are those of the operands."""
    ndim = len(expression.shape)
    match expression:
        case CallResult():
            return map_call_requests(expression, requests)
        case View():
            return select_request(expression, requests[0])
        case Concatenation():
            return join_requests(expression, requests)
        case Elementwise():
            pairs = zip(expression.operands, requests, strict=True)
            requests = [
                {axis + ndim - len(operand.shape): cuts for axis, cuts in request.items()}
                for operand, request in pairs
            ]
            return unite_requests(expression.shape, requests)
        case Reduction():
            request = {
                axis: cuts for axis, cuts in requests[0].items() if axis not in expression.axes
            }
            if expression.overlap is not None and ndim - 1 in request:
                request[ndim - 1] = np.unique(np.maximum(request[ndim - 1] - expression.overlap, 0))
            return unite_requests(expression.shape, [request])
    return {}


def inherit_blocks(result: Any, source: Any, axes: dict[int, int] | None = None) -> Any:
    """Gives the new array `result` the requested blocks of `source`, and returns it.

    `axes` maps axes of `result` to those of `source`. By default, they are all the same.
    """
    if isinstance(result, LazyArray) and isinstance(source, LazyArray):
        expression = result.expression
        if expression is not source.expression and expression.operands:
            axes = {axis: axis for axis in range(result.ndim)} if axes is None else axes
            expression.block_source = (source.expression, axes)
    return result


def inherit_request(expression: Expression, requests: dict[Expression, Request]) -> Request:
    """An axis of another length inherits only the request for a single block."""
    if expression.block_source is None:
        return {}
    source, axes = expression.block_source
    request = {}
    for axis, source_axis in axes.items():
        if (cuts := requests[source].get(source_axis)) is not None:
            if len(cuts) == 2:
                request[axis] = np.array([0, expression.shape[axis]])
            elif cuts[-1] == expression.shape[axis]:
                request[axis] = cuts
    return request


def find_request(root: Expression) -> Request:
    requests: dict[Expression, Request] = {}
    stack = [root]
    while stack:
        expression = stack[-1]
        sources = [*expression.operands, *(expression.block_source or ())[:1]]
        if pending := [item for item in sources if item not in requests]:
            stack += pending
        elif stack.pop() not in requests:
            derived = derive_request(expression, [requests[item] for item in expression.operands])
            derived |= inherit_request(expression, requests)
            requests[expression] = derived | {
                axis: expression.boundaries[axis] for axis in expression.requested_axes
            }
    return requests[root]


def copy_request(source: Expression, target: Expression) -> None:
    """Gives `target` the requested blocks of `source`, without retaining the data of `source`."""
    request = find_request(source)
    boundaries = dict(enumerate(source.boundaries)) | request
    placeholder = Expression(tuple(boundaries.values()), source.dtype)
    placeholder.requested_axes = tuple(request)
    target.block_source = (placeholder, {axis: axis for axis in request})


def restore_requested_blocks(item: Any) -> Any:
    if not isinstance(item, xr.DataArray | xr.Dataset):
        return item
    item = item.copy(deep=False)
    variables = (item._to_temp_dataset() if isinstance(item, xr.DataArray) else item).variables
    for variable in variables.values():
        if isinstance(variable._data, LazyArray):
            expression = variable._data.expression
            boundaries = dict(enumerate(expression.boundaries)) | find_request(expression)
            if not all(map(np.array_equal, boundaries.values(), expression.boundaries)):
                variable.data = LazyArray(set_boundaries(expression, tuple(boundaries.values())))
    return item
