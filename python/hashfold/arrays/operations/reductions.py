"""NumPy's reductions on lazy arrays. No result depends on how its operand is chunked."""

import functools
from collections.abc import Callable, Sequence
from typing import Any

import numpy as np
from numpy.lib.array_utils import normalize_axis_tuple
from numpy.typing import DTypeLike, NDArray

from hashfold.arrays.array import (
    IMPLEMENTATIONS,
    LazyArray,
    convert_to_lazy,
    refuse_operation,
)
from hashfold.arrays.expressions.nodes import Reducer, Reduction
from hashfold.arrays.operations.functions import (
    FLOAT64,
    check_exactness,
    choose_elements,
    move_axes,
)
from hashfold.arrays.operations.lines import (
    find_window,
    reduce_lines,
    reduce_window,
    select_function,
)
from hashfold.arrays.planning.programs import format_number

# The plotting positions `(alpha, beta)` of NumPy's continuous methods.
QUANTILE_METHODS = {
    "hazen": (1 / 2, 1 / 2),
    "interpolated_inverted_cdf": (0.0, 1.0),
    "linear": (1.0, 1.0),
    "median_unbiased": (1 / 3, 1 / 3),
    "normal_unbiased": (3 / 8, 3 / 8),
    "weibull": (0.0, 0.0),
}

Axes = tuple[int, ...]
# Returns the reduced axes with length 1.
Implementation = Callable[..., Any]


def register_reduction(
    function: object, skipping_function: object
) -> Callable[[Implementation], Implementation]:
    """Registers both NumPy variants, and handles their `axis`, `keepdims` and `out`."""

    def register(implementation: Implementation) -> Implementation:
        def reduce(
            skips_nan: bool,
            array: LazyArray,
            axis: Any = None,
            *,
            keepdims: bool = False,
            out: None = None,
            **options: Any,
        ) -> Any:
            if out is not None or "where" in options or "initial" in options:
                refuse_operation("A reduction with `out`, `where` or `initial`")
            axes = normalize_axis_tuple(range(array.ndim) if axis is None else axis, array.ndim)
            result = implementation(array, axes, skips_nan, **options)
            return result if keepdims else np.squeeze(result, axes)

        IMPLEMENTATIONS[skipping_function] = functools.partial(reduce, True)
        IMPLEMENTATIONS[function] = functools.partial(reduce, False)
        return implementation

    return register


def reduce_axes(array: LazyArray, axes: Axes, reducer: Reducer, dtype: DTypeLike) -> LazyArray:
    return LazyArray(Reduction(array.expression, axes, reducer, np.dtype(dtype)))


def get_float_dtype(array: LazyArray, dtype: DTypeLike | None) -> DTypeLike:
    return dtype or (array.dtype if array.dtype.kind == "f" else FLOAT64)


@register_reduction(np.sum, np.nansum)
def compute_sum(
    array: LazyArray, axes: Axes, skips_nan: bool, dtype: DTypeLike | None = None
) -> LazyArray:
    dtype = dtype or np.zeros(0, array.dtype).sum().dtype
    check_exactness("sum", [array.expression], int(np.dtype(dtype).kind == "f"))
    if (window := find_window(array, axes)) and np.can_cast(array.dtype, dtype):
        # A count's tiles are a quarter of the size in this dtype.
        is_small_count = array.dtype.kind == "b" and array.shape[-1] < 1 << 16
        tile_dtype = np.uint16 if is_small_count else dtype
        return reduce_window(window, "sum", skips_nan, tile_dtype).astype(dtype)
    return reduce_axes(array.astype(dtype), axes, {"sum": {"skips_nan": skips_nan}}, dtype)


@register_reduction(np.mean, np.nanmean)
def compute_mean(
    array: LazyArray, axes: Axes, skips_nan: bool, dtype: DTypeLike | None = None
) -> LazyArray:
    return reduce_axes(
        array, axes, {"mean": {"skips_nan": skips_nan}}, get_float_dtype(array, dtype)
    )


@register_reduction(np.var, np.nanvar)
def compute_variance(
    array: LazyArray, axes: Axes, skips_nan: bool, dtype: DTypeLike | None = None, ddof: float = 0
) -> Any:
    """Two passes, since subtracting the squared mean from the mean square cancels."""
    deviations = array.astype(FLOAT64) - compute_mean(array, axes, skips_nan, FLOAT64)
    is_counted = ~np.isnan(array) if skips_nan else np.ones_like(array, dtype=bool)
    squares = compute_sum(choose_elements(is_counted, deviations * deviations, 0), axes, False)
    divisor = compute_sum(convert_to_lazy(is_counted), axes, False, FLOAT64) - ddof
    # Without degrees of freedom, `numpy.var` divides by zero, and `numpy.nanvar` gives NaN.
    is_nan = skips_nan and array.dtype.kind == "f"
    undefined = np.nan if is_nan else squares / 0.0
    variance = choose_elements(divisor > 0, squares / divisor, undefined)
    return variance.astype(get_float_dtype(array, dtype))


