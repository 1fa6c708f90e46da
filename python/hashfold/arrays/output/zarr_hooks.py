"""Passes the arrays of xarray's Zarr writer to a `ZarrWriter`."""

from collections.abc import Collection, Mapping
from typing import Any

import xarray as xr
from numcodecs.abc import Codec
from xarray.backends.common import ArrayWriter
from xarray.coding.strings import is_unicode_dtype

from hashfold.arrays.compat.xarray_hooks import Original, install_hook, is_lazy
from hashfold.arrays.output import zarr_output
from hashfold.arrays.output.lost_chunks import check_lost_chunks, touches_listed_chunk
from hashfold.arrays.output.staged_store import format_encoding
from hashfold.arrays.output.value_hooks import update_stored_attributes
from hashfold.arrays.planning.results import (
    COMPUTATION_ATTRIBUTE,
)
from hashfold.errors import InvalidInputError

# Zarr deletes a chunk that holds only the fill value, which a manifest would then report as lost.
# Other programs store empty strings, but not this noncharacter.
STRING_FILL_VALUE = "\uffff"


def remove_format_2_codecs(variable: xr.Variable) -> None:
    """A variable keeps them from the store that it was read from, and format 3 refuses them."""
    variable.encoding = {
        key: value
        for key, value in variable.encoding.items()
        if not (isinstance(value, tuple) and any(isinstance(item, Codec) for item in value))
    }


def choose_encodings(writer: zarr_output.ZarrWriter, store: Any, variables: Any) -> None:
    zarr_format = store.zarr_group.metadata.zarr_format
    defaults = writer.choose_encoding(zarr_format)
    existing_names = () if store._mode == "w" else store.array_keys()
    for name, variable in variables.items():
        has_compressors = variable.encoding.keys() & {"compressor", "compressors"}
        if name not in existing_names and is_lazy(variable) and not has_compressors:
            variable.encoding = defaults | variable.encoding
        # In format 2, xarray would take the fill value for `_FillValue`.
        is_text = zarr_format == 3 and (is_unicode_dtype(variable.dtype) or variable.dtype == "T")
        fill_value = variable.encoding.get("fill_value")
        if is_text and name not in existing_names and fill_value in (None, "", STRING_FILL_VALUE):
            fill_value = STRING_FILL_VALUE if writer.records_regions else ""
            variable.encoding = variable.encoding | {"fill_value": fill_value}


def keep_manifests_valid(store: Any, variables: Any, existing: Mapping[str, Any]) -> None:
    """A chunk that a manifest lists counts as lost if Zarr omits it."""
    for name in existing.keys() & variables.keys():
        array, variable = existing[name], variables[name]
        if store._mode == "a-" and store._append_dim not in (None, *variable.dims):
            continue
        check_lost_chunks(store, array, variable)
        writes_empty = variable.encoding.get("write_empty_chunks", store._write_empty)
        if writes_empty or not touches_listed_chunk(store, array, variable):
            continue
        if writes_empty is None:
            store._write_empty = True
        else:
            zarr_output.remove_manifests(array)


@install_hook("set_variables", xr.backends.ZarrStore)
def write_zarr_variables(
    original: Original,
    store: Any,
    variables: Any,
    check_encoding_set: Collection[Any],
    *args: Any,
    **options: Any,
) -> None:
    """xarray keeps the attributes of an existing array, whose computation this write outdates."""
    group, writer = store.zarr_group, zarr_output.current_writer.get()
    existing = dict(store.arrays()) if store._mode not in ("w", "w-") else {}
    labeled_names = [
        name
        for name, variable in variables.items()
        if name in existing and COMPUTATION_ATTRIBUTE in {*existing[name].attrs, *variable.attrs}
    ]
    keep_manifests_valid(store, variables, existing)
    if writer is not None:
        if invalid_names := [name for name in variables if {*str(name)} & {"/", "\\"}]:
            raise InvalidInputError(
                f"Zarr takes a slash or a backslash for the end of a group's name, so readers "
                f"would not find the variables {invalid_names}; rename them"
            )
        writer.writes_region = store._write_region is not None
        writer.store.encodings |= {
            existing[name].path: format_encoding(existing[name])
            for name in variables
            if name in existing
        }
        if store._append_dim is None:
            writer.store.overwritten_paths.update(
                existing[name].path for name in variables if name in existing
            )
            # A new variable must have the lengths of the others.
            if not variables.keys() <= existing.keys():
                writer.store.fixed_arrays.update({item.path: item for item in existing.values()})
        if group.metadata.zarr_format == 3:
            for name in variables.keys() - set(check_encoding_set):
                remove_format_2_codecs(variables[name])
        choose_encodings(writer, store, variables)
    lazy_variables = {name: item for name, item in variables.items() if is_lazy(item)}
    original(
        store,
        {name: item for name, item in variables.items() if not is_lazy(item)},
        check_encoding_set,
        *args,
        **options,
    )
    if lazy_variables:
        # No two writers share a chunk of these, whatever their blocks.
        checks = store._safe_chunks, store._align_chunks
        store._safe_chunks = store._align_chunks = False
        original(store, lazy_variables, check_encoding_set, *args, **options)
        store._safe_chunks, store._align_chunks = checks
    for name in labeled_names:
        variable = variables[name]
        is_whole = existing[name].shape == variable.shape and store._append_dim not in variable.dims
        hash = variable.attrs.get(COMPUTATION_ATTRIBUTE, "") if is_whole else ""
        change = (existing[name].path, group.metadata.zarr_format, hash)
        if writer is not None and writer.writes_region:
            # An append may change the metadata while the chunks are written.
            writer.attribute_changes.append(change)
        else:
            zarr_output.set_computation(group.store, *change)
    update_stored_attributes(store, variables, existing)


@install_hook("add", ArrayWriter)
def add_array_write(
    original: Original, writer: Any, source: Any, target: Any, region: Any = None
) -> None:
    zarr_writer = zarr_output.current_writer.get()
    if zarr_writer is None or not zarr_writer.add_write(source, target, region):
        original(writer, source, target, region)
