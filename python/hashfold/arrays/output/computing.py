"""Computes the lazy variables of an object that is written, and labels the results."""

from collections.abc import Callable
from typing import Any

import numpy as np
import xarray as xr

from hashfold.arrays.array import LazyArray
from hashfold.arrays.compat.xarray_hooks import is_lazy, list_variables
from hashfold.arrays.manager import describe_object
from hashfold.arrays.planning.planner import Plan
from hashfold.arrays.planning.results import (
    COMPUTATION_ATTRIBUTE,
    find_computation,
    find_variable_computation,
)
from hashfold.client import get_default_client


def list_all_variables(item: Any) -> list[xr.Variable]:
    items = (
        [node.to_dataset() for node in item.subtree] if isinstance(item, xr.DataTree) else [item]
    )
    return [variable for member in items for variable in list_variables(member)]


def has_results(item: Any) -> bool:
    variables = list_all_variables(item)
    return any(is_lazy(variable) or find_computation(variable._data) for variable in variables)


def label_variables(item: Any, computed: Any, computations: list[str | None]) -> Any:
    """A copy of `computed`, with the computation hashes and the blocks of `item` as its chunks."""
    computed = computed.copy(deep=False)
    triples = zip(list_variables(item), list_variables(computed), computations, strict=True)
    for variable, result, hash in triples:
        if hash is not None:
            result.attrs = result.attrs | {COMPUTATION_ATTRIBUTE: hash}
        if isinstance(variable._data, LazyArray) and variable.ndim > 0 and variable.size > 0:
            # Zarr's chunks. The NetCDF backends ignore this key.
            chunk_shape = tuple(max(lengths) for lengths in variable._data.chunks)
            result.encoding = {"chunks": chunk_shape} | result.encoding
    return computed


def label_chunks(item: Any) -> Any:
    """For a template. A lazy variable has no values there, so it names no computation."""
    template = label_variables(item, item, [None] * len(list_variables(item)))
    for variable in filter(is_lazy, list_variables(template)):
        variable.attrs = {x: y for x, y in variable.attrs.items() if x != COMPUTATION_ATTRIBUTE}
    return template


def is_dask_variable(variable: xr.Variable) -> bool:
    return variable.chunks is not None and not is_lazy(variable)


def compute_lazy_variables(item: Any) -> Any:
    """xarray computes only one kind of chunked array, and Dask's need not fit in memory."""
    if not any(map(is_dask_variable, list_variables(item))):
        return item.compute()
    hidden = item.copy(deep=False)
    for variable in filter(is_dask_variable, list_variables(hidden)):
        variable._data = np.broadcast_to(np.zeros((), variable.dtype), variable.shape)
    computed = hidden.compute(descriptions=describe_object(item)[1])
    for variable, result in zip(list_variables(item), list_variables(computed), strict=True):
        if is_dask_variable(variable):
            result._data = variable._data
    return computed


def compute_into_memory(item: Any) -> Any:
    computed = compute_lazy_variables(item) if is_lazy(item) else item
    computations = [
        find_variable_computation(computed, variable) for variable in list_variables(computed)
    ]
    return label_variables(item, computed, computations)


def compute_on_cluster(item: Any) -> Any:
    """Runs the job of `item.compute()`, and returns a copy whose variables read its tiles."""
    arrays, descriptions = describe_object(item)
    client = get_default_client()
    plan = Plan([array.expression for array in arrays], client, descriptions)
    _, hashes = plan.compute_tiles(client)
    indexes: dict[int, list[int]] = {}
    for index, array in enumerate(arrays):
        indexes.setdefault(id(array), []).append(index)
    computed, computations = item.copy(deep=False), []
    for variable, result in zip(list_variables(item), list_variables(computed), strict=True):
        if isinstance(variable._data, LazyArray):
            index = indexes[id(variable._data)].pop(0)
            result._data = LazyArray(plan.roots[index])
            computations.append(hashes.get(index))
        else:
            computations.append(find_variable_computation(item, variable))
    return label_variables(item, computed, computations)


def compute_object(item: Any, compute: Callable[[Any], Any]) -> Any:
    """A tree takes one job for each node."""
    if not isinstance(item, xr.DataTree):
        return compute(item)
    tree: Any = item.root.copy(deep=False)[item.path]
    for node, original in zip(tree.subtree, item.subtree, strict=True):
        computed = compute(original.to_dataset())
        node.dataset = computed.drop_vars(
            computed.variables.keys()
            - original._node_coord_variables.keys()
            - original.data_vars.keys()
        )
    return tree