@register_reduction(np.std, np.nanstd)
def compute_deviation(
    array: LazyArray, axes: Axes, skips_nan: bool, dtype: DTypeLike | None = None, ddof: float = 0
) -> Any:
    variance = compute_variance(array, axes, skips_nan, FLOAT64, ddof)
    return np.sqrt(variance).astype(get_float_dtype(array, dtype))


@register_reduction(np.any, np.any)
def compute_any(array: LazyArray, axes: Axes, _skips_nan: bool) -> Any:
    return compute_sum(array.astype(bool), axes, False) > 0


@register_reduction(np.all, np.all)
def compute_all(array: LazyArray, axes: Axes, _skips_nan: bool) -> Any:
    return ~compute_any(array == 0, axes, False)


def propagate_nan(result: LazyArray, array: LazyArray, axes: Axes, skips_nan: bool) -> LazyArray:
    """For the reducers that always skip NaN."""
    if skips_nan or array.dtype.kind != "f":
        return result
    return choose_elements(compute_any(np.isnan(array), axes, False), np.nan, result)


def compute_extremum(reducer: str, array: LazyArray, axes: Axes, skips_nan: bool) -> LazyArray:
    if any(array.shape[axis] == 0 for axis in axes):
        raise ValueError(f"an empty axis has no {reducer}: the shape is {array.shape}")
    if window := find_window(array, axes):
        return reduce_window(window, reducer, skips_nan, array.dtype)
    return propagate_nan(reduce_axes(array, axes, reducer, array.dtype), array, axes, skips_nan)


register_reduction(np.min, np.nanmin)(functools.partial(compute_extremum, "minimum"))
register_reduction(np.max, np.nanmax)(functools.partial(compute_extremum, "maximum"))


def reduce_quantiles(
    array: LazyArray,
    axes: Sequence[int],
    probabilities: NDArray[np.float64],
    plotting_positions: tuple[float, float],
) -> LazyArray:
    """Skips NaN. The last axis of the result holds the probabilities."""
    texts = [format_number(item) for item in probabilities.flat]
    alpha, beta = map(format_number, plotting_positions)
    options = {"probabilities": texts, "alpha": alpha, "beta": beta}
    reducer = select_function({"quantiles": options})
    return reduce_lines(array, axes, reducer, len(texts), FLOAT64)


def compute_quantiles(
    skips_nan: bool,
    array: LazyArray,
    q: Any,
    axis: Any = None,
    method: str = "linear",
    keepdims: bool = False,
) -> Any:
    probabilities = np.asarray(q, FLOAT64)
    if not ((probabilities >= 0) & (probabilities <= 1)).all():
        raise ValueError(f"the quantiles q={q} are not all between 0 and 1")
    axes = normalize_axis_tuple(range(array.ndim) if axis is None else axis, array.ndim)
    if method not in QUANTILE_METHODS:
        advice = f"The methods are {', '.join(QUANTILE_METHODS)}. "
        refuse_operation(f"A quantile with method={method!r}", advice)
    shape = [
        1 if axis in axes else length
        for axis, length in enumerate(array.shape)
        if keepdims or axis not in axes
    ]
    result = reduce_quantiles(array, axes, probabilities, QUANTILE_METHODS[method])
    if not skips_nan and array.dtype.kind == "f":
        kept_axes = [axis for axis in range(array.ndim) if axis not in axes]
        is_nan: Any = np.isnan(array.transpose([*kept_axes, *sorted(axes)])[..., None])
        has_nan = is_nan.any(axis=tuple(range(len(kept_axes), is_nan.ndim)))
        result = choose_elements(has_nan[..., None], np.nan, result)
    if type(q) in (float, int) and array.dtype.kind == "f":
        # As in NumPy, a Python number does not promote `float32`.
        result = result.astype(array.dtype)
    return move_axes(result, -1, 0).reshape([*probabilities.shape, *shape])


IMPLEMENTATIONS[np.quantile] = functools.partial(compute_quantiles, False)
IMPLEMENTATIONS[np.nanquantile] = functools.partial(compute_quantiles, True)


@register_reduction(np.median, np.nanmedian)
def compute_median(array: LazyArray, axes: Axes, skips_nan: bool) -> Any:
    return compute_quantiles(skips_nan, array, 0.5, axes, keepdims=True).astype(
        get_float_dtype(array, None)
    )
