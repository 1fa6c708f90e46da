"""Runs one check on every write: the output decodes to the values and labels that were given.

All of xarray's writers pass each group to the `store` method of a backend, which encodes all
variables before it writes any. `relabeling` checks the former's arguments, and `round_trip` the
encoded values.
"""

from collections.abc import Collection, Hashable, Mapping
from contextvars import ContextVar
from pathlib import PurePosixPath
from typing import Any, NamedTuple

import numpy as np
import xarray as xr
from xarray.backends.common import AbstractWritableDataStore, WritableCFDataStore

from hashfold.arrays.compat.xarray_hooks import Original, install_hook
from hashfold.arrays.expressions.storage import set_variable
from hashfold.arrays.input.conventions import PACKING_ATTRIBUTES, find_default_fill_value
from hashfold.arrays.output import appending, encodings, zarr_output
from hashfold.arrays.output.groups import StoredGroup, decode_attributes, inherit_time_attributes
from hashfold.arrays.output.references import merge_references
from hashfold.arrays.output.relabeling import LabelCheck, has_same_labels, has_same_units
from hashfold.arrays.output.round_trip import RoundTrip
from hashfold.arrays.planning.results import COMPUTATION_ATTRIBUTE
from hashfold.errors import InvalidInputError

Variables = Mapping[Hashable, xr.Variable]

# The keys of an encoding that round values.
ROUNDING_KEYS = {"add_offset", "least_significant_digit", "scale_factor", "significant_digits"}

# Set while a hook runs xarray's writer, which may call another hooked one.
is_staged: ContextVar[bool] = ContextVar("is_staged", default=False)


class EncodingContext(NamedTuple):
    stored: Variables
    requested_encodings: Mapping[Hashable, Mapping[Any, Any]]


# Set during a checked call of a backend's `store`.
_encoding_context: ContextVar[EncodingContext | None] = ContextVar("encoding_context", default=None)
# The relative paths of the variables of the `DataTree` that is being written.
_tree_paths: ContextVar[Collection[PurePosixPath]] = ContextVar("tree_paths", default=())
# The indexes that xarray has just dropped from the dataset of a region write.
_region_indexes: ContextVar[Variables | None] = ContextVar("region_indexes", default=None)


def is_checked() -> bool:
    return is_staged.get() or zarr_output.current_writer.get() is not None


def is_encoding_exact(variable: xr.Variable, encoding: Mapping[Any, Any]) -> bool:
    """Whether a reader gets the values of `variable` back."""
    is_rounded = any(encoding.get(key) is not None for key in ROUNDING_KEYS) or encoding.get(
        "filters"
    )
    return not is_rounded and np.can_cast(variable.dtype, encoding.get("dtype") or variable.dtype)


def remove_inexact_computations(variables: Mapping[Any, xr.Variable]) -> dict[Any, xr.Variable]:
    """The attribute promises that a replay gives the stored values."""
    variables = dict(variables)
    for name, variable in variables.items():
        if COMPUTATION_ATTRIBUTE in variable.attrs and not is_encoding_exact(
            variable, variable.encoding
        ):
            variables[name] = variable.copy(deep=False)
            del variables[name].attrs[COMPUTATION_ATTRIBUTE]
    return variables


@install_hook("to_netcdf", xr.DataTree)
@install_hook("to_zarr", xr.DataTree)
def write_tree(original: Original, tree: xr.DataTree, /, *args: Any, **options: Any) -> Any:
    """A parent's coordinate may change if the same call replaces its children's variables."""
    paths = {
        PurePosixPath(path, str(name))
        for path, node in tree.subtree_with_keys
        for name in node.variables
    }
    with set_variable(_tree_paths, paths):
        return original(tree, *args, **options)


@install_hook("_validate_and_autodetect_region", xr.backends.ZarrStore)
def resolve_region(original: Original, store: Any, dataset: xr.Dataset) -> Any:
    written = original(store, dataset)
    if is_checked():
        _region_indexes.set({k: v for k, v in dataset.variables.items() if k not in written})
    return written


def list_replaced_paths(group: StoredGroup, variables: Variables) -> set[PurePosixPath]:
    tree_paths = (group.base_path / path for path in _tree_paths.get())
    return {*tree_paths, *(group.path / str(name) for name in variables)}


