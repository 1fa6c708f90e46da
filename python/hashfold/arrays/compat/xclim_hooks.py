"""Makes xclim count run lengths in one pass, which it does only for an axis of one block.

xclim is optional and slow to import, so the hook is installed whenever its module is loaded.
"""

from types import ModuleType
from typing import Any

from hashfold.arrays.compat.import_hooks import hook_on_import
from hashfold.arrays.compat.xarray_hooks import Original, install_hook, is_lazy

MODULE_NAME = "xclim.compute.run_length"


def is_chunked(original: Original, array: Any, dim: Any) -> bool:
    return not is_lazy(array) and original(array, dim)


def hook_module(module: ModuleType) -> None:
    if hasattr(module, "_is_chunked"):
        install_hook("_is_chunked", module)(is_chunked)


hook_on_import(MODULE_NAME, hook_module)
