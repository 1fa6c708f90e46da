"""Functions whose values depend on 64-bit integers, or on floating-point status flags."""

import functools
import sys
import warnings
from collections.abc import Callable
from typing import Any

import numpy as np
import pandas as pd
import scipy.cluster.hierarchy
import scipy.cluster.vq
import scipy.linalg
import scipy.ndimage
import scipy.optimize
import scipy.signal
import scipy.sparse
import scipy.spatial
import scipy.special
import scipy.stats
import xarray as xr
from numpy import dot
from numpy import int32 as narrow_integer
from scipy.ndimage import label
from sklearn.utils.random import sample_without_replacement

COUNT = 3000
TIMES = xr.date_range("2000-01-01", periods=COUNT, unit="ns").values


def compute_mann_kendall_variance(values: Any) -> Any:
    count = np.isfinite(values).sum()
    return count * (count - 1) * (2 * count + 5) / 18


def count_pairs(point_count: int, distance: Any) -> Any:
    tree = scipy.spatial.KDTree(np.linspace(0, 1, point_count)[:, None])
    return tree.count_neighbors(tree, distance)


def catch_error(function: Any, kind: Any = "all") -> float:
    options: Any = {kind: "raise"}
    try:
        with np.errstate(**options):
            return float(np.sum(function()))
    except FloatingPointError as error:
        return -float(ord(str(error)[0]))


def catch_warning(values: Any) -> float:
    with warnings.catch_warnings():
        warnings.simplefilter("error")
        try:
            return float(np.sqrt(-values).sum())
        except RuntimeWarning:
            return -1


def multiply_in_place(values: Any) -> Any:
    counts = np.arange(len(values))
    try:
        counts *= 10**7
    except OverflowError:
        return 0
    return counts.max()


def assign_times(values: Any) -> Any:
    result = np.zeros(len(values), int)
    result[:] = TIMES.astype("int64")
    return result[1]


def multiply_with_sublists(values: Any) -> Any:
    arguments: list[Any] = [np.arange(9), [..., 0]] * 2
    return np.einsum(*arguments)


def copy_selected(values: Any) -> Any:
    result = np.zeros(2, int)
    np.copyto(result, np.array([7, 10**12], "int64"), where=np.array([True, False]))
    return result.sum()


def add_at_index(values: Any) -> Any:
    totals = np.zeros(1, int)
    np.add.at(totals, np.zeros(len(values), int), 10**7)
    return totals[0]


def write_large_value(values: Any, write: Callable[[Any, Any], Any]) -> Any:
    result = np.zeros(2, int)
    write(result, (values * 1e12).astype(int)[:2])
    return result.max()


def scale_in_place(indexes: Any) -> Any:
    indexes *= 10**9
    indexes[0] = 2**40
    return indexes.sum()


def insert_columns(values: Any) -> Any:
    frame = pd.DataFrame({"a": values})
    frame["b"] = values.astype(int)
    frame.insert(1, "c", values > 1)
    return pd.concat([frame, frame]).sum().sum()


def import_aliases(values: Any) -> Any:
    from numpy import int32 as narrow
    from numpy import intp as index
    from numpy import uint32 as unsigned

    return sum_item_sizes(*(values.astype(dtype) * 2 for dtype in (narrow, index, unsigned)))


def match_type(values: Any) -> int:
    match values.astype("int32")[0]:
        case np.int32():  # type: ignore[misc]
            return 1
    return 0


def measure_distances(values: Any) -> Any:
    distances = np.zeros(len(values), np.int32)
    scipy.ndimage.distance_transform_cdt(values > 1, distances=distances)
    return distances.sum()


def measure_peaks(values: Any) -> Any:
    peaks = scipy.signal.find_peaks(values)[0]
    prominences = scipy.signal.peak_prominences(values, peaks)
    return scipy.signal.peak_widths(values, peaks, prominence_data=prominences)[0].sum()


def measure_paths(values: Any) -> Any:
    graph = values[1:10].reshape(3, 3) ** 2
    predecessors = scipy.sparse.csgraph.shortest_path(graph, return_predecessors=True)[1]
    return scipy.sparse.csgraph.construct_dist_matrix(graph, predecessors).sum()


def find_peak_bases(values: Any) -> Any:
    """The arrays in this dictionary have the runtime's index type."""
    return scipy.signal.find_peaks(values, prominence=0)[1]


