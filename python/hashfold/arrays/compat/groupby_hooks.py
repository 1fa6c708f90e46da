"""Reduces all groups of a `groupby` or `resample` together. xarray would reduce each by itself.

xarray still reduces the first group, and that *example* gives the result's dimensions, dtypes,
coordinates and attributes.
"""

import copy
import math
from collections.abc import Callable, Hashable, Iterable
from typing import Any, cast

import numpy as np
import xarray as xr
from xarray import groupers
from xarray.core import duck_array_ops, groupby
from xarray.core.common import _is_numeric_aggregatable_dtype

from hashfold.arrays.array import LazyArray, refuse_operation
from hashfold.arrays.compat.xarray_hooks import Original, install_hook, is_lazy
from hashfold.arrays.expressions import batching, rechunking
from hashfold.arrays.expressions.blocks import Index
from hashfold.arrays.expressions.requested_blocks import copy_request, inherit_blocks
from hashfold.arrays.expressions.storage import set_variable
from hashfold.arrays.operations.groups import (
    GroupedArray,
    count_block_lines,
    map_equal_groups,
    stage_groups,
)
from hashfold.arrays.operations.tables import find_unique_values

STATISTIC_NAMES: dict[Any, str] = {
    duck_array_ops.array_all: "all",
    duck_array_ops.array_any: "any",
    **{
        getattr(duck_array_ops, name): name
        for name in ("count", "max", "mean", "min", "std", "sum", "var")
    },
}
# What flox gives for a given label without an element, where that is not NaN.
EMPTY_RESULTS: dict[str | None, Any] = {"all": np.True_, "any": np.False_, "count": np.int64(0)}
# These treat every position along an axis that they do not reduce alike.
AXIS_FUNCTIONS = (
    *STATISTIC_NAMES,
    *(getattr(duck_array_ops, name) for name in ("first", "last", "median", "prod")),
)
# A larger group fills a step by itself.
MAX_BATCHED_GROUP_ELEMENTS = rechunking.LINE_BLOCK_ELEMENTS // 4

# Reduces a variable along the given dimensions.
VariableReducer = Callable[[xr.Variable, list[Hashable]], xr.Variable]


class ObservedGrouper(groupers.UniqueGrouper):
    """Its labels are the distinct values of the lazy variable, so each group has an element."""


def list_members(groups: Any) -> list[Index]:
    """The positions of each group that xarray iterates over."""
    positions = np.arange(groups.group1d.size)
    return [positions[indexes] for indexes in groups.encoded.group_indices if indexes]


def replace_methods(groups: Any, **members: Any) -> Any:
    """A copy whose class has other `members`, since xarray's classes have slots."""
    groups = copy.copy(groups)
    groups.__class__ = type(type(groups).__name__, (type(groups),), {"__slots__": (), **members})
    return groups


def omit_absent_labels(groups: Any) -> Any:
    """xarray takes each of the given labels for present, and then cannot combine the results.

    It restores the other empty groups itself, with missing values.
    """
    encoded = groups.encoded
    is_given = getattr(groups.groupers[0].grouper, "labels", None) is not None
    if (
        is_given
        and len(groups.groupers) == 1
        and len(encoded.group_indices) < encoded.unique_coord.size
    ):
        groups = copy.copy(groups)
        groups.encoded = groupers.EncodedGroups(encoded.codes, encoded.full_index)
    return groups


def get_variables(item: Any) -> dict[Hashable, xr.Variable]:
    if isinstance(item, xr.Dataset):
        return dict(item.data_vars.variables)
    return {None: getattr(item, "variable", item)}


def compute_statistic(groups: GroupedArray, name: str, dtype: Any, options: dict[str, Any]) -> Any:
    skips_nan, min_count = options.get("skipna") is not False, options.get("min_count")
    result = groups.compute_statistic(name, skips_nan, dtype, options.get("ddof", 0))
    # As in xarray, `min_count` applies only while skipping.
    if min_count is not None and skips_nan and result.dtype.kind == "f":
        return np.where(groups.compute_statistic("count", True, float) < min_count, np.nan, result)
    return result


