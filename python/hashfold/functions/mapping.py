"""`xarray.map_blocks` on lazy arrays."""

import functools
from collections.abc import Callable, Hashable, Mapping, Sequence
from typing import Any

import numpy as np
import xarray as xr

from hashfold.arrays.array import LazyArray
from hashfold.arrays.expressions import blocks
from hashfold.arrays.expressions.calls import Call, CallResult, Layout, Procedure
from hashfold.errors import InvalidInputError
from hashfold.functions import checks, guest
from hashfold.functions.gufuncs import copy_operand, encode_dates, find_calendar
from hashfold.functions.objects import call_with_indexes, describe_indexes
from hashfold.functions.procedures import PythonFunction, WasmFunction, get_function_name

Grid = dict[Hashable, blocks.Index]
Variables = dict[Hashable, xr.Variable]


def is_xarray(value: Any) -> bool:
    return isinstance(value, xr.DataArray | xr.Dataset)


def get_data_variables(item: Any) -> Variables:
    """The key of a `DataArray`'s own variable is `None`."""
    return (
        {None: item.variable} if isinstance(item, xr.DataArray) else dict(item.data_vars.variables)
    )


def find_grid(objects: Sequence[Any]) -> Grid:
    """Each dimension is cut wherever a lazy variable is."""
    grid: Grid = {}
    for item in objects:
        for variable in [*get_data_variables(item).values(), *item.coords.variables.values()]:
            if isinstance(variable._data, LazyArray):
                for dim, cuts in zip(
                    variable.dims, variable._data.expression.boundaries, strict=True
                ):
                    grid[dim] = blocks.unite_boundaries(int(cuts[-1]), [cuts, grid.get(dim, cuts)])
    return grid


def create_empty(item: Any) -> Any:
    """A copy in memory with every dimension of length 0."""
    if not is_xarray(item):
        return item
    empty = item.isel(dict.fromkeys(item.dims, slice(0))).copy(deep=False)
    for variable in [*get_data_variables(empty).values(), *empty.coords.variables.values()]:
        if isinstance(variable._data, LazyArray):
            variable.data = np.zeros(variable.shape, variable.dtype)
    return empty


def infer_template(function: Callable[..., Any], arguments: Sequence[Any]) -> Any:
    """As with Dask, the function is called on this machine, with empty arguments."""
    try:
        sample = function(*map(create_empty, arguments))
    except Exception as error:
        raise InvalidInputError(
            f"cannot infer the result, because the function raised {error!r}; pass template"
        ) from error
    if not is_xarray(sample):
        raise TypeError(f"the function returned {type(sample)}, expected a DataArray or Dataset")
    objects = list(filter(is_xarray, arguments))
    sizes = dict(sample.sizes) | {dim: n for item in objects for dim, n in item.sizes.items()}
    known = {key: value for item in objects for key, value in item.coords.variables.items()}

    def create_placeholder(variable: xr.Variable) -> xr.Variable:
        shape = [sizes[dim] for dim in variable.dims]
        values = np.zeros((), variable.dtype)
        return xr.Variable(variable.dims, np.broadcast_to(values, shape), variable.attrs)

    coordinates = {}
    for key, variable in sample.coords.variables.items():
        if variable.size == 0 and (key not in known or known[key].dims != variable.dims):
            raise InvalidInputError(f"cannot infer the new coordinate {key!r}; pass template")
        coordinates[key] = known[key] if variable.size == 0 else variable
    variables = {key: create_placeholder(item) for key, item in get_data_variables(sample).items()}
    if isinstance(sample, xr.DataArray):
        return xr.DataArray(variables[None], coordinates, name=sample.name, attrs=sample.attrs)
    return xr.Dataset(variables, coordinates, sample.attrs)


def match_grid(grid: Grid, template: Any) -> Grid:
    """The blocks of the result. A dimension that changes its length has the template's."""
    template_grid, result = find_grid([template]), {}
    for dim, cuts in grid.items():
        if len(cuts) > 2:
            result[dim] = (
                cuts if template.sizes.get(dim) == cuts[-1] else template_grid.get(dim, cuts[:2])
            )
            if len(result[dim]) != len(cuts):
                raise InvalidInputError(
                    f"the argument has {len(cuts) - 1} blocks along {dim!r}, but the result has "
                    f"{len(result[dim]) - 1}; call .chunk({{{dim!r}: -1}}) first, or chunk template"
                )
    return result


def create_digest_layout(block_counts: Sequence[int]) -> Layout:
    """One digest for each position of the grid."""
    boundaries = (*(np.arange(n + 1) for n in block_counts), np.array([0, checks.DIGEST_BYTES]))
    return Layout(np.dtype("u1"), boundaries, (*range(len(block_counts)), None))


