"""Dask's `map_blocks` and `map_overlap` on lazy arrays."""

import functools
import inspect
from collections.abc import Callable, Mapping, Sequence
from typing import Any

import numpy as np

from hashfold.arrays.array import LazyArray, convert_to_lazy, refuse_operation
from hashfold.arrays.expressions import blocks
from hashfold.arrays.expressions.calls import Call, CallResult, Layout
from hashfold.arrays.expressions.rechunking import set_boundaries
from hashfold.arrays.expressions.requested_blocks import find_request
from hashfold.errors import InvalidInputError
from hashfold.functions.gufuncs import adapt_function, infer_dtypes
from hashfold.functions.procedures import PythonFunction, get_function_name

PADDING_MODES = {"nearest": "edge", "periodic": "wrap", "reflect": "symmetric"}


def find_grid(arrays: Sequence[LazyArray]) -> blocks.Boundaries:
    """Cuts the broadcast shape wherever one of the blocks that `.chunk` set ends."""
    shape = np.broadcast_shapes(*(array.shape for array in arrays))
    candidates: list[list[blocks.Index]] = [[] for _ in shape]
    for array in arrays:
        boundaries = dict(enumerate(array.expression.boundaries)) | find_request(array.expression)
        for axis, cuts in boundaries.items():
            candidates[axis - array.ndim].append(cuts)
    return tuple(map(blocks.unite_boundaries, shape, candidates))


def map_grid(
    function: Callable[..., Any],
    args: Sequence[Any],
    grid: blocks.Boundaries,
    dtype: Any,
    output_boundaries: blocks.Boundaries,
    output_axes: Sequence[int | None],
) -> LazyArray:
    """The function gets the blocks of the lazy `args`, and the others as they are."""
    arrays = [item for item in args if isinstance(item, LazyArray)]
    constants = {index: item for index, item in enumerate(args) if not isinstance(item, LazyArray)}
    adapt = functools.partial(adapt_function, function, "()->()", constants, False)
    if dtype is None:
        [dtype] = infer_dtypes(adapt(None), arrays, [[]] * len(arrays))
    inputs = []
    for array in arrays:
        pairs = enumerate(array.shape, len(grid) - array.ndim)
        axes = tuple(axis if length == grid[axis][-1] else None for axis, length in pairs)
        boundaries = tuple(np.array([0, 1]) if axis is None else grid[axis] for axis in axes)
        operand = set_boundaries(array.expression, boundaries)
        inputs.append((operand, Layout(array.dtype, boundaries, axes)))
    procedure = PythonFunction(adapt([dtype]), get_function_name(function))
    output = Layout(np.dtype(dtype), output_boundaries, tuple(output_axes))
    result = CallResult(Call(procedure, len(grid), inputs, [output]), 0)
    result.requested_axes = tuple(range(len(result.shape)))
    return LazyArray(result)


def bind_options(function: Callable[..., Any], options: dict[str, Any]) -> Callable[..., Any]:
    try:
        parameters = {*inspect.signature(function).parameters}
    except (TypeError, ValueError):
        parameters = set()
    if names := sorted({"block_id", "block_info"} & parameters):
        refuse_operation(f"A function with the parameters {names}")
    options = {key: value for key, value in options.items() if key not in ("name", "token")}
    return functools.partial(function, **options)


