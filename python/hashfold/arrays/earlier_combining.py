"""The rules by which earlier releases combined files, for scripts that pin their kernels."""

from collections.abc import Iterator, Sequence
from typing import Any

import numpy as np
import xarray as xr

# Each with the value that its absence means, if any.
COMPARED_ATTRIBUTES = {
    "units": None,
    "scale_factor": 1,
    "add_offset": 0,
    "_FillValue": None,
    "missing_value": None,
}


def combine_unchecked(datasets: Sequence[xr.Dataset], concat_dim: Any) -> Any:
    """The first release took each variable without the combined dimension from the first file."""
    options: dict[str, Any] = {
        "coords": "minimal",
        "compat": "override",
        "join": "exact",
        "combine_attrs": "override",
    }
    if concat_dim is not None:
        data_vars: Any = "minimal" if concat_dim in datasets[0].dims else "all"
        return xr.concat(datasets, concat_dim, data_vars=data_vars, **options)
    if len(datasets) == 1:
        return datasets[0]
    return xr.combine_by_coords(datasets, data_vars="minimal", **options)


def list_compared_values(variable: xr.Variable) -> Iterator[tuple[str, Any]]:
    for key, default in COMPARED_ATTRIBUTES.items():
        value = variable.attrs.get(key, default)
        if value is not None and not (isinstance(value, str) and not value):
            yield key, value


def is_time(labels: Any, dim: Any) -> bool:
    """Files could share all other labels along `concat_dim`."""
    return "time" in str(dim).lower() or labels.dtype.kind == "M" or hasattr(labels, "calendar")


def adopt_rounded_coordinates(dataset: xr.Dataset, first: xr.Dataset) -> xr.Dataset:
    """Replaces the coordinates that are within a hundredth of a grid step of those of `first`."""
    for dim in dataset.indexes.keys() & first.indexes.keys():
        values, expected = dataset[dim].to_numpy(), first[dim].to_numpy()
        if values.dtype.kind == expected.dtype.kind == "f" and values.shape == expected.shape:
            steps = np.abs(np.diff(expected))
            tolerance = steps.min() / 100 if steps.size else np.spacing(np.abs(values))
            if (np.abs(values - expected) <= tolerance).all():
                dataset = dataset.assign_coords({dim: first.variables[dim]})
    return dataset
