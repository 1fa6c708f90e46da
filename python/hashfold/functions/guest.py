"""Functions that run in the sandbox, captured like a user's. Any edit changes users' hashes."""

import json
from collections.abc import Callable, Sequence
from typing import Any

import numpy as np
import xarray as xr

# Of the fields of a date from its month to its microsecond.
DATE_FIELD_BASES = (13, 32, 24, 60, 60, 1_000_000)


def run_invocation(function: Callable[..., Sequence[Any]]) -> None:
    with open("/in/types") as file:
        input_types, output_types = json.load(file)
    arrays = [np.empty(shape, dtype) for dtype, shape in input_types]
    for index, array in enumerate(arrays):
        with open(f"/in/{index}", "rb", buffering=0) as stream:
            stream.readinto(array.reshape(-1).view("u1").data)
    results = function(*arrays)
    if len(results) != len(output_types):
        raise ValueError(f"the function has {len(results)} results, expected {len(output_types)}")
    # Standard output is the log, since compiled libraries print to it too.
    with open("/out/values", "wb") as output:
        for result, (dtype, shape) in zip(results, output_types, strict=True):
            values = np.ma.filled(result, np.nan) if np.ma.is_masked(result) else np.asarray(result)
            if list(values.shape) != shape:
                raise ValueError(f"a result has shape {values.shape}, expected {tuple(shape)}")
            values = values.astype(dtype, order="C", casting="same_kind", copy=False)
            output.write(values.reshape(-1).view("u1").data)


def call_gufunc(
    function: Callable[..., Any], scalars: dict[int, Any], output_count: int, *arrays: Any
) -> Any:
    arguments = list(arrays)
    for index, scalar in scalars.items():
        arguments.insert(index, scalar)
    results = function(*arguments)
    return [results] if output_count == 1 else results


def rank_values(values: Any, axis: int) -> Any:
    """As bottleneck's `nanrankdata`. NaN is sorted last, so it changes no other rank."""
    import scipy.stats

    ranks = scipy.stats.rankdata(np.searchsorted(np.unique(values), values), axis=axis)
    return np.where(values == values, ranks, np.nan)


def call_with_dates(function: Callable[..., Any], calendars: dict[int, str], *arrays: Any) -> Any:
    """Decodes the arrays at the keys of `calendars`, which `gufuncs.encode_dates` wrote."""
    import cftime

    date_types: dict[str, Any] = {
        calendar: type(cftime.num2date(0, "days since 2000-01-01", calendar))
        for calendar in calendars.values()
    }

    def decode_date(number: int, calendar: str) -> Any:
        values = []
        for base in reversed(DATE_FIELD_BASES):
            number, value = divmod(number, base)
            values.append(value)
        return date_types[calendar](number, *reversed(values))

    arguments = list(arrays)
    for index, calendar in calendars.items():
        dates = [decode_date(number, calendar) for number in arrays[index].ravel().tolist()]
        arguments[index] = np.array(dates, object).reshape(arrays[index].shape)
    return function(*arguments)


def call_with_objects(
    function: Callable[..., Any],
    arguments: Sequence[tuple[str, Any]],
    outputs: Sequence[tuple[Any, Sequence[Any]]],
    *arrays: Any,
) -> Any:
    """`arrays` are the variables of the xarray `arguments`."""
    remaining_arrays, values = iter(arrays), []
    for kind, value in arguments:
        if kind != "value":
            name, attributes, *groups = value
            variables, coordinates = (
                {key: (dims, next(remaining_arrays), attrs) for key, dims, attrs in group}
                for group in groups
            )
            value = xr.Dataset(variables, coordinates, attributes)
            value = value if kind == "dataset" else value[None].rename(name)
        values.append(value)
    result = function(*values)
    if not isinstance(result, xr.DataArray | xr.Dataset):
        raise TypeError(f"the function returned {type(result)}, expected a DataArray or Dataset")
    return [
        (result if key is None else result[key]).transpose(*dims).values for key, dims in outputs
    ]