class GroupReducer:
    """`statistic` and `options`, if given, are an equivalent of `reduce_variable`."""

    def __init__(
        self,
        groups: Any,
        dim: Any,
        reduce_variable: VariableReducer,
        statistic: str | None = None,
        options: dict[str, Any] | None = None,
    ) -> None:
        self._groups, self._reduce_variable = groups, reduce_variable
        self._statistic, self._options = statistic, options or {}
        self._group_dim = groups._group_dim
        [self._result_dim] = groups.encoded.unique_coord.dims
        dims = [self._group_dim] if dim is None else groups._obj.dims if dim is ... else dim
        self._dims = list(dims) if isinstance(dims, Iterable) and dims != str(dims) else [dims]
        self._members = list_members(groups)
        self._labels = np.full(groups.group1d.size, -1)

    def run_reduction(self, reduce_groups: Callable[[Any], Any]) -> Any:
        """`reduce_groups` is xarray's method, which handles whatever this class does not."""
        sizes = list(map(len, self._members))
        group_count = self._groups.encoded.unique_coord.size
        if self._group_dim not in self._dims or len(sizes) != group_count or not min(sizes or [0]):
            return reduce_groups(self._groups)
        self._labels[np.concatenate(self._members)] = np.repeat(np.arange(group_count), sizes)
        if np.count_nonzero(self._labels >= 0) < sum(sizes):
            self._statistic = None
        return reduce_groups(
            replace_methods(
                self._groups,
                _combine=lambda _, results, shortcut=False: self._combine(next(results)),
                reduces_example=True,
            )
        )

    def _reduce_by_label(self, name: Hashable, dtype: Any) -> xr.Variable:
        """Reads the variable before its stacking, whose blocks follow the stored chunks."""
        assert self._statistic is not None
        labels = self._groups.encoded.codes.variable
        labels = xr.Variable(labels.dims, self._labels.reshape(labels.shape))
        variable = get_variables(self._groups._original_obj)[name]
        variable = variable.set_dims(dict(labels.sizes) | dict(variable.sizes)).transpose(
            ..., *variable.dims
        )
        labels = labels.set_dims(variable.dims)
        reduced_dims = {*self._dims, *self._groups.encoded.codes.dims}
        axes = [axis for axis, dim in enumerate(variable.dims) if dim in reduced_dims]
        groups = GroupedArray(variable.data, labels.values, len(self._members), axes)
        kept_dims = [dim for dim in variable.dims if dim not in reduced_dims]
        result = compute_statistic(groups, self._statistic, dtype, self._options)
        return xr.Variable([self._result_dim, *kept_dims], result)

    def _reduce_all_groups(self, name: Hashable, variable: xr.Variable, dtype: Any) -> xr.Variable:
        is_cluster_data = isinstance(variable._data, LazyArray)
        if is_cluster_data and self._statistic and variable.size > 0:
            return self._reduce_by_label(name, dtype)
        dims = [dim for dim in variable.dims if dim in self._dims]
        ordered = variable.transpose(self._group_dim, ...)
        size = max(map(len, self._members))
        other_size = math.prod(variable.sizes[dim] for dim in dims if dim != self._group_dim)
        if not (
            is_cluster_data
            and 0
            < size * other_size * count_block_lines(ordered.data)
            <= MAX_BATCHED_GROUP_ELEMENTS
        ):
            parts = (variable[{self._group_dim: item}] for item in self._members)
            results = [self._reduce_variable(part, dims) for part in parts]
            return cast(xr.Variable, xr.Variable.concat(results, self._result_dim, shortcut=True))
        batch_dim = object()
        result_dims: list[Hashable] = []

        def reduce_batch(batch: LazyArray) -> Any:
            result = self._reduce_variable(xr.Variable([batch_dim, *ordered.dims], batch), dims)
            result = result.transpose(batch_dim, ...)
            result_dims[:] = result.dims[1:]
            return result.data

        result = map_equal_groups(ordered.data, self._members, reduce_batch)
        return xr.Variable([self._result_dim, *result_dims], result)

    def _combine(self, example: Any) -> Any:
        """Follows `GroupBy._combine`."""
        groups, sizes = self._groups, {self._result_dim: len(self._members)}
        if isinstance(example, xr.Variable):
            combined = example.set_dims(sizes | dict(example.sizes))
            combined = groups._obj._replace_maybe_drop_dims(combined)
        else:
            combined = example.expand_dims(sizes)
        sources = get_variables(groups._obj)
        for name, variable in get_variables(combined).items():
            if self._group_dim in sources[name].dims:
                result = self._reduce_all_groups(name, sources[name], variable.dtype)
                variable.data = result.transpose(*variable.dims).data
            elif isinstance(variable._data, np.ndarray):
                # A broadcast array is read-only.
                variable.data = variable._data.copy()
        if isinstance(combined, xr.DataArray):
            combined = groups._restore_dim_order(combined)
        combined = combined.assign_coords(groups.encoded.coords)
        return groups._maybe_reindex(groups._maybe_unstack(combined))