def list_requested_encodings(
    variables: Variables, attributes: Mapping[Any, Any], explicit_names: Collection[Any]
) -> dict[Hashable, Mapping[Any, Any]]:
    """Omits the encodings that may come from an input file, as those of coordinates do."""
    coordinate_names = appending.list_coordinate_names(variables, attributes)

    def is_inherited(name: Hashable, variable: xr.Variable) -> bool:
        is_from_file = bool(variable.encoding.keys() & {"original_shape", "preferred_chunks"})
        return is_from_file or name in coordinate_names or variable.dims == (name,)

    def select_encoding(name: Hashable, variable: xr.Variable) -> dict[str, Any]:
        is_chosen = name in explicit_names or not is_inherited(name, variable)
        keys = ("calendar", *(encodings.VALUE_KEYS if is_chosen else ()))
        return {key: variable.encoding[key] for key in keys if key in variable.encoding}

    return {name: select_encoding(name, item) for name, item in variables.items()}


def get_final_attributes(store: Any, encoded: xr.Variable, stored: xr.Variable | None) -> Any:
    """A Zarr array keeps its attributes, and a NetCDF variable those that are not replaced."""
    if stored is None or isinstance(store, xr.backends.ZarrStore):
        return decode_attributes((encoded if stored is None else stored).attrs)
    new = decode_attributes(encoded.attrs)
    if not isinstance(store, xr.backends.ScipyDataStore):
        new.pop("_FillValue", None)
    return stored.attrs | new


def add_default_fill_value(given: xr.Variable, dtype: Any, attributes: dict[Any, Any]) -> None:
    """Readers mask it in a NetCDF variable without a `_FillValue`.

    In values that are still packed, and as a float, it can only mean a missing value.
    """
    has_numbers = given.dtype.kind in "iuf" and not given.attrs.keys() & PACKING_ATTRIBUTES
    default = find_default_fill_value(dtype, attributes) if dtype.kind in "iu" else None
    if has_numbers and default is not None:
        attributes["_FillValue"] = default


@install_hook("encode", WritableCFDataStore, xr.backends.ZarrStore)
def encode_variables(original: Original, store: Any, variables: Variables, attributes: Any) -> Any:
    encoded, attributes = original(store, variables, attributes)
    if (context := _encoding_context.get()) is None:
        return encoded, attributes
    final_attributes = {name: dict(item.attrs) for name, item in context.stored.items()}
    final_attributes |= {
        name: get_final_attributes(store, item, context.stored.get(name))
        for name, item in encoded.items()
    }
    inherit_time_attributes(final_attributes)
    for name, given in variables.items():
        dtype = context.stored.get(name, encoded[name]).dtype
        requested = context.requested_encodings.get(name, {})
        if not isinstance(store, xr.backends.ZarrStore):
            add_default_fill_value(given, dtype, final_attributes[name])
        check = RoundTrip(name, given.attrs, dtype, final_attributes[name], requested)
        encoded[name] = check.check_variable(given, encoded[name])
        if name in context.stored and encoded[name].ndim > given.ndim:
            encoded[name] = encodings.pad_characters(encoded[name], context.stored[name])
    return encoded, attributes


def adopt_stored_dims(name: Hashable, new: xr.Variable, stored: xr.Variable) -> xr.Variable:
    """xarray writes to an existing NetCDF variable by axis, whatever the dimensions' names."""
    dims = stored.dims[: new.ndim] if stored.dtype.kind == "S" else stored.dims
    if set(dims) != set(new.dims):
        raise InvalidInputError(
            f"variable {name!r} has the dimensions {dims} in the output, but {new.dims} in the "
            "new data"
        )
    return new if dims == new.dims else new.transpose(*dims)


def select_unchanged_times(stored: Variables, variables: Variables) -> dict[Hashable, xr.Variable]:
    """As they are stored. New units in NetCDF would also apply to the bounds that a write keeps."""
    kept_names = stored.keys() - variables.keys()
    return {
        name: xr.Variable(raw.dims, raw.values, new.attrs | raw.attrs)
        for name, raw in stored.items()
        if str(raw.attrs.get("bounds")) in kept_names and (new := variables.get(name)) is not None
        if " since " in str(raw.attrs.get("units")) and has_same_labels(raw, new, is_index=False)
    }


