"""Checks the values and labels that xarray's writers are about to store."""

from collections.abc import Mapping
from contextvars import ContextVar
from typing import Any

import numpy as np
import xarray as xr
from xarray.coding.variables import NonStringCoder

from hashfold.arrays.output import appending, encodings, relabeling, zarr_output
from hashfold.arrays.output.computing import compute_on_cluster
from hashfold.arrays.results import (
    COMPUTATION_ATTRIBUTE,
)
from hashfold.arrays.xarray_hooks import Original, install_hook, is_lazy
from hashfold.errors import StepFailedError

# The keys of an encoding that round values.
ROUNDING_KEYS = {"add_offset", "least_significant_digit", "scale_factor", "significant_digits"}

# Set while a hook runs xarray's writer, which may call another hooked one.
is_staged: ContextVar[bool] = ContextVar("is_staged", default=False)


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


def is_true_on_cluster(condition: xr.Variable) -> bool:
    """Downloads no result: a step fails if it converts a missing value to an integer."""
    checked = condition.astype(np.float64).where(condition).astype(np.int8)
    try:
        compute_on_cluster(xr.Dataset({"range_check": checked}))
    except StepFailedError:
        return False
    return True


def find_unsafe_values(variable: xr.Variable, dtype: np.dtype[Any]) -> xr.Variable | None:
    """Examples of the values of the lazy `variable` that a cast to `dtype` may silently change."""
    if dtype.kind == "b":
        is_complete = variable.notnull().all()
        # The download tells a missing value from another failure of the job.
        if variable.dtype.kind != "f" or is_true_on_cluster(is_complete) or is_complete.compute():
            return None
        return xr.Variable("missing", [np.nan], variable.attrs, variable.encoding)
    # A step fails on a missing integer, but wraps one that is out of range.
    limits = np.iinfo(dtype)
    low, high = (item.astype(np.float64).round() for item in (variable.min(), variable.max()))
    if is_true_on_cluster((low >= float(limits.min)) & (high <= float(limits.max))):
        return None
    return encodings.compute_extremes(variable)


@install_hook("encode", NonStringCoder)
def cast_variable(original: Original, coder: Any, variable: xr.Variable, name: Any = None) -> Any:
    """xarray encodes all variables of a group before it writes any."""
    cast = original(coder, variable, name)
    if (
        (is_staged.get() or zarr_output.current_writer.get() is not None)
        and variable.size > 0
        and variable.dtype.kind in "iuf"
        and cast.dtype.kind in "biu"
        and not np.can_cast(variable.dtype, cast.dtype)
    ):
        if is_lazy(variable):
            if (examples := find_unsafe_values(variable, cast.dtype)) is not None:
                encodings.check_integer_cast(examples, original(coder, examples, name))
        elif variable.chunks is None:
            encodings.check_integer_cast(variable, cast)
    return cast


@install_hook("store", xr.backends.common.AbstractWritableDataStore)
def store_netcdf_variables(
    original: Original, store: Any, variables: Any, *args: Any, **options: Any
) -> None:
    """xarray keeps the attributes of an existing variable, whose computation this outdates."""
    variables = remove_inexact_computations(variables)
    existing = getattr(getattr(store, "ds", None), "variables", {})
    if existing and is_staged.get():
        stored_variables = relabeling.open_variables(
            existing, lambda name: store.open_store_variable(name, existing[name])
        )
        relabeling.check_shared_coordinates(stored_variables, variables)
        variables |= relabeling.select_unchanged_times(stored_variables, variables)
    for name, variable in variables.items():
        if name not in existing:
            continue
        stored = store.open_store_variable(name, existing[name])
        if COMPUTATION_ATTRIBUTE in stored.attrs | variable.attrs:
            variables[name] = variable.copy(deep=False)
            if not is_encoding_exact(variable, stored.attrs | {"dtype": stored.dtype}):
                variables[name].attrs.pop(COMPUTATION_ATTRIBUTE, None)
            variables[name].attrs.setdefault(COMPUTATION_ATTRIBUTE, "")
        if is_staged.get():
            variables[name] = encodings.adopt_stored_encoding(variables[name], stored)
    original(store, variables, *args, **options)


@install_hook("store", xr.backends.ZarrStore)
def store_zarr_variables(
    original: Original, store: Any, variables: Any, attributes: Any, *args: Any, **options: Any
) -> None:
    if zarr_output.current_writer.get() is not None and store._mode != "w":
        appending.check_undecoded_times(store, variables)
        if store._append_dim is not None:
            appending.prepare_append(store, variables, attributes)
            variables = appending.omit_ignored_variables(store, variables)
        elif store._write_region is None:
            relabeling.check_shared_coordinates(
                relabeling.open_variables(store.array_keys(), store.open_store_variable),
                variables,
                lambda name: store.members[name].nchunks_initialized > 0,
            )
    variables = remove_inexact_computations(variables)
    existing_names = () if store._mode == "w" else store.array_keys()
    for name, variable in variables.items():
        if name in existing_names and COMPUTATION_ATTRIBUTE in variable.attrs:
            stored = store.open_store_variable(name)
            if not is_encoding_exact(
                variable, stored.encoding | stored.attrs | {"dtype": stored.dtype}
            ):
                variables[name] = variable.copy(deep=False)
                del variables[name].attrs[COMPUTATION_ATTRIBUTE]
    original(store, variables, attributes, *args, **options)


def update_stored_units(store: Any, variables: Any, existing: Mapping[Any, Any]) -> None:
    """After `variables` were written to the Zarr `store`, which had the arrays `existing`."""
    group, writer = store.zarr_group, zarr_output.current_writer.get()
    replaces_arrays = existing and store._append_dim is None and store._write_region is None
    # `mode="r+"` promises to change no metadata.
    if writer is not None and replaces_arrays and store._mode != "r+":
        stored = relabeling.open_variables(existing, store.open_store_variable)
        for name, units in relabeling.find_changed_units(stored, variables).items():
            zarr_output.set_attribute(
                group.store, existing[name].path, group.metadata.zarr_format, "units", units
            )