def keep_requested_blocks(groups: Any, result: Any) -> Any:
    """The groups of one requested block are one block too, as with Dask and flox."""
    sources = get_variables(groups._obj)
    group_dims = [groups._group_dim, *(grouper.name for grouper in groups.groupers)]
    for name, reduced in get_variables(result).items():
        if name in sources and groups._group_dim in sources[name].dims:
            source_axis = sources[name].get_axis_num(groups._group_dim)
            axes = {axis: source_axis for axis, dim in enumerate(reduced.dims) if dim in group_dims}
            inherit_blocks(reduced._data, sources[name]._data, axes)
    return result


def drop_non_numbers(groups: Any, statistic: str | None) -> Any:
    """xarray would try to add the dates of `time_bnds`, or the character of a grid mapping."""
    names = [
        name
        for name, variable in get_variables(groups._obj).items()
        if not _is_numeric_aggregatable_dtype(variable)
        or (variable.dtype.kind in "OM" and statistic != "mean")
    ]
    groups = copy.copy(groups)
    groups._obj = groups._obj.drop_vars(names)
    return groups


def may_have_empty_groups(groups: Any, dim: Any) -> bool:
    return not (
        [type(item.grouper) for item in groups.groupers] == [ObservedGrouper]
        and set(groups.encoded.codes.dims) <= set(groups._parse_dim(dim))
    )


def restore_dimension_order(groups: Any, result: Any) -> Any:
    """For lazy labels xarray moves their dimensions last, unlike for labels in memory."""
    [grouper, *other_groupers] = groups.groupers
    if other_groupers or grouper.name not in result.dims:
        return result
    if isinstance(result, xr.Dataset):
        return result.transpose(grouper.name, ...)
    groups = copy.copy(groups)
    groups._obj = groups._original_obj
    return groups._restore_dim_order(result)


@install_hook("reduce", groupby.DataArrayGroupByBase, groupby.DatasetGroupByBase)
def reduce_groups(
    original: Original, groups: Any, /, func: Any, dim: Any = None, **options: Any
) -> Any:
    if not (is_lazy(groups._obj) or is_lazy(groups.encoded.codes)):
        return original(groups, func, dim, **options)
    statistic = STATISTIC_NAMES.get(func)
    if groups._by_chunked:
        if statistic is None:
            refuse_operation(f"{func!r} of the groups of a lazy array", "Compute the labels. ")
        options.pop("shortcut", None), options.pop("axis", None)
        if may_have_empty_groups(groups, dim) or options.get("min_count"):
            options["fills_empty_groups"] = True
        else:
            # xarray's default of NaN would turn integers and booleans into floats.
            options["fill_value"] = None
        return restore_dimension_order(groups, groups._flox_reduce(dim, func=statistic, **options))
    if options.get("numeric_only"):
        groups = drop_non_numbers(groups, statistic)
    given_groups, groups = groups, omit_absent_labels(groups)
    general_names = ("axis", "keep_attrs", "keepdims", "numeric_only", "shortcut")
    arguments = {name: value for name, value in options.items() if name not in general_names}
    if func not in AXIS_FUNCTIONS or options.get("axis") is not None:
        return keep_requested_blocks(groups, original(groups, func, dim, **options))
    reducer = GroupReducer(
        groups,
        dim,
        lambda variable, dims: variable.reduce(func, dims, **arguments),
        statistic if arguments.keys() <= {"ddof", "min_count", "skipna"} else None,
        arguments,
    )
    result = reducer.run_reduction(lambda groups: original(groups, func, dim, **options))
    if groups is not given_groups and (empty_result := EMPTY_RESULTS.get(statistic)) is not None:
        result = result.fillna(empty_result).astype(empty_result.dtype)
    return keep_requested_blocks(groups, result)


