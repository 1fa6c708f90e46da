"""Missing and packed values, as section 2.5.1 and 8.1 of the CF conventions define them.

xarray ignores valid ranges and default fill values, and compares markers after it has converted the
data. The functions here accept lazy and NumPy arrays alike.
"""

import contextlib
import re
from collections.abc import Mapping, MutableMapping
from dataclasses import dataclass
from typing import Any

import numpy as np

from hashfold.errors import UnsupportedFormatError

MARKER_ATTRIBUTES = ("missing_value", "_FillValue")
RANGE_ATTRIBUTES = ("valid_range", "valid_min", "valid_max")
PACKING_ATTRIBUTES = ("scale_factor", "add_offset")
# What the NetCDF library writes where a program wrote nothing. The NetCDF User's Guide exempts
# bytes, all of whose values are commonly in use.
DEFAULT_FILL_VALUES = {
    "int16": -32767,
    "uint16": 65535,
    "int32": -2147483647,
    "uint32": 4294967295,
    "int64": -9223372036854775806,
    "uint64": 18446744073709551614,
    "float32": 9.969209968386869e36,
    "float64": 9.969209968386869e36,
}


@dataclass(frozen=True)
class Masking:
    """Which values are missing. Markers are stored values, and bounds are `(comparison, limit)`."""

    markers: tuple[np.float64, ...] = ()
    stored_bounds: tuple[tuple[np.ufunc, np.float64], ...] = ()
    unpacked_bounds: tuple[tuple[np.ufunc, Any], ...] = ()

    def __bool__(self) -> bool:
        return bool(self.markers or self.stored_bounds or self.unpacked_bounds)

    def list_conditions(self, stored: Any) -> list[Any]:
        """A value is missing if any of these is true, or if it is outside `unpacked_bounds`."""
        tests = [*((np.equal, marker) for marker in self.markers), *self.stored_bounds]
        return [compare(stored, limit) for compare, limit in tests]


def parse_numbers(text: str | bytes) -> list[float]:
    """Reads numbers as C, CDL or Fortran spell them. Returns none if `text` is anything else."""
    text = text.decode("latin1") if isinstance(text, bytes) else text
    words = re.findall(r"[^\s,;\[\]()\x00]+", text.lower())
    with contextlib.suppress(ValueError):
        return [float(re.sub(r"(?<=[\d.])[bdfsul]+$", "", w).replace("d", "e")) for w in words]
    return []


def normalize_attributes(attributes: MutableMapping[Any, Any]) -> None:
    """Converts numbers that were written as text, and integers that would make unpacking overflow.

    A word such as N/A marks no number.
    """
    for name in (*MARKER_ATTRIBUTES, *RANGE_ATTRIBUTES, *PACKING_ATTRIBUTES):
        if name not in attributes or np.asarray(attributes[name]).dtype.kind not in "SU":
            continue
        texts = np.ravel(attributes.pop(name)).tolist()
        if numbers := [number for text in texts for number in parse_numbers(text)]:
            attributes[name] = np.array(numbers) if len(numbers) > 1 else np.float64(numbers[0])
        elif name in PACKING_ATTRIBUTES:
            raise UnsupportedFormatError(f"{name} is {texts}, expected a number")
    for name in PACKING_ATTRIBUTES:
        if name in attributes and np.asarray(attributes[name]).dtype.kind in "iu":
            attributes[name] = np.float64(np.asarray(attributes[name]).item())


def list_numbers(attributes: Mapping[Any, Any], name: str) -> list[Any]:
    return [item for item in np.ravel(attributes.get(name, [])) if item is not None]


def find_value_dtype(dtype: np.dtype[Any], attributes: Mapping[Any, Any]) -> np.dtype[Any]:
    """`dtype` with the signedness that the attributes give it, since NetCDF-3 has only signed."""
    kind = {"true": "u", "false": "i"}.get(str(attributes.get("_Unsigned")).lower())
    limits = [item for name in RANGE_ATTRIBUTES for item in list_numbers(attributes, name)]
    is_integer_range = bool(limits) and all(item.dtype.kind in "iu" for item in limits)
    if dtype == np.int8 and is_integer_range and min(limits) >= 0 and max(limits) > 127:
        kind = kind or "u"
    if kind is None or dtype.kind not in "iu":
        return dtype
    return np.dtype(f"{dtype.str[0]}{kind}{dtype.itemsize}")


def convert_to_stored(number: Any, dtype: np.dtype[Any], value_dtype: np.dtype[Any]) -> np.float64:
    """The stored value that an attribute's `number` stands for."""
    if dtype.kind == "f":
        with np.errstate(over="ignore"):
            return np.float64(dtype.type(number))
    if value_dtype != dtype and np.iinfo(dtype).min <= number <= np.iinfo(dtype).max:
        return np.float64(np.array(number).astype(dtype).astype(value_dtype))
    return np.float64(number)


