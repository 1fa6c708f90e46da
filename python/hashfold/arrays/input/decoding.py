"""Decodes the variables of one file.

xarray decodes names, attributes, times and dtypes. Each numeric data variable is then replaced by
an expression over the file's byte ranges, and `conventions` decides which values are missing.
"""

import contextlib
import functools
import re
from collections.abc import Hashable, Iterator, Mapping
from dataclasses import replace
from typing import Any, Protocol

import numpy as np
import xarray as xr
from numpy.typing import NDArray
from xarray.conventions import CF_RELATED_DATA

from hashfold.arrays.array import LazyArray, convert_to_lazy
from hashfold.arrays.expressions.nodes import Source, is_supported_dtype
from hashfold.arrays.expressions.storage import StoredArray
from hashfold.arrays.input import conventions
from hashfold.arrays.input.conventions import RANGE_ATTRIBUTES, Masking
from hashfold.errors import UnsupportedFormatError

# An integer variable up to this size is searched for unwritten values when its file is opened.
MAX_SEARCHED_ELEMENTS = 1 << 20
DURATION_UNIT = re.compile("days|hours|minutes|(milli|micro|nano)?seconds")


class Container(Protocol):
    """An open NetCDF file or Zarr group."""

    path: str
    # Not decoded, and not loaded.
    dataset: xr.Dataset
    has_default_fill_values: bool

    def index_variable(self, name: str) -> StoredArray | None:
        """Returns `None` if the values are in the file's metadata."""

    def find_unwritten_elements(self, name: str) -> NDArray[np.bool_] | None:
        """For a variable that is loaded into memory. Returns `None` if there are none."""

    def check_lost_chunks(self, name: str) -> None:
        """For a variable that is not masked. Fails if a chunk that was written is absent."""

    def has_implicit_fill_value(self, name: str) -> bool:
        """Whether `_FillValue` may be only a writer's default, which marks no missing label."""


@contextlib.contextmanager
def name_variable(container: Container, name: Hashable) -> Iterator[None]:
    try:
        yield
    except UnsupportedFormatError as error:
        raise UnsupportedFormatError(
            f"{container.path}, variable {name!r}: {error}; drop_variables skips it"
        ) from None


def find_default_fill_value(container: Container, raw: xr.Variable) -> np.float64 | None:
    if not container.has_default_fill_values:
        return None
    return conventions.find_default_fill_value(raw.dtype, raw.attrs)


def load_values(raw: xr.Variable) -> NDArray[Any]:
    return raw.to_numpy().astype(conventions.find_value_dtype(raw.dtype, raw.attrs))


def choose_dtype(
    raw: xr.Variable, xarray_dtype: np.dtype[Any], needs_floats: bool
) -> np.dtype[Any]:
    if xarray_dtype.kind == "f":
        return xarray_dtype
    if needs_floats:
        return np.result_type(raw.dtype, np.float32)
    return conventions.find_value_dtype(xarray_dtype, raw.attrs)


def contains_value(raw: xr.Variable, value: np.float64) -> bool | None:
    """Returns `None` if the variable is too large to search, or only the kernels can decode it."""
    with contextlib.suppress(OSError):
        if raw.size <= MAX_SEARCHED_ELEMENTS:
            return bool((load_values(raw) == value).any())
    return None


def read_stored_array(stored: StoredArray) -> LazyArray:
    source = LazyArray(Source(stored))
    return source if stored.axis_order is None else source.transpose(np.argsort(stored.axis_order))


def decode_lazily(container: Container, name: str, decoded: xr.Variable, is_masked: bool) -> Any:
    raw, dtype = container.dataset.variables[name], decoded.dtype
    stored = container.index_variable(name)
    if not is_masked:
        if stored is None or stored.is_unallocated:
            return convert_to_lazy(decoded.values)
        return conventions.decode_like_xarray(read_stored_array(stored), decoded.encoding, dtype)
    if stored is not None and stored.ambiguity:
        raise UnsupportedFormatError(stored.ambiguity)

    masking = conventions.describe_masking(raw.dtype, raw.attrs)
    has_missing_chunks = stored is not None and stored.has_missing_chunks
    needs_floats = bool(masking) or has_missing_chunks or dtype.kind == "f"
    unwritten_value = None
    if (default := find_default_fill_value(container, raw)) is not None:
        # Integers stay integers unless they are known to be incomplete.
        is_needed = needs_floats or contains_value(raw, default)
        if is_needed:
            masking = replace(masking, markers=tuple(dict.fromkeys([*masking.markers, default])))
        elif is_needed is None:
            unwritten_value = float(default)
    dtype = choose_dtype(raw, dtype, bool(needs_floats or masking))

    if stored is None:
        return convert_to_lazy(
            conventions.decode_values(load_values(raw), masking, raw.attrs, dtype)
        )
    encoding = stored.encoding
    value_dtype = conventions.find_value_dtype(encoding.dtype, raw.attrs)
    fill_value = conventions.convert_to_stored(encoding.fill_value, encoding.dtype, value_dtype)
    is_wide_integer = value_dtype.kind in "iu" and value_dtype.itemsize == 8
    encoding = replace(
        encoding,
        dtype=value_dtype,
        fill_value=np.nan if has_missing_chunks else float(fill_value),
        missing_values=tuple(map(float, masking.markers)) if is_wide_integer else (),
        unwritten_value=unwritten_value,
    )
    source = read_stored_array(replace(stored, encoding=encoding))
    return conventions.decode_values(source, masking, raw.attrs, dtype)


