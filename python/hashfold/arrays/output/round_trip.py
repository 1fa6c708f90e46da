"""Checks that encoded values decode, by the attributes in the output, to the given values."""

import itertools
import warnings
from collections.abc import Hashable, Iterator, Mapping
from dataclasses import dataclass, replace
from typing import Any, NoReturn

import numpy as np
import pandas as pd
import xarray as xr
from numpy.typing import NDArray
from xarray.coding.cftime_offsets import get_date_type
from xarray.coding.times import _is_standard_calendar

from hashfold.arrays.array import LazyArray
from hashfold.arrays.input.combining import MAX_TIME_ROUNDING
from hashfold.arrays.input.conventions import (
    MARKER_ATTRIBUTES,
    PACKING_ATTRIBUTES,
    RANGE_ATTRIBUTES,
    convert_to_stored,
    describe_masking,
    find_value_dtype,
    list_numbers,
    mask_unpacked_values,
    normalize_attributes,
)
from hashfold.arrays.output.computing import compute_on_cluster
from hashfold.arrays.output.encodings import (
    VALUE_KEYS,
    convert_objects,
    create_time_coder,
    get_calendar,
)
from hashfold.errors import FailedWriteCheckError, InvalidInputError, StepFailedError

# Bounds the temporary arrays of a comparison in memory.
SLICE_ELEMENTS = 1 << 16
MAX_LAZY_INTEGER = 2.0**53
# Packing takes two floating-point operations, and so does unpacking.
PACKING_ROUNDING_COUNT = 4
# Relative. It exceeds those roundings in `float32`.
RANGE_MARGIN = 1e-6


@dataclass(frozen=True)
class NumberFormat:
    """How a reader decodes numbers. `dtype` has the signedness that the attributes give it."""

    dtype: np.dtype[Any]
    markers: tuple[float, ...]
    scale: float
    offset: float
    is_packed: bool

    @classmethod
    def from_attributes(cls, dtype: np.dtype[Any], attributes: Mapping[Any, Any]) -> "NumberFormat":
        normalize_attributes(attributes := dict(attributes))
        dtype = dtype.newbyteorder("=")
        value_dtype = find_value_dtype(dtype, attributes)
        numbers = [item for key in MARKER_ATTRIBUTES for item in list_numbers(attributes, key)]
        markers = {
            convert_to_stored(item, dtype, value_dtype) for item in numbers if not np.isnan(item)
        }
        scales, offsets = (list_numbers(attributes, key) for key in ("scale_factor", "add_offset"))
        scale, offset = float((scales or [1])[0]), float((offsets or [0])[0])
        # NetCDF has no booleans, so xarray marks its bytes.
        if str(attributes.get("dtype")) == "bool":
            value_dtype = np.dtype(bool)
        return cls(value_dtype, tuple(sorted(markers)), scale, offset, bool(scales or offsets))

    def decode_values(self, raw: Any) -> Any:
        """Returns `float64`. `raw` is a NumPy array or a lazy one."""
        values = raw.astype(self.dtype, copy=False).astype(np.float64, copy=False)
        for marker in self.markers:
            values = np.where(values == marker, np.nan, values)
        return values * self.scale + self.offset if self.is_packed else values

    def find_unmarked_range(self) -> NDArray[np.float64]:
        """The decoded bounds of the widest range without a marker, less a margin for rounding."""
        low, high = get_limits(self.dtype)
        cuts = [low, *(marker for marker in self.markers if low < marker < high), high]
        # Rounding would make the widths on both sides of a float's marker equal.
        bounds = max(itertools.pairwise(cuts), key=lambda pair: int(pair[1]) - int(pair[0]))
        margins = (1 + RANGE_MARGIN * np.abs(bounds)) * [1, -1]
        return np.sort((bounds + margins) * self.scale + self.offset)


def get_limits(dtype: np.dtype[Any]) -> tuple[float, float]:
    limits = np.finfo(dtype) if dtype.kind == "f" else np.iinfo(dtype)
    return float(limits.min), float(limits.max)


