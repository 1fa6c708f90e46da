"""Counts xhistogram's bins as groups. It would flatten the array, and index each element."""

import math
from types import ModuleType
from typing import Any

import numpy as np

from hashfold.arrays.array import LazyArray
from hashfold.arrays.compat.import_hooks import hook_on_import
from hashfold.arrays.compat.xarray_hooks import Original, install_hook
from hashfold.arrays.operations.groups import GroupedArray, combine_labels
from hashfold.arrays.operations.tables import find_histogram_bins


def count_bins(original: Original, *arrays: Any, **options: Any) -> Any:
    if not any(isinstance(array, LazyArray) for array in arrays):
        return original(*arrays, **options)
    edges, shape = options["bins"], arrays[0].shape
    axes = range(len(shape)) if options["axis"] is None else options["axis"]
    counts = [len(item) - 1 for item in edges]
    labels = combine_labels(list(map(find_histogram_bins, arrays, edges)), counts)
    values = arrays[-1] if options["weights"] else np.broadcast_to(True, shape)
    groups = GroupedArray(values, labels, math.prod(counts), axes)
    sums: Any = groups.compute_statistic(
        "sum", False, np.float64 if options["weights"] else np.int64
    )
    kept_shape = [1 if axis in axes else length for axis, length in enumerate(shape)]
    return np.moveaxis(sums, 0, -1).reshape(*kept_shape, *counts)


def hook_module(module: ModuleType) -> None:
    install_hook("_bincount", module)(count_bins)


hook_on_import("xhistogram.core", hook_module)