def find_missing_elements(container: Container, name: str) -> NDArray[np.bool_]:
    """Loads the variable."""
    raw = container.dataset.variables[name].load()
    # A dimension coordinate's range is only a description.
    ignored_keys = RANGE_ATTRIBUTES if raw.dims == (name,) else ()
    attributes = {key: value for key, value in raw.attrs.items() if key not in ignored_keys}
    masking = conventions.describe_masking(raw.dtype, attributes)
    if (default := find_default_fill_value(container, raw)) is not None:
        masking = replace(masking, markers=(*masking.markers, default))
    decoded = conventions.decode_values(load_values(raw), masking, raw.attrs, np.dtype(np.float64))
    conditions = [np.isnan(decoded), container.find_unwritten_elements(name)]
    return np.asarray(functools.reduce(np.logical_or, (c for c in conditions if c is not None)))


def mask_loaded_variable(raw: xr.Variable, decoded: xr.Variable, is_missing: Any) -> xr.Variable:
    """Returns `decoded` itself, with its encoding, where xarray has decoded it correctly."""
    if decoded.dtype.kind not in "iuf":
        return decoded.to_base_variable().where(~is_missing) if is_missing.any() else decoded
    dtype = choose_dtype(raw, decoded.dtype, is_missing.any())
    values = conventions.decode_values(load_values(raw), Masking(), raw.attrs, dtype)
    values = np.where(is_missing, np.nan, values) if is_missing.any() else values
    is_correct = np.array_equal(values, decoded.to_numpy(), equal_nan=True)
    return decoded if is_correct else xr.Variable(decoded.dims, values, decoded.attrs)


def list_time_variables(dataset: xr.Dataset, options: Mapping[str, Any]) -> list[Hashable]:
    """Those that may decode to times or durations."""
    variables, names = dataset.variables, []
    for name, variable in variables.items():
        unit = str(variable.attrs.get("units"))
        is_time = " since " in unit and options.get("decode_times", True)
        is_duration = options.get("decode_timedelta") or "timedelta" in str(
            variable.attrs.get("dtype")
        )
        if is_time or (is_duration and DURATION_UNIT.fullmatch(unit)):
            names.append(name)
    bounds = [variables[name].attrs.get("bounds") for name in names]
    return [*names, *(name for name in bounds if isinstance(name, str) and name in variables)]


def decode_dataset(container: Container, options: Mapping[str, Any]) -> xr.Dataset:
    """`options` are those of `xarray.decode_cf`."""
    raw = container.dataset
    dropped = options.get("drop_variables")
    dropped = {dropped} if isinstance(dropped, str) else set(() if dropped is None else dropped)
    masks = options.get("mask_and_scale", True)
    masked_names = {
        name
        for name, variable in raw.variables.items()
        if name not in dropped
        and variable.dtype.kind in "biuf"
        and (masks.get(name, True) if isinstance(masks, Mapping) else masks)
    }
    for name in masked_names:
        with name_variable(container, name):
            if raw.variables[name].dims == (name,) and container.has_implicit_fill_value(str(name)):
                raw.variables[name].attrs.pop("_FillValue", None)
            conventions.normalize_attributes(raw.variables[name].attrs)

    # xarray would decode a missing time to a wrong date, or overflow, so it gets a valid one.
    missing: dict[Hashable, NDArray[np.bool_]] = {}
    replacements = {}
    for name in list_time_variables(raw, options):
        if name not in masked_names:
            continue
        with name_variable(container, name):
            variable, is_missing = raw.variables[name], find_missing_elements(container, str(name))
            if is_missing.any() and variable.dims == (name,):
                raise UnsupportedFormatError(f"{is_missing.sum()} times are missing or unwritten")
        missing[name] = is_missing
        if is_missing.any():
            values = variable.to_numpy()
            substitute = values.dtype.type(next(iter(values[~is_missing]), 0))
            replacements[name] = variable.copy(data=np.where(is_missing, substitute, values))
    dataset = xr.decode_cf(raw.assign(replacements), **options)

    variables = {}
    for name, variable in dataset.variables.items():
        with name_variable(container, name):
            is_masked = name in masked_names
            if not is_masked:
                container.check_lost_chunks(str(name))
            if name not in dataset.coords and is_supported_dtype(variable.dtype):
                values = decode_lazily(container, str(name), variable, is_masked)
                variable = xr.Variable(variable.dims, values, variable.attrs)
            else:
                if is_masked and name not in missing:
                    missing[name] = find_missing_elements(container, str(name))
                variable = variable.load()
                if is_masked:
                    variable = mask_loaded_variable(raw.variables[name], variable, missing[name])
        if is_masked:
            # On a result that is written to a file, such as an anomaly, it would mask valid values.
            # xarray's arithmetic also passes on the attributes of a coordinate.
            variable.attrs = {k: v for k, v in variable.attrs.items() if k not in RANGE_ATTRIBUTES}
        # With `decode_coords="all"`, xarray moves these attributes to the encoding.
        encoding = dataset.variables[name].encoding
        variable.encoding |= {key: encoding[key] for key in CF_RELATED_DATA if key in encoding}
        variables[name] = variable
    coordinates = {name: variables.pop(name) for name in dataset.coords}
    return xr.Dataset(variables, coordinates, dataset.attrs)
