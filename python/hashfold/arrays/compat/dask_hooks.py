"""Lets functions of `dask.array` take lazy arrays. Libraries call them for any chunked array."""

import functools
from collections.abc import Callable
from types import ModuleType
from typing import Any

import numpy as np

from hashfold.arrays.array import IMPLEMENTATIONS, LazyArray
from hashfold.arrays.compat.import_hooks import hook_on_import
from hashfold.arrays.compat.xarray_hooks import Original, install_hook
from hashfold.functions import blockwise


def redirect_call(
    function: Callable[..., Any], original: Original, /, *args: Any, **options: Any
) -> Any:
    arrays = [getattr(getattr(item, "variable", None), "_data", item) for item in args]
    if any(isinstance(item, LazyArray) for item in arrays):
        return function(*arrays, **options)
    return original(*args, **options)


def hook_module(module: ModuleType) -> None:
    for name, function in vars(np.fft).items():
        if callable(function) and function in IMPLEMENTATIONS and hasattr(module.fft, name):
            install_hook(name, module.fft)(functools.partial(redirect_call, function))
    for name in ("qr", "svd"):
        install_hook(name, module.linalg)(
            functools.partial(redirect_call, getattr(np.linalg, name))
        )
    for name, owner in [("map_blocks", module.core), ("map_overlap", module.overlap)]:
        install_hook(name, owner)(functools.partial(redirect_call, getattr(blockwise, name)))
        setattr(module, name, getattr(owner, name))


hook_on_import("dask.array", hook_module)
