"""The entry point through which xarray computes and rechunks lazy arrays."""

import math
from collections.abc import Callable, Hashable, Mapping, Sequence
from types import SimpleNamespace
from typing import Any

import numpy as np
import xarray as xr
from xarray.core.dataarray import _THIS_ARRAY
from xarray.namedarray.parallelcompat import ChunkManagerEntrypoint

from hashfold.arrays.array import LazyArray, convert_to_lazy, refuse_operation
from hashfold.arrays.expressions import blocks
from hashfold.arrays.expressions.rechunking import set_boundaries
from hashfold.arrays.operations import (  # noqa: F401 (they register NumPy functions)
    compositions,
    factorizations,
    products,
    scans,
    tables,
)
from hashfold.arrays.operations.complex_numbers import ComplexArray
from hashfold.arrays.planning.planner import Plan
from hashfold.arrays.planning.results import Description, describe_variables
from hashfold.client import Client, get_default_client
from hashfold.estimates import Estimate, estimate_graph
from hashfold.functions import blockwise
from hashfold.functions.gufuncs import apply_gufunc
from hashfold.graph import Graph

AUTOMATIC_BLOCK_BYTES = 128 << 20


def parse_chunks(length: int, request: Any, current: blocks.Index) -> blocks.Index:
    """`request` is a block length, all lengths, -1 for one block, or `None` or text to keep."""
    if request is None or isinstance(request, str) or length == 0:
        return current
    # xclim passes whole numbers as floats.
    if isinstance(request, float) and request.is_integer():
        request = int(request)
    if isinstance(request, int | np.integer) and (request > 0 or request == -1):
        return blocks.create_boundaries(length, length if request == -1 else int(request))
    if isinstance(request, tuple | list) and sum(request) == length and min(request, default=0) > 0:
        return np.cumsum([0, *request])
    raise ValueError(f"chunks={request!r} is invalid for an axis of length {length}")