@install_hook("store", AbstractWritableDataStore)
def store_netcdf_variables(
    original: Original,
    store: Any,
    variables: Any,
    attributes: Any,
    check_encoding_set: Collection[Any] = frozenset(),
    *args: Any,
    **options: Any,
) -> None:
    """xarray keeps the attributes of an existing variable, whose computation this outdates."""
    variables, group, context = remove_inexact_computations(variables), StoredGroup(store), None
    if is_checked():
        paths = list_replaced_paths(group, variables)
        LabelCheck(group, variables, paths, replaces_units=True).check_labels()
        variables |= select_unchanged_times(group.variables, variables)
        requested = list_requested_encodings(variables, attributes, check_encoding_set)
        context = EncodingContext(group.open_variables(), requested)
    for name, variable in variables.items():
        if (stored := group.variables.get(name)) is None:
            continue
        if COMPUTATION_ATTRIBUTE in stored.attrs | variable.attrs:
            variables[name] = variable.copy(deep=False)
            is_exact = is_encoding_exact(variable, stored.attrs | {"dtype": stored.dtype})
            if not is_exact or variable.dims != stored.dims:
                variables[name].attrs.pop(COMPUTATION_ATTRIBUTE, None)
            variables[name].attrs.setdefault(COMPUTATION_ATTRIBUTE, "")
        if context is not None:
            transposed = adopt_stored_dims(name, variables[name], stored)
            variables[name] = encodings.adopt_stored_encoding(transposed, stored)
    with set_variable(_encoding_context, context):
        original(store, variables, attributes, check_encoding_set, *args, **options)


def describe_zarr_write(group: StoredGroup, variables: Variables) -> LabelCheck:
    store, dim = group.store, group.store._append_dim
    written = variables if dim is None else appending.omit_ignored_variables(store, variables)
    omitted = {k: v for k, v in variables.items() if k not in written and v.dims == (k,)}
    omitted.update(_region_indexes.get() or {})
    _region_indexes.set(None)
    paths = list_replaced_paths(group, {k: v for k, v in written.items() if dim not in v.dims})
    region = store._write_region or {}
    return LabelCheck(group, written, paths, replaces_units(store), region, dim, omitted)


@install_hook("store", xr.backends.ZarrStore)
def store_zarr_variables(
    original: Original,
    store: Any,
    variables: Any,
    attributes: Any,
    check_encoding_set: Collection[Any] = frozenset(),
    *args: Any,
    **options: Any,
) -> None:
    group, context = StoredGroup(store), None
    stored_variables = {} if store._mode == "w" else group.variables
    if is_checked():
        if store._mode != "w":
            check = describe_zarr_write(group, variables)
            check.check_labels()
            if (writer := zarr_output.current_writer.get()) is not None:
                writer.label_checks.append(check)
        if store._append_dim is not None:
            appending.prepare_append(store, variables)
            variables = appending.omit_ignored_variables(store, variables)
        requested = list_requested_encodings(variables, attributes, check_encoding_set)
        context = EncodingContext(stored_variables, requested)
    variables = remove_inexact_computations(variables)
    for name, variable in variables.items():
        if name in stored_variables and COMPUTATION_ATTRIBUTE in variable.attrs:
            stored = stored_variables[name]
            if not is_encoding_exact(
                variable, stored.encoding | stored.attrs | {"dtype": stored.dtype}
            ):
                variables[name] = variable.copy(deep=False)
                del variables[name].attrs[COMPUTATION_ATTRIBUTE]
    with set_variable(_encoding_context, context):
        original(store, variables, attributes, check_encoding_set, *args, **options)


def replaces_units(store: Any) -> bool:
    """Whether a write replaces whole Zarr arrays. `mode="r+"` promises to change no metadata."""
    return store._append_dim is None and store._write_region is None and store._mode != "r+"


def update_stored_attributes(store: Any, variables: Any, existing: Mapping[Any, Any]) -> None:
    """After `variables` were written to the Zarr `store`, which had the arrays `existing`."""
    if (context := _encoding_context.get()) is None or not replaces_units(store):
        return
    group = store.zarr_group
    for name in existing.keys() & variables.keys() & context.stored.keys():
        stored, new = context.stored[name].attrs, variables[name]
        changes = merge_references(stored, new)
        units = str(new.attrs.get("units", ""))
        # Times are written in the stored units and calendar.
        if (
            units
            and " since " not in units
            and not (stored.get("units") and has_same_units(stored, new.attrs))
        ):
            changes["units"] = units
        for key, value in changes.items():
            path, zarr_format = existing[name].path, group.metadata.zarr_format
            zarr_output.set_attribute(group.store, path, zarr_format, key, value)
