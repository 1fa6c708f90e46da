"""Hooks optional packages, which are slow to import, whenever they are loaded."""

import sys
from collections.abc import Callable
from dataclasses import dataclass
from importlib.machinery import ModuleSpec, PathFinder
from types import ModuleType
from typing import Any

from hashfold.arrays.compat.xarray_hooks import Original, install_hook


@dataclass(frozen=True)
class HookingFinder:
    module_name: str
    hook_module: Callable[[ModuleType], None]

    def _execute_module(self, original: Original, module: ModuleType) -> None:
        original(module)
        self.hook_module(module)

    def find_spec(self, name: str, path: Any, _target: Any = None) -> ModuleSpec | None:
        spec = PathFinder.find_spec(name, path) if name == self.module_name else None
        if spec is not None:
            install_hook("exec_module", spec.loader)(self._execute_module)
        return spec


def hook_on_import(module_name: str, hook_module: Callable[[ModuleType], None]) -> None:
    if module_name in sys.modules:
        hook_module(sys.modules[module_name])
    else:
        sys.meta_path.insert(0, HookingFinder(module_name, hook_module))