def limit_blocks(boundaries: blocks.Boundaries, axes: list[int], limit: int) -> blocks.Boundaries:
    """Gives `axes`, in order, blocks of one length, until a block has at most `limit` elements."""
    result, shape = list(boundaries), blocks.get_block_shape(boundaries)
    for axis in axes:
        if (size := math.prod(shape)) > limit:
            length, max_length = int(result[axis][-1]), max(1, limit // (size // shape[axis]))
            shape[axis] = math.ceil(length / math.ceil(length / max_length))
            result[axis] = blocks.create_boundaries(length, shape[axis])
    return tuple(result)


def parse_block_bytes(text: str) -> int:
    if text == "auto":
        return AUTOMATIC_BLOCK_BYTES
    from dask.utils import parse_bytes

    return parse_bytes(text)


class ChunkManager(ChunkManagerEntrypoint[Any]):
    def __init__(self) -> None:
        self.array_cls = LazyArray

    @property
    def array_api(self) -> Any:
        """What `xarray.full_like`, `zeros_like` and `ones_like` call."""

        def create_filled(shape: Any, fill_value: Any, *, dtype: Any, chunks: Any) -> LazyArray:
            return self.from_array(np.broadcast_to(np.full((), fill_value, dtype), shape), chunks)

        return SimpleNamespace(full=create_filled)

    def chunks(self, data: LazyArray) -> tuple[tuple[int, ...], ...]:
        return data.chunks

    def normalize_chunks(self, chunks: Any, shape: Any = None, *_: Any, **__: Any) -> Any:
        return self.rechunk(convert_to_lazy(np.broadcast_to(0, shape)), chunks).chunks

    def from_array(self, data: Any, chunks: Any, **_: Any) -> LazyArray:
        return self.rechunk(convert_to_lazy(data), chunks)

    def rechunk(self, data: LazyArray, chunks: Any, **_: Any) -> LazyArray:
        """Sets the blocks that later steps work on."""
        if isinstance(data, ComplexArray):
            return data.map_parts(lambda part: self.rechunk(part, chunks))
        if not isinstance(chunks, Mapping):
            chunks = dict(
                enumerate(chunks if isinstance(chunks, tuple | list) else [chunks] * data.ndim)
            )
        boundaries = tuple(
            parse_chunks(data.shape[axis], chunks.get(axis), current)
            for axis, current in enumerate(data.expression.boundaries)
        )
        if automatic_axes := [
            axis for axis in range(data.ndim) if isinstance(chunks.get(axis), str)
        ]:
            max_bytes = min(parse_block_bytes(chunks[axis]) for axis in automatic_axes)
            boundaries = limit_blocks(boundaries, automatic_axes, max_bytes // data.itemsize)
        expression = set_boundaries(data.expression, boundaries)
        axes = [axis for axis in range(data.ndim) if not isinstance(chunks.get(axis), str | None)]
        # If the boundaries are unchanged, other arrays share the expression and its request.
        expression.requested_axes = tuple({*expression.requested_axes, *axes})
        return LazyArray(expression)

    def compute(
        self,
        *data: Any,
        client: Client | None = None,
        descriptions: Sequence[Description] = (),
        **job_options: Any,
    ) -> tuple[Any, ...]:
        """`job_options`, such as `budget` and `label`, are those of `Client.run_graph`."""
        if any(isinstance(item, ComplexArray) for item in data):
            lists = [item.parts if isinstance(item, ComplexArray) else [item] for item in data]
            parts = iter(
                self.compute(
                    *(part for item in lists for part in item), client=client, **job_options
                )
            )
            return tuple(
                item.join_parts(next(parts), next(parts))
                if isinstance(item, ComplexArray)
                else next(parts)
                for item in data
            )
        client = client or get_default_client()
        expressions = [item.expression for item in data if isinstance(item, LazyArray)]
        arrays = iter(Plan(expressions, client, descriptions).compute_arrays(client, **job_options))
        return tuple(next(arrays) if isinstance(item, LazyArray) else item for item in data)

    def persist(self, *data: Any, **_: Any) -> tuple[Any, ...]:
        """Every step is memoized anyway."""
        return data

    def store(self, sources: Any, targets: Any, *, regions: Any = None, **_: Any) -> None:
        """Lets `to_netcdf` and `to_zarr` write computed results."""
        for values, target, region in zip(
            self.compute(*sources), targets, regions or [None] * len(targets), strict=True
        ):
            target[region or ...] = values

    def apply_gufunc(
        self, func: Callable[..., Any], signature: str, *args: Any, **options: Any
    ) -> Any:
        return apply_gufunc(func, signature, args, **options)

    def unify_chunks(self, *args: Any, **_: Any) -> Any:
        """`args` alternates between arrays and the labels of their axes."""
        pairs = list(zip(args[::2], args[1::2], strict=True))
        candidates: dict[Hashable, list[blocks.Index]] = {}
        for array, labels in pairs:
            for label, cuts in zip(labels, blockwise.find_grid([array.real]), strict=True):
                candidates.setdefault(label, []).append(cuts)
        chunks = {
            label: tuple(np.diff(blocks.unite_boundaries(int(item[0][-1]), item)).tolist())
            for label, item in candidates.items()
        }
        return chunks, [self.rechunk(array, [chunks[x] for x in labels]) for array, labels in pairs]

    def map_blocks(self, func: Callable[..., Any], *args: Any, **options: Any) -> Any:
        return blockwise.map_blocks(func, *args, **options)

    def blockwise(self, func: Callable[..., Any], *args: Any, **_: Any) -> Any:
        refuse_operation(f"The Python function {func!r}")

    def reduction(self, arr: Any, func: Callable[..., Any], *args: Any, **_: Any) -> Any:
        refuse_operation(f"The Python function {func!r}")

    def scan(self, func: Callable[..., Any], *args: Any, **_: Any) -> Any:
        refuse_operation(f"The Python function {func!r}")


def describe_object(item: xr.DataArray | xr.Dataset) -> tuple[list[LazyArray], list[Description]]:
    """The lazy variables, in the order in which xarray computes them."""
    names: dict[Hashable, Hashable] = {}
    if isinstance(item, xr.DataArray):
        names[_THIS_ARRAY], item = item.name, item._to_temp_dataset()
    variables = item.variables.items()
    arrays: dict[Hashable, Any] = {
        key: value._data for key, value in variables if isinstance(value._data, LazyArray)
    }
    return list(arrays.values()), describe_variables(item, list(arrays), names)


def build_graph(*objects: xr.DataArray | xr.Dataset, client: Client | None = None) -> Graph:
    """The graph that `.compute()` would run, to submit, price or write to a file.

    Once it has run, computing the same objects only downloads its results. `client` is used only to
    store files from an object store.
    """
    return plan_objects(objects, client, is_estimate=False).graph


def estimate_job(
    *objects: xr.DataArray | xr.Dataset | Graph, client: Client | None = None
) -> Estimate:
    """What one graph, or the job of `build_graph(*objects)`, would cost now. It stores nothing."""
    client = client or get_default_client()
    match objects:
        case [Graph() as graph]:
            return estimate_graph(graph, client)
    plan = plan_objects(objects, client, is_estimate=True)
    return estimate_graph(plan.graph, client) if plan.has_tiles else Estimate(0, 0, 0, 0)


def plan_objects(objects: Sequence[Any], client: Client | None, is_estimate: bool) -> Plan:
    expressions: list[Any] = []
    descriptions: list[Description] = []
    starts = []
    for arrays, own_descriptions in map(describe_object, objects):
        starts.append(len(expressions))
        expressions += [array.expression for array in arrays]
        descriptions += own_descriptions
    return Plan(expressions, client, descriptions, starts, is_estimate)