@install_hook("_first_or_last", groupby.GroupBy)
def select_first_or_last(
    original: Original, groups: Any, /, op: str, *args: Any, **options: Any
) -> Any:
    """Lazy labels list no members, from which xarray would conclude that each group has one."""
    if is_lazy(groups.encoded.codes):
        refuse_operation(f"{op} of the groups of a lazy array", "Compute the labels. ")
    return original(groups, op, *args, **options)


@install_hook("quantile", groupby.GroupBy)
def compute_quantiles(
    original: Original, groups: Any, /, q: Any, dim: Any = None, **options: Any
) -> Any:
    if not is_lazy(groups._obj) or groups._by_chunked:
        return original(groups, q, dim, **options)
    groups = omit_absent_labels(groups)
    reducer = GroupReducer(
        groups, dim, lambda variable, dims: variable.quantile(q, dims, **options)
    )
    result = reducer.run_reduction(lambda groups: original(groups, q, dim, **options))
    return keep_requested_blocks(groups, result)


@install_hook("__post_init__", groupby.ResolvedGrouper)
def resolve_labels(original: Original, resolved: Any) -> None:
    """The groups of a lazy variable give the result its shape, so they are computed at once."""
    grouper = resolved.grouper
    if isinstance(grouper, groupers.UniqueGrouper) and grouper.labels is None:
        group = groupby._resolve_group(resolved.obj, resolved.group)
        if isinstance(group, xr.DataArray) and isinstance(group.variable._data, LazyArray):
            resolved.grouper = ObservedGrouper(labels=find_unique_values(group.data))
    original(resolved)


def select_staged_members(variable: xr.Variable, dim: Hashable, members: list[Index]) -> Any:
    """The data of `variable`, read from a copy in which each group's elements are adjacent."""
    ordered = variable.transpose(dim, ...)
    stage, stage_positions = stage_groups(ordered.data, members)
    positions = np.zeros(len(ordered), np.intp)
    positions[np.concatenate(members)] = stage_positions
    return xr.Variable(ordered.dims, stage[positions]).transpose(*variable.dims).data


@install_hook("map", groupby.DataArrayGroupByBase, groupby.DatasetGroupByBase)
def map_groups(original: Original, groups: Any, /, *args: Any, **options: Any) -> Any:
    """Lets the concatenation of the results of small groups batch their expressions."""
    if not is_lazy(groups._obj) or groups._by_chunked or hasattr(groups, "reduces_example"):
        return original(groups, *args, **options)
    groups = omit_absent_labels(groups)
    members, dim = list_members(groups), groups._group_dim
    if len(members) < batching.MIN_PART_COUNT:
        return original(groups, *args, **options)
    sources: set[Any] = set()
    groups = copy.copy(groups)
    groups._obj = groups._obj.copy(deep=False)
    is_scattered = (np.diff(np.concatenate(members)) < 0).any()
    for variable in get_variables(groups._obj).values():
        data: Any = variable._data
        if type(data) is LazyArray and dim in variable.dims and variable.size > 0:
            line_count = count_block_lines(variable.transpose(dim, ...).data)
            if max(map(len, members)) * line_count > MAX_BATCHED_GROUP_ELEMENTS:
                return original(groups, *args, **options)
            if is_scattered:
                staged = select_staged_members(variable, dim, members)
                copy_request(variable.data.expression, staged.expression)
                variable.data = staged
            sources.add(variable.data.expression)

    def combine_results(_: Any, results: Any, **options: Any) -> Any:
        results = list(results)
        with set_variable(batching.group_sources, frozenset(sources)):
            return groups._combine(results, **options)

    return original(replace_methods(groups, _combine=combine_results), *args, **options)
