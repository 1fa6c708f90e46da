"""Gives the type `intc` to the results of SciPy and pandas that are `int32` on the client.

Their compiled code returns the runtime's index type instead, which `indexes.py` would widen. These
functions run in the sandbox. Any edit changes users' hashes.
"""

import sys
from typing import Any

import numpy as np
import pandas as pd

from hashfold.functions.indexes import has_index_type, view_as_int32
from hashfold.functions.narrowing import copy_numpy
from hashfold.functions.wrapping import wrap_attribute

# By module, the functions whose integer arrays all have 32 bits.
SCIPY_FUNCTIONS = {
    "scipy.cluster.hierarchy": "leaders leaves_list",
    "scipy.cluster.vq": "kmeans2 vq",
    "scipy.linalg": "lu qr qr_multiply",
    "scipy.ndimage": "distance_transform_bf distance_transform_cdt distance_transform_edt label",
    "scipy.sparse": "find",
    "scipy.sparse.csgraph": """bellman_ford breadth_first_order connected_components
    depth_first_order dijkstra floyd_warshall johnson maximum_bipartite_matching
    min_weight_full_bipartite_matching reverse_cuthill_mckee shortest_path yen""",
}


def wrap_int32_function(original: Any) -> Any:
    return lambda *arguments, **options: view_as_int32(original(*arguments, **options))


def wrap_flow(original: Any) -> Any:
    def compute_flow(*arguments: Any, **options: Any) -> Any:
        result = original(*arguments, **options)
        result.flow.data = view_as_int32(result.flow.data)
        return result

    return compute_flow


def wrap_module_functions(module_name: str) -> None:
    for name in SCIPY_FUNCTIONS.get(module_name, "").split():
        wrap_attribute(sys.modules[module_name], name, wrap_int32_function)


def wrap_module_loader(original: Any) -> Any:
    """`scipy.cluster` is imported on demand."""

    def load_module(spec: Any) -> Any:
        module = original(spec)
        wrap_module_functions(spec.name)
        return module

    return load_module


def wrap_reconstruction(original: Any) -> Any:
    """pandas restores the dtype of unique values by a cast, which leaves `intp` unchanged."""

    def reconstruct_values(values: Any, dtype: Any, *arguments: Any, **options: Any) -> Any:
        result = original(values, dtype, *arguments, **options)
        return view_as_int32(result) if dtype.type is np.intc else result

    return reconstruct_values


def wrap_level_codes(original: Any) -> Any:
    def get_codes(index: Any) -> Any:
        codes = original(index)
        return type(codes)(map(view_as_int32, codes)) if any(map(has_index_type, codes)) else codes

    return get_codes


def install_int32_results() -> None:
    for module_name in SCIPY_FUNCTIONS.keys() & sys.modules.keys():
        wrap_module_functions(module_name)
    wrap_attribute(sys.modules["_frozen_importlib"], "_load_unlocked", wrap_module_loader)
    wrap_attribute(sys.modules["scipy.sparse.csgraph"], "maximum_flow", wrap_flow)
    wrap_attribute(sys.modules["scipy.sparse._base"]._spbase, "nonzero", wrap_int32_function)
    wrap_attribute(sys.modules["scipy.sparse._csc"]._csc_base, "nonzero", wrap_int32_function)
    # This module counts the entries of rows by the differences of `indptr`.
    compressed = vars(sys.modules["scipy.sparse._compressed"])
    compressed["np"] = copy_numpy(diff=wrap_int32_function(np.diff))
    wrap_attribute(sys.modules["pandas.core.algorithms"], "_reconstruct_data", wrap_reconstruction)
    pd.Categorical.codes = property(wrap_int32_function(pd.Categorical.codes.fget))
    pd.MultiIndex.codes = property(wrap_level_codes(pd.MultiIndex.codes.fget))
    pd.Int32Dtype.type = np.intc
    for dtype in sys.modules["pandas.core.arrays.integer"].NUMPY_INT_TO_DTYPE.values():
        # This discards the cached `numpy_dtype`.
        dtype._cache = {}
