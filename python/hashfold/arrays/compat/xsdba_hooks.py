"""Makes xsdba check the blocks of lazy arrays, which it does only for Dask's.

Otherwise it would adjust each block of a time axis by itself.
"""

from types import ModuleType
from typing import Any

from hashfold.arrays.array import LazyArray
from hashfold.arrays.compat.import_hooks import hook_on_import
from hashfold.arrays.compat.xarray_hooks import Original, install_hook, list_variables


def is_chunked(original: Original, *items: Any) -> bool:
    variables = (variable for item in items for variable in list_variables(item))
    return any(isinstance(getattr(x, "_data", x), LazyArray) for x in variables) or original(*items)


def hook_module(module: ModuleType) -> None:
    install_hook("uses_dask", module)(is_chunked)


hook_on_import("xsdba.base", hook_module)
