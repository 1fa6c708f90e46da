"""Keeps xarray from writing values in an encoding that cannot represent them."""

import warnings
from collections.abc import Mapping, Sequence
from typing import Any

import numpy as np
import pandas as pd
import xarray as xr
from numpy.typing import NDArray

from hashfold.arrays.input.conventions import MARKER_ATTRIBUTES, PACKING_ATTRIBUTES

PACKING_KEYS = (*PACKING_ATTRIBUTES, "_Unsigned")
# With `units` and `calendar`, these determine which values an encoding can represent.
VALUE_KEYS = ("dtype", *PACKING_KEYS, *MARKER_ATTRIBUTES)


def get_calendar(variable: xr.Variable) -> str | None:
    """Of decoded times. NumPy's times and the standard calendar agree on all common dates."""
    if variable.dtype.kind != "O" or variable.size == 0:
        return "standard" if variable.dtype.kind == "M" else None
    calendar = getattr(variable[(0,) * variable.ndim].values.item(), "calendar", None)
    return "standard" if calendar == "proleptic_gregorian" else calendar


def convert_objects(values: NDArray[Any]) -> NDArray[Any]:
    """Gives an array of Python numbers a numeric dtype."""
    kind = values.dtype.kind == "O" and pd.api.types.infer_dtype(values.ravel(), skipna=False)
    has_numbers = kind in ("floating", "integer", "mixed-integer-float")
    return np.array(values.tolist()) if has_numbers else values


def adopt_stored_encoding(new: xr.Variable, stored: xr.Variable) -> xr.Variable:
    """xarray ignores the dtype, fill value and packing that an existing NetCDF variable keeps."""
    if stored.dtype.kind not in "iuf" or new.dtype.kind == "b":
        return new
    new = new.copy(deep=False)
    if new.dtype.kind == "O" and new.chunks is None:
        new = new.to_base_variable().copy(data=convert_objects(new.values))
    kept = {key: value for key, value in stored.attrs.items() if key not in new.attrs}
    packing = {key: kept[key] for key in PACKING_KEYS if key in kept}
    if packing.keys() & PACKING_ATTRIBUTES and new.dtype.kind in "iu":
        new = new.to_base_variable().copy(data=new.data.astype(np.float64))
    new.encoding = packing | new.encoding | {"dtype": stored.dtype.newbyteorder("=")}
    markers = [kept[key] for key in MARKER_ATTRIBUTES if key in kept]
    # A new `missing_value` replaces the stored one, but a new `_FillValue` does not.
    if "_FillValue" in new.attrs or "missing_value" in new.attrs | new.encoding:
        return new
    if markers and not isinstance(markers[-1], str):
        new.encoding["_FillValue"] = np.ravel(markers[-1])[0]
    elif pd.notnull(new.encoding.get("_FillValue")):
        new.encoding["missing_value"] = new.encoding["_FillValue"]
    return new


def pad_characters(encoded: xr.Variable, stored: xr.Variable) -> xr.Variable:
    """To the length of the stored strings, over which a single character would be broadcast."""
    if stored.ndim != encoded.ndim or (count := stored.shape[-1] - encoded.shape[-1]) <= 0:
        return encoded
    padding = np.zeros((*encoded.shape[:-1], count), encoded.dtype)
    data = np.concatenate([encoded.data, padding], axis=-1)
    padded = xr.Variable(stored.dims, data, encoded.attrs, encoded.encoding)
    return padded if padded.chunks is None else padded.chunk({stored.dims[-1]: -1})


def create_time_coder(dtype: np.dtype[Any]) -> xr.coders.CFDatetimeCoder:
    """It decodes times to `dtype`, if that is a type of times or objects."""
    unit: Any = np.datetime_data(dtype)[0] if dtype.kind == "M" else "ns"
    return xr.coders.CFDatetimeCoder(use_cftime=dtype.kind == "O" or None, time_unit=unit)


def apply_encoding(variable: xr.Variable, encoding: Mapping[Any, Any]) -> xr.Variable:
    """The values that a reader gets if `variable` is written in `encoding`."""
    plain = xr.Variable(variable.dims, variable.values, encoding=dict(encoding))
    with warnings.catch_warnings():
        warnings.simplefilter("ignore")
        return xr.conventions.decode_cf_variable(
            None,
            xr.conventions.encode_cf_variable(plain),
            concat_characters=False,
            decode_times=variable.dtype.kind in "MO" and create_time_coder(variable.dtype),
            decode_timedelta=variable.dtype.kind == "m",
        ).load()


def loses_values(variable: xr.Variable) -> bool:
    try:
        return not apply_encoding(variable, variable.encoding).equals(variable.to_base_variable())
    except Exception:
        # A write reports this, and a dataset that is only read needs no encoding.
        return False


def widen_encodings(combined: xr.Dataset, datasets: Sequence[xr.Dataset]) -> xr.Dataset:
    """xarray gives a combined variable the encoding of its first part, which may fit no other."""
    combined = combined.copy(deep=False)
    for name, variable in combined.variables.items():
        encoding = variable.encoding
        if variable.chunks is not None or not encoding.keys() & VALUE_KEYS:
            continue
        is_unpacked_time = "units" in encoding and not encoding.keys() & PACKING_KEYS
        dtype = np.dtype(encoding.get("dtype")) if is_unpacked_time else np.dtype(np.float64)
        if is_unpacked_time and dtype.itemsize == 8:
            continue
        descriptions = {
            str([item.variables[name].encoding.get(key) for key in (*VALUE_KEYS, "units")])
            for item in datasets
            if name in item.variables
        }
        # Alignment adds missing values even to parts with equal encodings.
        if (len(descriptions) > 1 or variable.isnull().any()) and loses_values(variable):
            variable.encoding = {key: encoding[key] for key in encoding if key not in VALUE_KEYS}
            if "units" in encoding:
                variable.encoding["dtype"] = np.dtype("f8" if dtype.kind == "f" else "i8")
    return combined
