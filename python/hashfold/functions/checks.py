"""Checks of a function's results, which run in the sandbox. Any edit changes users' hashes."""

import hashlib
from collections.abc import Callable, Sequence
from typing import Any

import numpy as np
import xarray as xr
from numpy.typing import NDArray

from hashfold.functions.guest import call_with_objects

DIGEST_BYTES = 32


def convert_result(result: Any, dtype: np.dtype[Any], casting: Any) -> NDArray[Any]:
    """A float may be rounded, and a masked one becomes NaN. Any other change is an error."""
    has_mask = np.ma.is_masked(result)
    if has_mask and dtype.kind != "f":
        raise ValueError(f"a result has masked elements, which {dtype} cannot hold; declare floats")
    values = np.ma.filled(result, 0) if has_mask else np.asarray(result)
    converted = values
    if values.dtype != dtype:
        with np.errstate(all="ignore"):
            converted = values.astype(dtype, casting=casting)
        if dtype.kind == "b":
            # A count's truth value is exact, but a missing value has none.
            is_changed = np.asarray(values != values)
        elif dtype.kind != "f" or values.dtype.kind == "c":
            is_changed = np.asarray(converted != values)
        else:
            is_changed = np.isinf(converted)
            is_changed = is_changed & (converted != values) if is_changed.any() else is_changed
        if is_changed.any():
            raise ValueError(f"a result has the value {values[is_changed][0]}, which is no {dtype}")
    return np.where(np.ma.getmask(result), dtype.type("nan"), converted) if has_mask else converted


def convert_results(function: Callable[..., Any], dtypes: Sequence[Any], *arrays: Any) -> Any:
    results = function(*arrays)
    if len(results) != len(dtypes):
        raise ValueError(f"the function has {len(results)} results, expected {len(dtypes)}")
    pairs = zip(results, dtypes, strict=True)
    return [convert_result(result, dtype, "same_kind") for result, dtype in pairs]


def convert_elements(function: Callable[..., Any], dtypes: Sequence[Any], *arguments: Any) -> Any:
    """`numpy.vectorize` would cast the results of each call without a check, and drop masks."""
    results = function(*arguments)
    if len(dtypes) > 1:
        pairs = zip(results, dtypes, strict=True)
        return tuple(convert_result(result, dtype, "unsafe")[()] for result, dtype in pairs)
    if isinstance(results, float) and dtypes[0] == np.float64:
        return results
    return convert_result(results, dtypes[0], "unsafe")[()]


def call_with_coordinates(
    function: Callable[..., Any],
    arguments: Sequence[tuple[str, Any]],
    outputs: Sequence[tuple[Any, Sequence[Any]]],
    coordinates: Sequence[tuple[Any, Sequence[Any]]],
    *arrays: Any,
) -> Any:
    """The last `arrays` are the template's `coordinates`, which the client gives to the result."""
    argument_count = len(arrays) - len(coordinates)

    def call_function(*values: Any) -> Any:
        result = function(*values)
        found = result.coords.variables if isinstance(result, xr.DataArray | xr.Dataset) else {}
        for (key, dims), labels in zip(coordinates, arrays[argument_count:], strict=True):
            if key in found and not found[key].broadcast_equals(xr.Variable(dims, labels)):
                raise ValueError(f"the result's coordinate {key!r} differs from the template's")
        return result

    return call_with_objects(call_function, arguments, outputs, *arrays[:argument_count])


def append_digests(
    function: Callable[..., Any], indexes: Sequence[int], grid_ndim: int, *arrays: Any
) -> Any:
    """Adds an output with the digest of each output at `indexes`."""
    results = function(*arrays)
    digests = [hashlib.sha256(results[index].tobytes()).digest() for index in indexes]
    shape = (1,) * grid_ndim + (DIGEST_BYTES,)
    return [*results, *(np.frombuffer(digest, "u1").reshape(shape) for digest in digests)]


def require_equal_blocks(message: str, values: NDArray[Any], digests: NDArray[Any]) -> Any:
    rows = digests.reshape(-1, DIGEST_BYTES)
    if (rows != rows[0]).any():
        raise ValueError(message)
    return [values]
