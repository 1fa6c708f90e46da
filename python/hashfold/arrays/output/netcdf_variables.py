"""Identifies the stored values of NetCDF variables, since a file's time covers all of them."""

import contextlib
import hashlib
import math
import os
from collections.abc import Iterable
from pathlib import Path
from typing import Any

import numpy as np
import xarray as xr
from xarray.backends.api import DATAARRAY_VARIABLE

from hashfold.arrays.expressions.storage import StoredArray, StoredFile
from hashfold.arrays.input.netcdf import open_netcdf
from hashfold.graph import format_file_version

# From the readers, for an absent variable or for a type such as text, which has no stored array.
FORMAT_ERRORS = (AttributeError, LookupError, RuntimeError, TypeError, ValueError)


def map_variable_paths(item: Any, group: str | None) -> dict[str, xr.Variable]:
    """The variables of `item`, by the paths at which `to_netcdf` stores them in `group`."""
    if isinstance(item, xr.DataTree):
        datasets = {node.path: node.to_dataset(inherit=False) for node in item.subtree}
    elif isinstance(item, xr.DataArray):
        is_renamed = item.name is None or item.name in (*item.coords, *item.dims)
        datasets = {"": item.to_dataset(name=DATAARRAY_VARIABLE if is_renamed else item.name)}
    else:
        datasets = {"": item}
    return {
        "/".join(filter(None, f"{group or ''}/{path}/{name}".split("/"))): variable
        for path, dataset in datasets.items()
        for name, variable in dataset.variables.items()
    }


def hash_chunks(descriptor: int, array: StoredArray) -> str:
    """Reads only the allocated chunks, of which a NetCDF-4 template has none."""
    digest, shape, steps = hashlib.sha256(), array.shape, array.chunk_shape
    for coordinates in np.ndindex(*(-(-n // step) for n, step in zip(shape, steps, strict=True))):
        if chunk := array.find_chunk(coordinates):
            axes = zip(coordinates, shape, steps, strict=True)
            element_count = math.prod(min(step, n - index * step) for index, n, step in axes)
            # The full size of a last uncompressed chunk may extend into another variable.
            raw_size = min(chunk.size, element_count * array.encoding.dtype.itemsize)
            size = chunk.size if array.encoding.codecs else raw_size
            digest.update(os.pread(descriptor, size, chunk.offset))
    return digest.hexdigest()


def hash_variables(path: Path, variable_paths: Iterable[str]) -> dict[str, str]:
    """Omits the variables that `path` lacks, or stores in an unsupported format.

    Raises `OSError` if it cannot be read, as while another program has it open for writing.
    """
    groups: dict[str, list[str]] = {}
    for variable_path in variable_paths if path.is_file() else ():
        groups.setdefault(variable_path.rpartition("/")[0], []).append(variable_path)
    hashes = {}
    for group, members in groups.items():
        with contextlib.suppress(*FORMAT_ERRORS), path.open("rb") as stream:
            status = os.fstat(stream.fileno())
            file = StoredFile(str(path), status.st_size, format_file_version(status))
            with open_netcdf(file, group) as container:
                for member in members:
                    with contextlib.suppress(*FORMAT_ERRORS):
                        if array := container.index_variable(member.rpartition("/")[2]):
                            hashes[member] = hash_chunks(stream.fileno(), array)
    return hashes