def require_equal_blocks(values: CallResult, digests: CallResult, message: str) -> CallResult:
    """`values`, whose step fails unless `digests` are equal along the grid's axes that it lacks."""
    layout, digest_layout = values.call.outputs[values.index], digests.call.outputs[digests.index]
    axes = tuple(axis if axis in layout.grid_axes else None for axis in digest_layout.grid_axes)
    pairs = zip(axes, digest_layout.boundaries, strict=True)
    boundaries = tuple(cuts[[0, -1]] if axis is None else cuts for axis, cuts in pairs)
    inputs = [(values, layout), (digests, Layout(digest_layout.dtype, boundaries, axes))]
    function = functools.partial(checks.require_equal_blocks, message)
    procedure = PythonFunction(function, "comparison of blocks")
    return CallResult(Call(procedure, values.call.grid_ndim, inputs, [layout]), 0)


def map_blocks(
    func: Callable[..., Any],
    obj: xr.DataArray | xr.Dataset,
    args: Sequence[Any] = (),
    kwargs: Mapping[str, Any] | None = None,
    template: xr.DataArray | xr.Dataset | None = None,
) -> Any:
    aligned = xr.align(obj, *filter(is_xarray, args), join="exact", copy=False)
    arguments = [obj, *args]
    grid = find_grid(aligned)
    grid_dims = [dim for dim, cuts in grid.items() if len(cuts) > 2]
    is_module = isinstance(func, WasmFunction)
    if is_module and (kwargs or not all(map(is_xarray, args))):
        raise InvalidInputError("a WasmFunction takes only xarray arguments, and no kwargs")
    function = functools.partial(func, **(kwargs or {}))
    if template is None:
        template = obj if is_module else infer_template(function, arguments)
    result_grid = match_grid(grid, template)

    def create_layout(dims: Sequence[Hashable], array: Any, cuts: Grid) -> Layout:
        pairs = zip(dims, array.shape, strict=True)
        boundaries = tuple(cuts.get(dim, np.array([0, length])) for dim, length in pairs)
        axes = tuple(grid_dims.index(dim) if dim in grid_dims else None for dim in dims)
        return Layout(array.dtype, boundaries, axes)

    inputs: list[tuple[Any, Layout]] = []
    calendars: dict[int, str] = {}

    def add_input(variable: xr.Variable, cuts: Grid = grid) -> None:
        operand: Any
        if isinstance(variable._data, LazyArray):
            operand = variable._data.expression
        elif not is_module and (calendar := find_calendar(variable.values)):
            calendars[len(inputs)], operand = calendar, encode_dates(variable.values)
        else:
            operand = copy_operand(variable.values)
        inputs.append((operand, create_layout(variable.dims, operand, cuts)))

    def add_argument(item: Any) -> tuple[str, Any]:
        if not is_xarray(item):
            return "value", item
        groups = [get_data_variables(item), {} if is_module else item.coords.variables]
        for variable in (variable for group in groups for variable in group.values()):
            add_input(variable)
        fields = [
            [(key, value.dims, value.attrs) for key, value in group.items()] for group in groups
        ]
        if isinstance(item, xr.DataArray):
            return "array", (item.name, {}, *fields)
        return "dataset", (None, item.attrs, *fields)

    encoded_arguments = list(map(add_argument, arguments))
    variables = get_data_variables(template)
    layouts = [create_layout(item.dims, item, result_grid) for item in variables.values()]
    # Every block along the grid's other dimensions gives a value for such a variable.
    messages = {
        index: f"variable {key!r} lacks the dimensions {missing_dims}, which have several blocks"
        for index, (key, item) in enumerate(variables.items())
        if (missing_dims := [dim for dim in grid_dims if dim not in item.dims])
    }
    remedy = "call .chunk with -1 for those dimensions first"
    procedure: Procedure
    if isinstance(func, WasmFunction):
        if messages:
            raise InvalidInputError(f"{next(iter(messages.values()))}; drop it, or {remedy}")
        procedure = func
    else:
        outputs = [(key, variable.dims) for key, variable in variables.items()]
        for key in template.coords.variables:
            add_input(template[key].variable, result_grid)
        indexes = [describe_indexes(item) if is_xarray(item) else {} for item in arguments]
        if any(indexes):
            function = functools.partial(call_with_indexes, function, indexes)
        fields = (function, encoded_arguments, outputs)
        coordinates = [(key, item.dims) for key, item in template.coords.variables.items()]
        adapter = functools.partial(checks.call_with_coordinates, *fields, coordinates)
        if calendars:
            adapter = functools.partial(guest.call_with_dates, adapter, calendars)
        dtypes = [layout.dtype for layout in layouts]
        adapter = functools.partial(checks.convert_results, adapter, dtypes)
        if messages:
            adapter = functools.partial(
                checks.append_digests, adapter, list(messages), len(grid_dims)
            )
            layouts += [create_digest_layout([len(grid[dim]) - 1 for dim in grid_dims])] * len(
                messages
            )
        procedure = PythonFunction(adapter, get_function_name(func))
    call = Call(procedure, len(grid_dims), inputs, layouts)
    results = [CallResult(call, index) for index in range(len(layouts))]
    for digests, (index, message) in zip(results[len(variables) :], messages.items(), strict=True):
        message += f", and differs between them; {remedy}"
        results[index] = require_equal_blocks(results[index], digests, message)
    arrays: Any = dict(zip(variables, map(LazyArray, results), strict=False))
    return template.copy(
        deep=False, data=arrays[None] if isinstance(template, xr.DataArray) else arrays
    )
