"""Converts `int64` to `intp` for the Cython functions that assume the two to be one type.

Cython converts no buffer, so an omission here raises an error and gives no wrong value. These
functions run in the sandbox. Any edit changes users' hashes.
"""

import sys
from types import ModuleType
from typing import Any

import numpy as np

from hashfold.functions.wrapping import wrap_attribute

# By module of `pandas._libs` and by function, the parameters that are read as `intp`.
PANDAS_PARAMETERS = {
    "algos": {"groupsort_indexer": ["index"]},
    "internals": {
        "get_concat_blkno_indexers": ["blknos_list"],
        "update_blklocs_and_blknos": ["blklocs", "blknos"],
    },
    "join": {
        "ffill_indexer": ["indexer"],
        "full_outer_join": ["left", "right"],
        "inner_join": ["left", "right"],
        "left_outer_join": ["left", "right"],
    },
    "lib": {
        "count_level_2d": ["labels"],
        "generate_slices": ["labels"],
        "get_level_sorter": ["starts"],
        "get_reverse_indexer": ["indexer"],
        "indices_fast": ["index"],
        "maybe_indices_to_slice": ["indices"],
    },
}
# The same for SciPy's functions that take the indexes that another has returned.
SCIPY_PARAMETERS = {
    "scipy.signal._peak_finding": {"_peak_widths": ["left_bases", "right_bases"]},
    "scipy.sparse.csgraph": {"construct_dist_matrix": ["predecessors"]},
}


def narrow_indexes(value: Any) -> Any:
    """The cast checks the range."""
    if isinstance(value, list):
        return list(map(narrow_indexes, value))
    is_wide = isinstance(value, np.ndarray) and value.dtype == np.int64
    return value.astype(np.intp) if is_wide else value


class NarrowingFunction:
    def __init__(self, function: Any, parameter_names: list[str]) -> None:
        self._function, self._names = function, parameter_names

    def __getattr__(self, name: str) -> Any:
        return getattr(self._function, name)

    def __call__(self, *arguments: Any, **options: Any) -> Any:
        pairs = zip(self._function.__code__.co_varnames[: len(arguments)], arguments, strict=True)
        values = [narrow_indexes(value) if name in self._names else value for name, value in pairs]
        options |= {name: narrow_indexes(options[name]) for name in self._names if name in options}
        return self._function(*values, **options)


def view_as_long(value: Any) -> Any:
    is_int = isinstance(value, np.ndarray) and value.dtype.type is np.intc
    return value.view(np.intp) if is_int else value


def wrap_distance_transform(original: Any) -> Any:
    """SciPy requires that an `int32` output array has the C type `long`."""
    return lambda *arguments, **options: original(
        *map(view_as_long, arguments), **{name: view_as_long(options[name]) for name in options}
    )


def copy_numpy(**replacements: Any) -> ModuleType:
    module = ModuleType(np.__name__)
    vars(module).update(vars(np), **replacements)
    return module


def wrap_module_loader(original: Any) -> Any:
    """scikit-learn is imported on demand. Its `int32` becomes a type that no function widens."""
    own_numpy = copy_numpy(int32=np.intc)

    def load_module(spec: Any) -> Any:
        module = original(spec)
        members = vars(module) if spec.name.startswith("sklearn.") else {}
        if spec.name == "sklearn.utils._random":
            # Its sampler allocates `dtype=int` for a `long` buffer.
            members["np"] = copy_numpy(empty=lambda shape, dtype: np.empty(shape, np.intp))
        elif members.get("np") is np:
            members["np"] = own_numpy
        if members.get("int32") is np.intp:
            members["int32"] = np.intc
        return module

    return load_module


def install_narrowing() -> None:
    names = vars(sys.modules["pandas._libs.groupby"])
    reductions = {name: ["labels"] for name in names if name.startswith("group_")}
    pandas_modules = PANDAS_PARAMETERS | {"groupby": reductions}
    modules = {f"pandas._libs.{name}": item for name, item in pandas_modules.items()}
    for module_name, functions in (modules | SCIPY_PARAMETERS).items():
        members = vars(sys.modules[module_name])
        for name, parameter_names in functions.items():
            members[name] = NarrowingFunction(members[name], parameter_names)
    for method in ("bf", "cdt", "edt"):
        name = f"distance_transform_{method}"
        wrap_attribute(sys.modules["scipy.ndimage"], name, wrap_distance_transform)
    wrap_attribute(sys.modules["_frozen_importlib"], "_load_unlocked", wrap_module_loader)