def find_assertion_failure(condition: xr.Variable) -> StepFailedError | None:
    """Downloads no result: a step fails if it converts a missing value to an integer."""
    checked = condition.astype(np.float64).where(condition).astype(np.int8)
    try:
        compute_on_cluster(xr.Dataset({"write_check": checked}))
    except StepFailedError as error:
        return error
    return None


def convert_to_durations(times: NDArray[Any]) -> Any:
    """Since a date that is fixed for each calendar."""
    if times.dtype.kind != "O":
        return times.view(times.dtype.str.replace("M", "m"))
    seconds = [((t.toordinal() * 24 + t.hour) * 60 + t.minute) * 60 + t.second for t in times]
    return np.array(seconds, "m8[s]") + np.array([time.microsecond for time in times], "m8[us]")


def iterate_slices(given: NDArray[Any], raw: NDArray[Any]) -> Iterator[Any]:
    flags: Any = ["buffered", "external_loop", "zerosize_ok"]
    return iter(np.nditer([given, raw], flags, buffersize=SLICE_ELEMENTS))


@dataclass(frozen=True)
class RoundTrip:
    """The check of one variable. Dask may pickle it and run it in another process."""

    name: Hashable
    given_attributes: Mapping[Any, Any]
    stored_dtype: np.dtype[Any]
    stored_attributes: Mapping[Any, Any]
    # The encoding that the caller chose, as opposed to the output's or an input file's.
    requested_encoding: Mapping[Any, Any]

    def _is_dtype_requested(self) -> bool:
        dtype = self.requested_encoding.get("dtype")
        return dtype is not None and np.dtype(dtype).kind == self.stored_dtype.kind

    def _get_formats(self, given_dtype: np.dtype[Any]) -> tuple[NumberFormat, NumberFormat]:
        attributes, requested = dict(self.given_attributes), self.requested_encoding
        # Integers have no NaN, so the requested fill value stands for their missing values.
        if given_dtype.kind in "iu" and not requested.keys() & PACKING_ATTRIBUTES:
            attributes |= {key: requested[key] for key in MARKER_ATTRIBUTES if key in requested}
        return (
            NumberFormat.from_attributes(given_dtype, attributes),
            NumberFormat.from_attributes(self.stored_dtype, self.stored_attributes),
        )

    def _compute_tolerance(self, expected: Any, source: NumberFormat, target: NumberFormat) -> Any:
        """`None` if the values must be equal."""
        is_packing = target.is_packed and not source.is_packed
        is_rounded = is_packing or self._is_dtype_requested()
        absolute, relative = 0.5, 0.0
        if target.dtype.kind == "f":
            is_rounded |= source.dtype.kind == "f"
            limits = np.finfo(target.dtype)
            absolute, relative = float(limits.smallest_subnormal), float(limits.eps)
        if target.is_packed:
            # xarray packs in the precision of the values or in that of the attributes.
            dtypes = [
                np.asarray(self.stored_attributes.get(key)).dtype for key in PACKING_ATTRIBUTES
            ]
            floats = [item for item in (source.dtype, *dtypes) if item.kind == "f"]
            epsilon = max(float(np.finfo(item).eps) for item in (np.dtype(np.float64), *floats))
            relative += PACKING_ROUNDING_COUNT * epsilon
        if not is_rounded:
            return None
        absolute = absolute * abs(target.scale) + relative * abs(target.offset)
        return absolute + relative * np.abs(expected) if relative else absolute

    def _adds_valid_range(self) -> bool:
        """Whether the output has a valid range that the given variable does not declare."""
        return any(
            list_numbers(self.stored_attributes, key) != list_numbers(self.given_attributes, key)
            for key in self.stored_attributes.keys() & RANGE_ATTRIBUTES
        )

    def _mask_invalid_values(self, values: Any, raw: Any, target: NumberFormat) -> Any:
        """`values` are the decoded `raw`."""
        normalize_attributes(attributes := dict(self.stored_attributes))
        masking = describe_masking(raw.dtype, attributes)
        for compare, limit in masking.stored_bounds:
            values = np.where(compare(raw.astype(target.dtype), limit), np.nan, values)
        return mask_unpacked_values(values, masking, attributes)

    def _find_changed_numbers(self, given: Any, encoded: Any) -> Any:
        """The arguments and the result are NumPy arrays, or lazy ones."""
        source, target = self._get_formats(given.dtype)
        has_range = self._adds_valid_range()
        is_plain = not (source.markers or source.is_packed or target.is_packed or has_range)
        # This equals the general comparison, for a fraction of its fuel.
        if (
            is_plain
            and len(target.markers) == 1
            and given.dtype == source.dtype == target.dtype == encoded.dtype
        ):
            return given == target.markers[0]
        raw = encoded.astype(self.stored_dtype.newbyteorder("="), copy=False)
        expected, actual = source.decode_values(given), target.decode_values(raw)
        if has_range:
            actual = self._mask_invalid_values(actual, raw, target)
        is_kept = actual == expected
        if (tolerance := self._compute_tolerance(expected, source, target)) is not None:
            is_kept = is_kept | (np.isfinite(expected) & (np.abs(actual - expected) <= tolerance))
        elif given.dtype.name in ("int64", "uint64") and not isinstance(given, LazyArray):
            # `float64` rounds these. A lazy integer is below 2^53.
            is_kept &= raw.astype(target.dtype).astype(given.dtype) == given
        # The kernels keep NaN in an integer, which the output cannot hold.
        is_storable = target.dtype.kind == "f" or np.isfinite(raw.astype(np.float64))
        return ~(is_kept | (np.isnan(expected) & np.isnan(actual) & is_storable))

    def _raise_error(self, value: Any, detail: str) -> NoReturn:
        keys = (*VALUE_KEYS, *RANGE_ATTRIBUTES)
        attributes = [f"{k}={v}" for k, v in self.stored_attributes.items() if k in keys]
        if " since " in (units := str(self.stored_attributes.get("units"))):
            attributes.append(f"as {'' if self.stored_dtype.kind == 'f' else 'whole '}{units},")
        raise InvalidInputError(
            f"an array stored as {', '.join([str(self.stored_dtype), *attributes])} cannot "
            f"represent the value {value} ({detail}) of variable {self.name!r}; convert the "
            "values, or create the output with an `encoding` that fits them: a wider dtype, finer "
            "units, or a _FillValue that stands only for NaN"
        )

    def _raise_number_error(self, value: Any, dtype: np.dtype[Any]) -> NoReturn:
        source, target = self._get_formats(dtype)
        encoded = value if source.is_packed else (float(value) - target.offset) / target.scale
        self._raise_error(value, f"encoded value {encoded}")

    def _decode_objects(self, given: NDArray[Any], encoded: NDArray[Any]) -> NDArray[Any]:
        """Decodes times, durations and text."""
        is_sized = self.stored_dtype.kind in "biufSU" and self.stored_dtype.itemsize > 0
        raw = encoded.astype(self.stored_dtype) if is_sized else encoded
        dims = [f"axis {axis}" for axis in range(raw.ndim)]
        unit: Any = np.datetime_data(given.dtype)[0] if given.dtype.kind in "mM" else "ns"
        return xr.conventions.decode_cf_variable(
            self.name,
            xr.Variable(dims, raw, dict(self.stored_attributes)),
            stack_char_dim=raw.ndim > given.ndim,
            mask_and_scale=raw.dtype.kind in "iuf",
            decode_times=create_time_coder(given.dtype),
            decode_timedelta=given.dtype.kind == "m"
            and xr.coders.CFTimedeltaCoder(unit, decode_via_units=True),
        ).to_numpy()

    def _find_changed_times(self, expected: Any, actual: Any, encoded: NDArray[Any]) -> Any:
        dtype = expected.dtype
        expected, actual = map(convert_to_durations, (expected, actual))
        is_changed = (expected != actual) & ~(np.isnat(expected) & np.isnat(actual))
        if self.stored_dtype.kind != "f" or not is_changed.any():
            return is_changed
        raw = encoded.astype(self.stored_dtype).ravel()
        neighbors = self._decode_objects(np.empty(0, dtype), raw + 2 * np.spacing(raw))
        tolerance = np.abs(convert_to_durations(neighbors) - actual)
        if self.stored_dtype.itemsize < 8 and not self._is_dtype_requested():
            steps = np.diff(np.unique(expected[~np.isnat(expected)]))
            tolerance = np.minimum(tolerance, steps.min() / 100) if steps.size else tolerance * 0
        tolerance = np.maximum(tolerance, MAX_TIME_ROUNDING.to_timedelta64())
        return is_changed & ~(np.abs(expected - actual) <= tolerance)

    def _check_objects(self, given: NDArray[Any], encoded: NDArray[Any]) -> None:
        expected = given.ravel()
        try:
            calendar = self.requested_encoding.get("calendar")
            is_requested = calendar is not None and calendar == self.stored_attributes.get(
                "calendar"
            )
            # NumPy's times name no calendar, so the same dates in a requested one are equal.
            if (
                given.dtype.kind == "M"
                and is_requested
                and not _is_standard_calendar(str(calendar))
            ):
                date_type = get_date_type(calendar)
                times = expected.astype("M8[us]").tolist()
                fields = [(*time.timetuple()[:6], time.microsecond) for time in times]
                expected = np.array([date_type(*item) for item in fields])
                given = expected.reshape(given.shape)
            actual = self._decode_objects(given, encoded).ravel()
        except (OverflowError, ValueError) as error:
            self._raise_error(expected[0], f"not decodable: {error}")
        kinds = [
            item.dtype.kind == "m" or get_calendar(xr.Variable("index", item, fastpath=True))
            for item in (expected, actual)
        ]
        if kinds[0] and kinds[0] != kinds[1]:
            content = (
                f"calendar {kinds[1]}" if isinstance(kinds[1], str) else f"{actual.dtype} values"
            )
            self._raise_error(repr(expected[0]), f"the output has {content}")
        if kinds[0]:
            is_changed = self._find_changed_times(expected, actual, encoded)
        else:
            # The formats have no missing text, so xarray stores an empty string.
            is_present = pd.notnull(expected)
            expected, actual = (item[is_present].astype(object) for item in (expected, actual))
            is_changed = expected != actual
        if is_changed.any():
            self._raise_error(expected[is_changed][0], f"read as {actual[is_changed][0]}")

    def _has_numbers(self, given: Any) -> bool:
        return given.dtype.kind in "biuf" and self.stored_dtype.kind in "biuf"

    def check_block(self, given: Any, encoded: Any) -> Any:
        """Returns `encoded`."""
        arrays = convert_objects(np.asarray(given)), np.asarray(encoded)
        with np.errstate(all="ignore"):
            if self._has_numbers(arrays[0]):
                for values, encoded_values in iterate_slices(*arrays):
                    if (is_changed := self._find_changed_numbers(values, encoded_values)).any():
                        self._raise_number_error(values[is_changed][0], values.dtype)
            elif arrays[0].dtype.kind == "c" == self.stored_dtype.kind:
                part_check = replace(self, stored_dtype=np.finfo(self.stored_dtype).dtype)
                for get_part in (np.real, np.imag):
                    part_check.check_block(*map(get_part, arrays))
            elif arrays[0].size > 0:
                with warnings.catch_warnings(action="ignore"):
                    self._check_objects(*arrays)
        return encoded

    def _is_in_safe_range(self, given: xr.Variable) -> bool:
        """Whether the extremes of `given` prove it representable, for a fraction of the fuel.

        Encoding is monotonic. So if it keeps two values, and may round, it keeps all between them
        but the markers.
        """
        source, target = self._get_formats(given.dtype)
        kinds = {source.dtype.kind, target.dtype.kind}
        is_dense = kinds <= {*"iu"} or self._compute_tolerance(0.0, source, target) is not None
        if not is_dense or kinds - {*"iuf"} or source.is_packed or source.dtype != given.dtype:
            return False
        with np.errstate(all="ignore"), warnings.catch_warnings(action="ignore"):
            bounds = np.clip(target.find_unmarked_range(), *get_limits(given.dtype))
            # A step fails on a larger integer.
            if kinds != {"f"}:
                limit = (MAX_LAZY_INTEGER - 1) * min(abs(target.scale), 1) / 2
                bounds = np.clip(bounds, target.offset - limit, target.offset + limit)
            samples = np.append(bounds, np.nan if given.dtype.kind == "f" else bounds[0])
            samples = samples.astype(given.dtype)
            variable = xr.Variable("sample", samples, given.attrs, given.encoding)
            raw = xr.conventions.encode_cf_variable(variable).to_numpy()
            *changes_bounds, changes_nan = self._find_changed_numbers(samples, raw)
        ranges = [(source, samples[:2]), (target, np.sort(raw[:2].astype(target.dtype)))]
        if any(changes_bounds) or any(
            low <= marker <= high for item, (low, high) in ranges for marker in item.markers
        ):
            return False
        minimum, maximum = given.min(skipna=not changes_nan), given.max(skipna=not changes_nan)
        return find_assertion_failure((minimum >= samples[0]) & (maximum <= samples[1])) is None

    def _check_on_cluster(self, given: xr.Variable, encoded: xr.Variable) -> None:
        # With equal types, the comparison of each value takes less fuel than the extremes.
        if given.dtype != self.stored_dtype and self._is_in_safe_range(given):
            return
        is_changed = xr.Variable(given.dims, self._find_changed_numbers(given.data, encoded.data))
        if (failure := find_assertion_failure(~is_changed.any())) is None:
            return
        if self.stored_dtype.kind in "iu":
            # A step fails instead of casting such a value.
            is_too_large = abs(given.astype(np.float64)) >= MAX_LAZY_INTEGER
            is_changed = is_too_large if is_too_large.any().compute() else is_changed
        # The download tells a changed value from another failure of the job.
        if is_changed.any().compute():
            example = (
                given.astype(np.float64).where(is_changed, -np.inf).max(skipna=False).compute()
            )
            try:
                self._raise_number_error(example.item(), given.dtype)
            except InvalidInputError as error:
                raise FailedWriteCheckError(failure.name, failure.computation, str(error)) from None

    def _is_lossless(self, given: xr.Variable, encoded: xr.Variable) -> bool:
        """Whether the types alone show that no value changes."""
        if given.dtype.kind == "c" == self.stored_dtype.kind:
            return np.can_cast(given.dtype, self.stored_dtype)
        if not (isinstance(given.dtype, np.dtype) and self._has_numbers(given)):
            return False
        source, target = self._get_formats(given.dtype)
        dtypes = (encoded.dtype, target.dtype)
        # NumPy calls the cast from `int64` to `float64` safe.
        is_wide = source.dtype.name in ("int64", "uint64")
        return (
            all(
                np.can_cast(source.dtype, dtype, "equiv" if is_wide else "safe") for dtype in dtypes
            )
            and source.markers == target.markers
            and not self._adds_valid_range()
            and (source.scale, source.offset) == (target.scale, target.offset)
            and NumberFormat.from_attributes(self.stored_dtype, encoded.attrs) == target
        )

    def check_variable(self, given: xr.Variable, encoded: xr.Variable) -> xr.Variable:
        """Returns the variable to write. Each block of a Dask array is checked in its own task."""
        if given.size == 0 or self._is_lossless(given, encoded):
            return encoded
        if isinstance(encoded._data, LazyArray):
            self._check_on_cluster(given, encoded)
        elif encoded.chunks is None:
            self.check_block(given.to_numpy(), encoded.to_numpy())
        else:
            from dask.array.blockwise import blockwise

            given_axes, axes = (tuple(range(item.ndim)) for item in (given, encoded))
            operands = (given.data, given_axes, encoded.data, axes)
            data = blockwise(self.check_block, axes, *operands, meta=encoded.data._meta)
            return encoded.copy(deep=False, data=data)
        return encoded