def map_blocks(
    func: Callable[..., Any],
    *args: Any,
    dtype: Any = None,
    meta: Any = None,
    chunks: Any = None,
    drop_axis: Any = None,
    new_axis: Any = None,
    **options: Any,
) -> LazyArray:
    grid = list(find_grid([item for item in args if isinstance(item, LazyArray)]))
    dropped_axes = [axis % len(grid) for axis in np.ravel([] if drop_axis is None else drop_axis)]
    for axis in dropped_axes:
        grid[axis] = grid[axis][[0, -1]]
    axes: list[int | None] = [axis for axis in range(len(grid)) if axis not in dropped_axes]
    if new_axis is None:
        new_axis = range(0 if chunks is None else len(chunks) - len(axes))
    for axis in sorted(np.ravel(new_axis).astype(int).tolist()):
        axes.insert(axis, None)
    boundaries = [np.arange(2) if axis is None else grid[axis] for axis in axes]
    for axis, lengths in enumerate(() if chunks is None else chunks):
        block_count = len(boundaries[axis]) - 1
        if np.ndim(lengths) > 0 and len(lengths) != block_count:
            raise InvalidInputError(f"chunks={chunks} needs {block_count} blocks along axis {axis}")
        boundaries[axis] = np.cumsum([0, *np.broadcast_to(lengths, block_count)])
    dtype = getattr(meta, "dtype", None) if dtype is None else dtype
    return map_grid(bind_options(func, options), args, tuple(grid), dtype, tuple(boundaries), axes)


def get_axis_option(option: Any, axis: int, ndim: int, default: Any) -> Any:
    if isinstance(option, Mapping):
        # Dask ignores such a key, so neither meaning would be safe.
        if invalid_keys := [key for key in option if key not in range(ndim)]:
            raise InvalidInputError(
                f"map_overlap got the axes {invalid_keys} in {option}, expected 0 to {ndim - 1}"
            )
        return option.get(axis, default)
    if isinstance(option, list):
        refuse_operation("map_overlap with a depth or boundary for each array")
    return option[axis] if isinstance(option, tuple) else default if option is None else option


def map_overlap(
    func: Callable[..., Any],
    *args: Any,
    depth: Any = None,
    boundary: Any = None,
    trim: bool = True,
    dtype: Any = None,
    meta: Any = None,
    **options: Any,
) -> LazyArray:
    """With `trim`, the result omits the overlaps. Otherwise `func` must omit them itself."""
    if names := sorted(options.keys() & {"align_arrays", "chunks", "drop_axis", "new_axis"}):
        refuse_operation(f"map_overlap with {names}")
    options.pop("allow_rechunk", None)
    arrays: list[Any] = list(map(convert_to_lazy, args))
    grid, ndim = find_grid(arrays), max(array.ndim for array in arrays)
    wide_grid, kept_indexes = [], []
    for axis, cuts in enumerate(grid):
        before, after = np.broadcast_to(get_axis_option(depth, axis, ndim, 0), 2).tolist()
        mode, offset = get_axis_option(boundary, axis, ndim, "none"), 0
        padding: Any = None
        if mode != "none":
            is_named, offset = isinstance(mode, str), before
            padding = {"mode": PADDING_MODES[mode]} if is_named else {"constant_values": mode}
        starts = np.maximum(cuts[:-1] + offset - before, 0)
        stops = np.minimum(cuts[1:] + offset + after, cuts[-1] + (before + after if padding else 0))
        indexes = np.concatenate(list(map(np.arange, starts, stops)))
        for index, array in enumerate(arrays):
            # The function gets an argument that is broadcast along this axis as it is.
            if (own_axis := axis - ndim + array.ndim) >= 0 and array.shape[own_axis] == cuts[-1]:
                widths = [(before, after) if i == own_axis else (0, 0) for i in range(array.ndim)]
                padded = np.pad(array, widths, **padding) if padding else array
                arrays[index] = np.take(padded, indexes, own_axis)
        wide_grid.append(np.cumsum([0, *(stops - starts)]))
        shifts = wide_grid[-1][:-1] + offset - starts
        kept_indexes.append(np.arange(cuts[-1]) + np.repeat(shifts, np.diff(cuts)))
    dtype = getattr(meta, "dtype", None) if dtype is None else dtype
    function, boundaries = bind_options(func, options), tuple(wide_grid) if trim else grid
    result: Any = map_grid(function, arrays, tuple(wide_grid), dtype, boundaries, range(ndim))
    for axis, indexes in enumerate(kept_indexes if trim else ()):
        result = np.take(result, indexes, axis)
    return convert_to_lazy(result)
