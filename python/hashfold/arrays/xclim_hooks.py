"""Makes xclim count run lengths in one pass, which it does only for an axis of one block.

xclim is optional and slow to import, so the hook is installed whenever its module is loaded.
"""

import sys
from importlib.machinery import ModuleSpec, PathFinder
from types import ModuleType
from typing import Any

from hashfold.arrays.xarray_hooks import Original, install_hook, is_lazy

MODULE_NAME = "xclim.compute.run_length"


def is_chunked(original: Original, array: Any, dim: Any) -> bool:
    return not is_lazy(array) and original(array, dim)


def hook_module(module: ModuleType) -> None:
    if hasattr(module, "_is_chunked"):
        install_hook("_is_chunked", module)(is_chunked)


def execute_module(original: Original, module: ModuleType) -> None:
    original(module)
    hook_module(module)


class HookingFinder:
    def find_spec(self, name: str, path: Any, _target: Any = None) -> ModuleSpec | None:
        spec = PathFinder.find_spec(name, path) if name == MODULE_NAME else None
        if spec is not None:
            install_hook("exec_module", spec.loader)(execute_module)
        return spec


if MODULE_NAME in sys.modules:
    hook_module(sys.modules[MODULE_NAME])
else:
    sys.meta_path.insert(0, HookingFinder())