def find_default_fill_value(
    dtype: np.dtype[Any], attributes: Mapping[Any, Any]
) -> np.float64 | None:
    """For a variable in a NetCDF file. `None` if it has its own fill value."""
    if "_FillValue" in attributes or dtype.name not in DEFAULT_FILL_VALUES:
        return None
    value_dtype = find_value_dtype(dtype, attributes)
    return convert_to_stored(DEFAULT_FILL_VALUES[dtype.name], dtype, value_dtype)


def get_scale(attributes: Mapping[Any, Any]) -> float:
    return abs(float(np.ravel(attributes.get("scale_factor", 1))[0]))


def is_range_unpacked(
    dtype: np.dtype[Any], attributes: Mapping[Any, Any], limits: list[Any]
) -> bool:
    """The conventions give a valid range the stored type, but not every producer does.

    A floating-point range of packed integers, as in the NCEP reanalysis, is in the unpacked unit,
    unless it is far too wide for that.
    """
    if dtype.kind not in "iu" or not any(name in attributes for name in PACKING_ATTRIBUTES):
        return False
    is_too_wide = len(limits) > 1 and np.ptp(limits) > 2 * 256.0**dtype.itemsize * get_scale(
        attributes
    )
    is_storable = all(
        abs(item) < 256**dtype.itemsize and item % 1 == 0 for item in map(float, limits)
    )
    return any(item.dtype.kind == "f" for item in limits) and not (is_too_wide and is_storable)


def describe_masking(dtype: np.dtype[Any], attributes: Mapping[Any, Any]) -> Masking:
    """What the attributes of a variable that is stored as `dtype` declare to be missing."""
    value_dtype = find_value_dtype(dtype, attributes)
    markers = []
    for number in (item for name in MARKER_ATTRIBUTES for item in list_numbers(attributes, name)):
        markers.append(convert_to_stored(number, dtype, value_dtype))
        # A `float` attribute on `double` data holds 1e20 only approximately.
        if dtype.name == "float64" and number.dtype == np.float32:
            markers.append(np.float64(str(number)))

    minima, maxima = list_numbers(attributes, "valid_min"), list_numbers(attributes, "valid_max")
    if limits := list_numbers(attributes, "valid_range"):
        if len(limits) != 2:
            raise UnsupportedFormatError(f"valid_range has {len(limits)} numbers, expected 2")
        minima, maxima = limits[:1], limits[1:]
    bounds = [*((np.less, item) for item in minima), *((np.greater, item) for item in maxima)]
    is_unpacked_range = is_range_unpacked(dtype, attributes, minima + maxima)
    if not is_unpacked_range:
        bounds = [(test, convert_to_stored(item, dtype, value_dtype)) for test, item in bounds]
    if minima and maxima and bounds[0][1] > bounds[-1][1]:
        raise UnsupportedFormatError(f"the valid range from {minima[0]} to {maxima[-1]} is empty")
    return Masking(
        tuple(dict.fromkeys(marker for marker in markers if not np.isnan(marker))),
        () if is_unpacked_range else tuple(bounds),
        tuple(bounds) if is_unpacked_range else (),
    )


def unpack_values(values: Any, attributes: Mapping[Any, Any]) -> Any:
    """Has xarray's roundings: NumPy rounds a Python float, but not its own, to the data's dtype."""
    for name, ufunc in zip(PACKING_ATTRIBUTES, (np.multiply, np.add), strict=True):
        if name in attributes:
            operand = attributes[name]
            operand = np.asarray(operand).item() if np.ndim(operand) > 0 else operand
            values = ufunc(values, operand).astype(values.dtype)
    return values


def decode_values(
    stored: Any, masking: Masking, attributes: Mapping[Any, Any], dtype: np.dtype[Any]
) -> Any:
    """`dtype` must be a floating-point type if any value can be missing."""
    values = stored.astype(dtype)
    for is_missing in masking.list_conditions(stored):
        values = np.where(is_missing, np.nan, values)
    return mask_unpacked_values(unpack_values(values, attributes), masking, attributes)


def mask_unpacked_values(values: Any, masking: Masking, attributes: Mapping[Any, Any]) -> Any:
    # Packing may have rounded a value at a limit to half a step beyond it.
    tolerance = get_scale(attributes) / 2
    for compare, limit in masking.unpacked_bounds:
        limit = np.float64(limit) + (tolerance if compare is np.greater else -tolerance)
        values = np.where(compare(values, limit), np.nan, values)
    return values


def decode_like_xarray(raw: Any, encoding: Mapping[Any, Any], dtype: np.dtype[Any]) -> Any:
    """For a variable that is opened without masking."""
    kind = {"true": "u", "false": "i"}.get(encoding.get("_Unsigned", ""))
    if kind is not None and raw.dtype.kind in "iu":
        raw = raw.astype(f"{kind}{raw.dtype.itemsize}")
    values = raw.astype(dtype)
    markers = [item for name in MARKER_ATTRIBUTES for item in list_numbers(encoding, name)]
    for marker in dict.fromkeys(item for item in markers if not np.isnan(item)):
        marker = marker.astype(raw.dtype) if "_Unsigned" in encoding else marker
        values = np.where(values == np.float64(marker), np.nan, values)
    return unpack_values(values, encoding)