def assign_to_indexes(values: Any, source: Any) -> Any:
    indexes = find_peak_bases(values)["left_bases"]
    indexes[: len(source)] = source
    return indexes[0]


def add_offsets_in_place(values: Any) -> Any:
    indexes = find_peak_bases(values)["left_bases"]
    for _ in range(3):
        indexes += 10**9
    return indexes[0]


def sum_item_sizes(*values: Any) -> int:
    return sum(np.asarray(item).itemsize for item in values)


def apply_to_held_indexes(values: Any, function: Callable[[Any], Any]) -> Any:
    """The dictionary holds the array, so `function` gets the runtime's index type."""
    properties = find_peak_bases(np.tile(values, 2))
    return function(properties["left_bases"])


def scale_maximum(integers: Any) -> Any:
    """The product wraps in `int32`, but not in `int64`."""
    return (np.abs(np.ravel(integers)).max(keepdims=True) * (2**31 - 1) * 3)[0]


def create_graph(values: Any) -> Any:
    return scipy.sparse.csr_array(values[:25].reshape(5, 5))


# Each function gets `COUNT` floats, of which the first is 0.
FUNCTIONS: dict[str, Callable[[Any], Any]] = {
    "times": lambda x: np.polyfit(TIMES.astype(int), x, 1)[0],
    "times by name": lambda x: TIMES.astype("int")[1],
    "one time": lambda x: TIMES[1].astype(int),
    "times in xarray": lambda x: xr.DataArray(TIMES).astype(int).values[1],
    "array of times": lambda x: np.array(TIMES, dtype=int)[1] - np.asarray(TIMES, np.int_)[0],
    "constructor": lambda x: (
        np.int_(x[1] * 1e12) + np.int_(x * 1e12).max() + np.int_("7") + np.int_()
    ),
    "keyword": lambda x: np.asarray(a=x * 1e12, dtype=int).max(),
    "large factor": lambda x: (np.arange(5) * 10**10).max(),
    "large floats": lambda x: (x * 1e12).astype(int).max(),
    "scalars": compute_mann_kendall_variance,
    "SciPy": lambda x: scipy.stats.mstats.kurtosistest(x).statistic,
    "SciPy along an axis": lambda x: scipy.stats.mstats.kurtosistest(
        np.stack([x, x]), axis=1
    ).statistic[0],
    "power": lambda x: (np.arange(len(x)) ** 3).max(),
    "shift": lambda x: (np.arange(len(x)) << 30).max(),
    "sum": lambda x: np.full(len(x), 10**7).sum(),
    "sum of int32": lambda x: np.sum(np.full(len(x), 10**7, "int32")),
    "sum of bytes": lambda x: np.full(len(x), 200, "u1").sum() ** 2,
    "cumulative sum": lambda x: np.full(len(x), 10**7).cumsum()[-1],
    "product": lambda x: np.prod(np.arange(1, 20)),
    "dot": lambda x: dot(np.arange(len(x)), np.arange(len(x))),
    "matmul": lambda x: np.arange(len(x)) @ np.arange(len(x)),
    "einsum": lambda x: np.einsum("j,j", np.arange(len(x)), np.arange(len(x))),
    "outer": lambda x: np.multiply.outer(np.arange(2) * 10**6, np.arange(len(x))).max(),
    "counts that fit": lambda x: np.repeat(x, x.astype(int)).sum(),
    "unused overflow": lambda x: np.where(x < 0, np.int32(10**9) * x.astype("int32"), 1).sum(),
    "scalar division": lambda x: catch_error(lambda: x[1] / x[0], "divide"),
    "array division": lambda x: catch_error(lambda: 1 / x),
    "integer division": lambda x: catch_error(lambda: 1 // x.astype(int)),
    "selected division": lambda x: catch_error(lambda: np.divide(1, x, x * 0, where=x > 0)),
    "logarithm": lambda x: catch_error(lambda: np.log(x)),
    "invalid": lambda x: catch_error(lambda: x / x),
    "ignored kind": lambda x: catch_error(lambda: np.nan_to_num(x / x), "over"),
    "missing operand": lambda x: catch_error(lambda: np.isnan(x * np.nan)),
    "overflow": lambda x: catch_error(lambda: np.exp(x * 1e3)),
    "overflow of a sum": lambda x: catch_error(lambda: (x * 1e306).sum()),
    "underflow": lambda x: catch_error(lambda: np.exp(x * -1e3)),
    "cast": lambda x: catch_error(lambda: (x * np.nan).astype(int)),
    "warning": catch_warning,
    "masked constructor": lambda x: np.int_(np.ma.masked_greater(x + 1, 1)).sum(),
    "einsum with lists": multiply_with_sublists,
    "dot with output": lambda x: np.dot(np.eye(2, dtype=int), [3, 4], np.zeros(2, int)).sum(),
    "selected copy": copy_selected,
    "cast of a fill value": lambda x: catch_error(lambda: np.full(3, 1e20).astype(np.int32)),
    "cast within 64 bits": lambda x: catch_error(lambda: np.full(3, 1e12).astype(np.int64)),
    "underflow of a cast": lambda x: catch_error(lambda: np.full(3, 1e-60).astype(np.float32)),
    "underflow of a product": lambda x: catch_error(lambda: np.full(200, 0.01).prod()),
    "product of zero": lambda x: catch_error(lambda: np.prod(x[:9]) + np.prod([2.0], initial=0)),
    "overflow beside NaN": lambda x: catch_error(
        lambda: np.array([[np.nan, 1], [3e38, 3e38]], "f4").sum(axis=1)[1]
    ),
    "unselected NaN": lambda x: catch_error(
        lambda: np.sum([np.nan, 1e308, 1e308], where=[False, True, True])
    ),
    "overflow of matmul beside NaN": lambda x: catch_error(
        lambda: (np.array([[np.nan, 1], [1e308, 1e308]]) @ np.ones(2))[1]
    ),
    "overflow of reduceat": lambda x: catch_error(lambda: np.add.reduceat(x * 1e306, [0, 9])),
    "outer division": lambda x: catch_error(lambda: np.divide.outer(x[1:4], x[:2])),
    "scalar divmod": lambda x: catch_error(lambda: divmod(x[1], x[0])[0], "divide"),
    "deviation": lambda x: catch_error(lambda: np.nanstd(x) + np.nanvar(x.astype(int))),
    "deviation in xarray": lambda x: xr.DataArray(x, {"time": TIMES}).std().item(),
    "output that fits": lambda x: np.maximum(0, x.astype("int64"), out=np.zeros(len(x), int)).sum(),
    "unsigned": lambda x: (x * 1e12).astype(np.uint).max(),
    "unsigned by name": lambda x: (np.arange(len(x), dtype="uint") ** 3).max(),
    "unused flat value": lambda x: write_large_value(x, lambda a, v: a.flat.__setitem__([0], v)),
    "unused put value": lambda x: write_large_value(x, lambda a, v: a.put([0], values=v)),
    "selected divisors": lambda x: catch_error(
        lambda: np.floor_divide(9, x.astype("int64"), np.zeros(len(x), int), where=x >= 1)
    ),
    "broadcast selection": lambda x: write_large_value(
        x, lambda a, v: np.add(1, v, a[None], where=v == 0)
    ),
    "selected exponents": lambda x: np.power(2, [-1, 3], np.zeros(2, int), where=[False, True])[1],
    "selected terms": lambda x: np.full(3, 2**30).sum(out=np.zeros((), int), where=x[:3] == 0),
    "extremes": lambda x: x.max() - x[None].min(1, keepdims=True, initial=-1)[0, 0] + x.any(),
    "ufunc with dtype": lambda x: np.floor_divide((x * 1e12).astype("i8"), 1, dtype=int).max(),
    "floats with dtype": lambda x: np.multiply(x * 1e12, 2, dtype=int, casting="unsafe").max(),
    "require": lambda x: np.require(x * 1e12, int).max() + np.require(x * 1e12, int, "C").max(),
    "multi_dot": lambda x: np.linalg.multi_dot([np.full((2, 2), 2000)] * 3).max(),
    "range": lambda x: np.arange(0, 4 * 10**9, 10**9, dtype=int)[-1],
    "choose": lambda x: np.choose([0, 1], [0, 9 * 10**9]).max(),
    "concatenate": lambda x: np.concatenate([(x * 1e12).astype("i8"), [1]], dtype=int).max(),
    "stack": lambda x: np.stack([x * 1e12, x], dtype=int, casting="unsafe").max(),
    "small divmod": lambda x: write_large_value(
        x, lambda a, v: np.divmod([7, 9], 2, out=(a, a.copy()), dtype=int)
    ),
    "unselected value": lambda x: write_large_value(x, lambda a, v: v.take([0, 0], out=a)),
    "diagonal": lambda x: np.eye(3, dtype=int).sum() + np.diag(np.arange(4)).T.flat[5],
    "polymul": lambda x: np.polymul([2 * 10**9] * 2, [1, 1])[1],
    "matrix product": lambda x: (np.matrix([[10**6]]) * np.matrix([[10**6]]))[0, 0],
    "matrix from list": lambda x: np.matrix([x * 1e12], dtype=int).max(),
    "tensordot": lambda x: np.tensordot(np.arange(len(x)), np.arange(len(x)), 1),
    "linalg.tensordot": lambda x: np.linalg.tensordot(np.arange(len(x)), np.arange(len(x)), axes=1),
    "asfortranarray": lambda x: np.asfortranarray(x * 1e12, dtype=int).max(),
    "asarray_chkfinite": lambda x: np.asarray_chkfinite(x * 1e12, dtype=int).max(),
    "fromstring": lambda x: np.fromstring("7 9000000000", dtype=int, sep=" ").sum(),
    "subtract.reduce": lambda x: np.subtract.reduce(np.full(4, 2 * 10**9)),
    "subtract.accumulate": lambda x: np.subtract.accumulate(np.full(4, 2 * 10**9))[-1],
    "power.reduceat": lambda x: np.power.reduceat([10, 12, 1], [0, 2])[0],
    "lcm.reduce": lambda x: np.lcm.reduce(np.arange(1, 30)),
    "product of a range": lambda x: np.prod(range(1, 20)),
    "reduction with dtype": lambda x: np.maximum.reduce((x * 1e12).astype("i8"), dtype=int),
    "reduction with wide output": lambda x: np.lcm.reduce(range(1, 30), out=np.zeros((), "i8")),
    "difference of bytes": lambda x: np.subtract.reduce(np.array([1, 2], "u1")),
    "negated minimum": lambda x: (-np.full(1, -(2**31)))[0] + -np.int_(-(2**31)),
    "absolute minimum": lambda x: abs(np.full(1, -(2**31)))[0] + abs(np.int_(-(2**31))),
    "divided minimum": lambda x: (np.full(1, -(2**31)) // -1)[0] + np.int_(-(2**31)) // -1,
    "wrapped index": lambda x: np.take(x, np.array([2**32 + 1], "i8"), mode="wrap")[0],
    "clipped index": lambda x: x.take(np.array([2**32 + 1], "i8"), mode="clip")[0],
    "fields that fit": lambda x: np.array([(1e12, 7)], "f8,i8").astype("f8,int")["f1"][0],
    "diff in pandas": lambda x: xr.DataArray([-(2 * 10**9), 2 * 10**9]).to_series().diff()[1],
    "in place": multiply_in_place,
    "assignment": assign_times,
    "fill value": lambda x: np.full(2, x[1] * 1e12, int)[0],
    "at": add_at_index,
    "wide operand": lambda x: np.zeros(len(x), int).__iadd__((x * 1e12).astype(int)).max(),
    "narrow sums": lambda x: np.cumsum((x * 1e12).astype(int), out=np.zeros(len(x), int))[-1],
    "narrow maxima": lambda x: np.maximum(0, (x * 1e12).astype(int), np.zeros(len(x), int)).max(),
    "insertion": lambda x: np.insert(np.zeros(3, int), 0, (x * 1e12).astype(int)[1])[0],
    "flat assignment": lambda x: write_large_value(x, lambda a, v: a.flat.__setitem__(..., v)),
    "flat attribute": lambda x: write_large_value(x, lambda a, v: setattr(a, "flat", v)),
    "fill": lambda x: write_large_value(x, lambda a, v: a.fill(v[1, ...])),
    "put": lambda x: write_large_value(x, lambda a, v: np.put(a, [0, 1], v)),
    "putmask": lambda x: write_large_value(x, lambda a, v: np.putmask(a, v > 0, v[1])),
    "place": lambda x: write_large_value(x, lambda a, v: np.place(a, v >= 0, v[1])),
    "list operand": lambda x: write_large_value(x, lambda a, v: a.__iadd__(v.tolist())),
    "reduced maxima": lambda x: write_large_value(x, lambda a, v: v[None].max(0, out=a)),
    "running maxima": lambda x: write_large_value(x, lambda a, v: np.maximum.accumulate(v, out=a)),
    "maxima at": lambda x: write_large_value(x, lambda a, v: np.maximum.at(a, [0, 1], v)),
    "unsigned terms": lambda x: write_large_value(
        x, lambda a, v: v[None].astype("u8").sum(0, out=a)
    ),
    "two outputs": lambda x: write_large_value(x, lambda a, v: np.divmod(v, 1, a, a.copy())),
    "float factor": lambda x: np.multiply(
        np.arange(2), 3e9, out=np.zeros(2, int), casting="unsafe"
    ).max(),
    "divmod with dtype": lambda x: np.divmod((x * 1e12).astype("i8"), 1, dtype=int)[0].max(),
    "take": lambda x: write_large_value(x, lambda a, v: np.take(v, [0, 1], out=a)),
    "compress": lambda x: write_large_value(x, lambda a, v: v.compress([1, 1], 0, a)),
    "choose with output": lambda x: write_large_value(
        x, lambda a, v: np.choose([0, 0], [v], out=a)
    ),
    "concatenate with output": lambda x: write_large_value(
        x, lambda a, v: np.concatenate([v], out=a)
    ),
    "lcm.reduce with output": lambda x: np.lcm.reduce(np.arange(1, 30), out=np.zeros((), int)),
    "field": lambda x: (x * 1e12).astype([("count", int)])["count"].max(),
    "deliberate int32": lambda x: (np.arange(len(x), dtype="int32") ** 3).max(),
    "view": lambda x: TIMES.view(int).mean(),
    "limits": lambda x: sum(np.iinfo(item).max / 4 for item in (int, np.intp, np.long, np.uintp)),
    "index type by name": lambda x: (x * 1e12).astype("intp").max() + TIMES.view("l")[1] // 10**6,
    "divmod": lambda x: divmod(np.full(1, -(2**31)), -1)[0][0],
    "nested field": lambda x: (x * 1e12).astype([("a", [("b", int)])])["a"]["b"].max(),
    "Python integers": lambda x: np.square(10**6) + np.power(10, 12) + np.negative(-(2**31)),
    "booleans": lambda x: ((x > 1) * 10**9 * 7).max() + np.where(x > 1, 10**10, 0).sum(),
    "created types": lambda x: sum_item_sizes(
        *(1, [1], range(2), np.indices([2]), np.tri(2, dtype=int), np.random.randint(2, size=2)),
        *(x.argsort(), x.argmax(), np.where(x)[0], np.digitize(x, [1]), np.count_nonzero(x)),
        *(np.unique_counts(x).counts, pd.Series(x).argsort(), xr.DataArray(x).argmax("dim_0")),
    ),
    "int32 stays": lambda x: sum_item_sizes(x.astype("i4") * 2, np.int32(2) ** 2, np.uint32(2) * 2),
    "captured int32": lambda x: (np.arange(len(x), dtype=narrow_integer) ** 3).max(),
    "int32 work array": lambda x: scipy.optimize.minimize(np.square, [3.0], bounds=[(1, 5)]).fun,
    "downcast": lambda x: pd.to_numeric([2**40], downcast="integer")[0],
    "crosstab": lambda x: pd.crosstab(x // 2, np.sort(x > 1), margins=True).max().sum(),
    "sorted groups": lambda x: pd.Series(x).groupby([np.sort(x) // 2] * 2).count().max(),
    "inserted columns": insert_columns,
    "sample": lambda x: sample_without_replacement(10**4, 5, random_state=0).sum(),
    "index in place": lambda x: scale_in_place(x.argsort()),
    "peaks in place": lambda x: scale_in_place(scipy.signal.find_peaks(x)[0]),
    "dtype of an index": lambda x: (x * 1e10).astype(find_peak_bases(x)["left_bases"].dtype)[1],
    "nonzero in place": lambda x: scale_in_place(np.nonzero(x.reshape(2, -1))[1]),
    "peak widths": lambda x: scipy.signal.peak_widths(x, scipy.signal.find_peaks(x)[0])[0].sum(),
    "index attribute": lambda x: (scipy.stats.binned_statistic(x, x).binnumber * 10**9).sum(),
    "neighbors": lambda x: scipy.spatial.KDTree(x[:, None]).query([[2.0]])[1][0] ** 5,
    "pair count": lambda x: count_pairs(50_000, 2.0) + count_pairs(70_000, [0.0, 2.0]).sum(),
    "bincount": lambda x: (np.bincount(x.astype(int)) ** 5).sum(),
    "raveled index": lambda x: np.ravel_multi_index(np.unravel_index([7], (3, 4)), (4, 5))[0],
    "partition": lambda x: np.partition(x, np.array([5, 9]))[9],
    "integer order": lambda x: scipy.special.eval_hermite(np.arange(9), 0.5).sum(),
    "scalar order": lambda x: scipy.special.eval_hermite(3, 0.5),
    "ties": lambda x: scipy.stats.kendalltau(x > 1, x[::-1] > 1).pvalue,
    "rank sum": lambda x: scipy.stats.mannwhitneyu(x // 3, x[::-1] // 3.1).pvalue,
    "sparse product": lambda x: (scipy.sparse.csr_array([[1] * 4]) @ np.full(4, 10**9))[0],
    "convolve2d": lambda x: scipy.signal.convolve2d(np.full((1, 3), 10**9), [[1] * 3]).max(),
    "ndimage": lambda x: scipy.ndimage.convolve1d(np.full(3, 1e9).astype(int), [1] * 3).max(),
    "groups": lambda x: pd.Series(np.arange(len(x)) * 10**6).groupby([x // 2, x > 1]).sum().max(),
    "imported aliases": import_aliases,
    "type from getattr": lambda x: sum(
        x.astype(getattr(np, name)).itemsize for name in ("int32", "uint32", "intp")
    ),
    "type in a pattern": match_type,
    "positional type name": lambda x: np.full(2, 3e9, "l")[0] + np.array(x * 1e10, "long").max(),
    "maxsize": lambda x: min(sys.maxsize, 3e9),
    "uint32 seeds": lambda x: np.random.RandomState(
        np.random.SeedSequence(5).generate_state(2)
    ).random(),
    "int32 samples": lambda x: sum_item_sizes(
        np.random.default_rng(0).integers(9, size=2, dtype="i4"),
        np.random.randint(9, dtype=np.int32),
    ),
    "offset of an index array": lambda x: (
        scipy.signal.find_peaks(x, prominence=0)[1]["right_bases"] + (2**31 - 9)
    ).mean(),
    "offset of an index": lambda x: next(map(np.argmax, [x])) + (2**31 - 1),
    "collected counts": lambda x: (pd.DataFrame(x).apply(np.count_nonzero) ** 3)[0],
    "int32 output array": measure_distances,
    "returned peak bases": measure_peaks,
    "returned predecessors": measure_paths,
    "largest float index": lambda x: assign_to_indexes(x, np.array([2**31 - 0.5])),
    "smallest float index": lambda x: assign_to_indexes(x, np.array([-(2**31) - 0.5])),
    "undefined float indexes": lambda x: assign_to_indexes(x, np.array([7, np.nan, np.inf, 1e20])),
    "type name in a variable": lambda x: sum(
        float((x * 1e10).astype(name).max()) for name in ("intp", "uintp", "long")
    ),
    "repeated offsets": lambda x: (find_peak_bases(x)["left_bases"] + 10**9 + 10**9 + 10**9)[0],
    "repeated scalar offsets": lambda x: next(map(np.argmax, [x])) - 10**9 - 10**9 - 10**9,
    "int32 offset": lambda x: (find_peak_bases(x)["left_bases"] + np.int32(2**31 - 1))[-1],
    "positional sample type": lambda x: np.random.default_rng(0).integers(0, 9, 2, "i4").itemsize,
    "maxsize as a bound": lambda x: np.random.default_rng(0).integers(sys.maxsize),
    "histogram of large floats": lambda x: np.histogram(x * 1e12, 9, (0, 1e11))[0].sum(),
    "downcast of large floats": lambda x: pd.to_numeric(
        pd.Series([3e9, 1.0]), downcast="integer"
    ).sum(),
}
INT32_RESULTS: dict[str, Callable[[Any], Any]] = {
    "label": lambda x: scipy.ndimage.label(x > 2)[0],
    "imported label": lambda x: label(x > 2)[0],
    "distances": lambda x: scipy.ndimage.distance_transform_cdt(x > 1),
    "components": lambda x: scipy.sparse.csgraph.connected_components(np.eye(3))[1],
    "traversal": lambda x: scipy.sparse.csgraph.breadth_first_order(create_graph(x), 0)[0],
    "flow": lambda x: scipy.sparse.csgraph.maximum_flow(
        (create_graph(x) * 9).astype("int32"), 0, 3
    ).flow.toarray(),
    "sparse nonzero": lambda x: create_graph(x).nonzero()[0],
    "sparse nonzero by column": lambda x: create_graph(x).tocsc().nonzero()[0],
    "sparse counts": lambda x: create_graph(x).count_nonzero(axis=1),
    "codes of vq": lambda x: scipy.cluster.vq.vq(x[:9], x[:3])[0],
    "leaves": lambda x: scipy.cluster.hierarchy.leaves_list(
        scipy.cluster.hierarchy.linkage(x[:9, None])
    ),
    "pivots": lambda x: scipy.linalg.qr(x[:9].reshape(3, 3), pivoting=True)[-1],
    "unique": lambda x: pd.unique(x.astype("int32")),
    "nullable": lambda x: pd.Series([1, 2], dtype="Int32").to_numpy(),
    "category codes": lambda x: pd.Categorical(np.arange(40_000)).codes,
    "level codes": lambda x: pd.MultiIndex.from_arrays([np.arange(40_000)]).codes[0],
}
FUNCTIONS |= {
    f"int32 {name}": lambda x, function=function: scale_maximum(function(x))
    for name, function in INT32_RESULTS.items()
}
HELD_INDEX_FUNCTIONS: dict[str, Callable[[Any], Any]] = {
    "inner": lambda x: np.inner(x, x),
    "einsum": lambda x: np.einsum("i,i", x, x),
    "convolve": lambda x: np.convolve(x, x).max(),
    "multi_dot": lambda x: np.linalg.multi_dot([x, x]),
    "lcm.reduce": lambda x: np.lcm.reduce(x[-12::3]),
    "sparse product": lambda x: (scipy.sparse.csr_array(x[None]) @ x)[0],
    "filter": lambda x: scipy.ndimage.convolve1d(x, [10**7] * 3).max(),
    "quotient": lambda x: (x // 2 * 10**9).max(),
    "remainder": lambda x: (x % np.int16(7) * 10**9).max(),
    "masked bits": lambda x: ((x & 7) * 10**9).max(),
    "int32 factor": lambda x: np.int32(10**9) * x[-1],
}
FUNCTIONS |= {
    f"{name} of held indexes": functools.partial(apply_to_held_indexes, function=function)
    for name, function in HELD_INDEX_FUNCTIONS.items()
}
FAILING_FUNCTIONS: dict[str, Callable[[Any], Any]] = {
    "signature": lambda x: np.divmod((x * 1e12).astype("i8"), 1, signature="ll->ll")[0].max(),
    "take": lambda x: x.take(np.array([2**32 + 1]))[0],
    "subscript": lambda x: x[np.array([2**32 + 1])][0],
    "unsigned subscript": lambda x: x[np.array([2**32 + 1], "u8")][0],
    "put": lambda x: np.put(x, np.array([2**32 + 1]), 0),
    "at": lambda x: np.add.at(x, np.array([2**32 + 1]), 1),
    "repeat": lambda x: np.repeat(x[:1], np.array([2**32 + 1])).size,
    "float64": lambda x: assign_to_indexes(x, np.array([2.0**31])),
    "strided float64": lambda x: assign_to_indexes(x, np.full(6, -(2.0**31) - 1)[::2]),
    "float32": lambda x: assign_to_indexes(x, np.full(9, 3e9, np.float32)),
    "long double": lambda x: assign_to_indexes(x, np.full(9, 3e9, np.longdouble)),
    "complex": lambda x: assign_to_indexes(x, np.full(9, 3e9, complex)),
    "offsets in place": add_offsets_in_place,
}
