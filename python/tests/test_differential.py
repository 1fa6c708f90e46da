"""Random chains of operations on random files give xarray's values, dtypes and coordinates.

Each link is compared with xarray's result for the computed previous link, so a difference in the
last digit cannot grow along the chain. `HASHFOLD_SEEDS=START:STOP` selects other seeds.
"""

import operator
import os
import random
from collections.abc import Callable
from pathlib import Path
from typing import Any

import hashfold
import numpy as np
import pytest
import xarray as xr
from hashfold.arrays.array import LazyArray
from hashfold.arrays.expressions import rechunking
from support import PLAIN_OPTIONS

pytestmark = [pytest.mark.usefixtures("cluster"), pytest.mark.filterwarnings("ignore")]

SEEDS = range(*map(int, os.getenv("HASHFOLD_SEEDS", "0:300").split(":")))
DTYPES = ["?", "i1", "i2", "i4", "i8", "u1", "u2", "u4", "u8", "f4", "f4", "f4", "f8", "f8", "f8"]
SCALARS: list[Any] = [0, 1, 2, 3, -1, -7, 300, 70000, 0.5, -2.25, np.inf, -np.inf, np.nan, True]
SCALARS += [np.float32(1.5), np.float64(0.1), np.int8(-3), np.uint16(9), np.int64(5)]
BINARY_FUNCTIONS: list[Any] = [
    *(getattr(operator, name) for name in ("add", "sub", "mul", "truediv", "floordiv", "mod")),
    *(getattr(operator, name) for name in ("lt", "le", "eq", "ne", "gt", "ge")),
    *(np.minimum, np.maximum, np.fmin, np.fmax, np.hypot, np.arctan2),
    *(getattr(operator, name) for name in ("and_", "or_", "xor", "lshift", "rshift")),
    *(np.fmod, np.logical_and, np.logical_or, np.logical_xor),
]
UNARY_NAMES = """absolute arccos arcsin arctan ceil cos deg2rad degrees exp fabs floor isfinite
    isinf isnan log log10 logical_not negative positive rad2deg rint sign sin sqrt square tan tanh
    trunc arccosh arcsinh arctanh invert""".split()  # noqa: SIM905
REDUCTION_NAMES = ["sum", "mean", "min", "max", "std", "var", "count", "any", "all", "median"]

# Draws its parameters from the generator, and only looks at the array's metadata.
Operation = Callable[[Any, random.Random], Any]
OPERATIONS: list[Operation] = []


def register_operation(operation: Operation) -> Operation:
    OPERATIONS.append(operation)
    return operation


def draw_dims(array: Any, generator: random.Random) -> list[str]:
    return generator.sample(array.dims, generator.randint(1, array.ndim))


def draw_operand(array: Any, generator: random.Random) -> Any:
    dim = generator.choice(array.dims)
    match generator.randrange(4):
        case 0:
            return array.roll({dim: 1})
        case 1:
            values = np.arange(array.sizes[dim]) % 3
            return xr.DataArray(values.astype(generator.choice(DTYPES)), dims=dim)
        case _:
            return generator.choice(SCALARS)


def apply_reduction(target: Any, generator: random.Random, *arguments: Any) -> Any:
    name = generator.choice(REDUCTION_NAMES)
    options: dict[str, Any] = {}
    if name not in ("count", "any", "all"):
        options["skipna"] = generator.choice([None, True, False])
    if name in ("std", "var"):
        options["ddof"] = generator.randrange(3)
    if name == "sum" and arguments:
        options["min_count"] = generator.choice([None, None, 2])
    return getattr(target, name)(*arguments, **options)


@register_operation
def select_elements(array: Any, generator: random.Random) -> Any:
    keys = {}
    for dim in draw_dims(array, generator):
        length = array.sizes[dim]
        start, stop = (generator.choice([None, generator.randint(-length, length)]) for _ in "ab")
        choices: list[Any] = [slice(start, stop, generator.choice([1, 1, 2, -1, -3]))] * 2
        choices.append(np.array([generator.random() < 0.7 for _ in range(length)], bool))
        if length > 0:
            indexes = [generator.randrange(-length, length) for _ in range(3)]
            choices += [indexes, indexes[0], xr.DataArray(indexes, dims="point")]
        keys[dim] = generator.choice(choices)
    return array.isel(keys)


@register_operation
def rearrange_elements(array: Any, generator: random.Random) -> Any:
    dim, count = generator.choice(array.dims), generator.randint(-3, 3)
    mode = generator.choice(["constant", "edge", "wrap", "reflect", "symmetric"])
    labels = list(range(-1, array.sizes[dim] + 1))
    choices: list[Callable[[], Any]] = [
        lambda: array.transpose(*generator.sample(array.dims, array.ndim)),
        lambda: array.shift({dim: count}),
        lambda: array.shift({dim: count}, fill_value=1),
        lambda: array.roll({dim: count}),
        lambda: array.diff(dim),
        lambda: array.pad({dim: (abs(count), 1)}, mode=mode),
        lambda: array.stack(cell=draw_dims(array, generator), create_index=False),
        lambda: array.assign_coords({dim: labels[1:-1]}).reindex({dim: labels[::-1]}),
        lambda: array.expand_dims(copy=2),
        lambda: xr.concat([array, array.astype("f4")], generator.choice([dim, "member"])),
        lambda: array.chunk({dim: abs(count) + 1}) if array.chunks is not None else array,
    ]
    return generator.choice(choices)()


@register_operation
def apply_unary_function(array: Any, generator: random.Random) -> Any:
    return getattr(np, generator.choice(UNARY_NAMES))(array)


@register_operation
def apply_binary_function(array: Any, generator: random.Random) -> Any:
    operands = [array, draw_operand(array, generator)]
    generator.shuffle(operands)
    return generator.choice(BINARY_FUNCTIONS)(*operands)


@register_operation
def replace_elements(array: Any, generator: random.Random) -> Any:
    other, dtype = draw_operand(array, generator), generator.choice(DTYPES)
    # NumPy's conversion of a float outside an integer's range is undefined.
    is_defined = array.dtype.kind != "f" or np.dtype(dtype).kind in "bf"
    choices: list[Callable[[], Any]] = [
        lambda: array.where(array > 1),
        lambda: array.where((array < 0) | ~(array < 50), other),
        lambda: xr.where(array == other, other, array),
        lambda: array.fillna(other),
        lambda: array.isnull(),
        lambda: array.isin(generator.sample(SCALARS, 3)),
        lambda: array.clip(generator.choice([None, -1, 0.5, other]), generator.choice([9, 300])),
        lambda: array.round(generator.randint(-1, 2)),
        lambda: array ** generator.choice([0, 1, 2, 3, 0.5, -1.0, 1.5]),
        lambda: (array if is_defined else array.fillna(0).clip(0, 100)).astype(dtype),
        lambda: xr.full_like(array, 3, generator.choice([None, dtype])),
    ]
    return generator.choice(choices)()


@register_operation
def reduce_dims(array: Any, generator: random.Random) -> Any:
    return apply_reduction(array, generator, draw_dims(array, generator))


@register_operation
def compute_quantiles(array: Any, generator: random.Random) -> Any:
    probabilities = generator.choice([0.5, 1, [0, 0.25, 0.9]])
    skipna = generator.choice([None, False])
    # NumPy subtracts neighbors in the array's dtype, which can overflow or round.
    array, dims = array.astype("f8"), draw_dims(array, generator)
    method = generator.choice(["linear", "linear", "hazen", "weibull", "interpolated_inverted_cdf"])
    return array.quantile(probabilities, dims, method=method, skipna=skipna)


@register_operation
def reduce_groups(array: Any, generator: random.Random) -> Any:
    dim, length = generator.choice(array.dims), generator.randint(1, 4)
    labels = xr.DataArray(np.arange(array.sizes[dim]) % length, dims=dim, name=f"{dim}_label")
    match generator.randrange(6):
        case 0:
            return apply_reduction(array.groupby(labels), generator)
        case 1:
            return array.groupby(labels) - array.groupby(labels).max()
        case 2:
            return apply_reduction(array.resample(time=f"{length}D"), generator)
        case 3:
            boundary = generator.choice(["pad", "trim"])
            return apply_reduction(array.coarsen({dim: length}, boundary=boundary), generator)
        case _:
            minimum, center = generator.choice([None, 1]), generator.random() < 0.5
            length = generator.choice([length, array.sizes[dim]])
            windows = array.rolling({dim: length}, min_periods=minimum, center=center)
            return getattr(windows, generator.choice([*REDUCTION_NAMES[:7], "median"]))()


@register_operation
def reduce_with_weights(array: Any, generator: random.Random) -> Any:
    dims = draw_dims(array, generator)
    values = np.arange(array.sizes[dims[0]]) % 4
    weights = xr.DataArray(values.astype(generator.choice(DTYPES)), dims=dims[0])
    name = generator.choice(["dot", "sum", "mean", "var", "std"])
    if name == "dot":
        return xr.dot(array, weights)
    return getattr(array.weighted(weights), name)(dims)


def convert_to_finite(array: Any) -> Any:
    """Next to an infinity, NaN depends on the order in which a library evaluates its formula."""
    return array.where(~np.isinf(array), 0) if array.dtype.kind == "f" else array


@register_operation
def accumulate_elements(array: Any, generator: random.Random) -> Any:
    name = generator.choice(["cumsum", "cumprod", "prod"])
    dims, skipna = draw_dims(array, generator), generator.choice([None, False])
    # Products stay in range, since overflow depends on the order of the factors.
    array = array if name == "cumsum" else array.clip(0, 1)
    return getattr(array, name)(dims, skipna=skipna)


@register_operation
def locate_extrema(array: Any, generator: random.Random) -> Any:
    name, dim = (
        generator.choice(["argmin", "argmax", "idxmin", "idxmax"]),
        generator.choice(array.dims),
    )
    skipna = generator.choice([None, False])
    if name.startswith("arg") and generator.random() < 0.3:
        return getattr(array, name)(array.dims, skipna=skipna)[dim]
    labels = (np.arange(array.sizes[dim]) * 3).astype(generator.choice(["i4", "f4", "f8"]))
    return getattr(array.assign_coords({dim: labels}), name)(dim, skipna=skipna)


@register_operation
def select_ends_of_groups(array: Any, generator: random.Random) -> Any:
    dim, length = generator.choice(array.dims), generator.randint(1, 4)
    labels = xr.DataArray(np.arange(array.sizes[dim]) % length, dims=dim, name=f"{dim}_label")
    groups = array.groupby(labels) if generator.random() < 0.5 else array.resample(time="3D")
    return getattr(groups, generator.choice(["first", "last"]))(generator.choice([None, False]))


def assign_positions(array: Any, dim: str, generator: random.Random) -> Any:
    steps: Any = [generator.choice([1, 1.5, 4]) for _ in range(array.sizes[dim])]
    return array.assign_coords({dim: np.cumsum(generator.choice([steps, [2] * len(steps)]))})


@register_operation
def fill_gaps(array: Any, generator: random.Random) -> Any:
    dim, limit = generator.choice(array.dims), generator.choice([None, None, 1, 2])
    array, name = (
        assign_positions(array, dim, generator),
        generator.choice(["ffill", "bfill", "", ""]),
    )
    # xarray has no implementation without one of the accelerators.
    with xr.set_options(use_bottleneck=True):
        if name:
            return getattr(array.astype(np.result_type(array.dtype, "f4")), name)(dim, limit)
        return array.interpolate_na(dim, limit=limit, max_gap=generator.choice([None, None, 5]))


@register_operation
def interpolate_points(array: Any, generator: random.Random) -> Any:
    points = {}
    for dim in draw_dims(array, generator):
        array = assign_positions(array, dim, generator)
        if array.sizes[dim] < 2 or "site" in array.dims:
            raise ValueError(f"{dim} has no interval, or the points' dimension exists")
        positions = [generator.randrange(4 * array.sizes[dim]) / 2 for _ in range(3)]
        points[dim] = generator.choice(
            [positions, positions[0], xr.DataArray(positions, dims="site")]
        )
    return convert_to_finite(array).interp(points, method=generator.choice(["linear", "nearest"]))


@register_operation
def differentiate_values(array: Any, generator: random.Random) -> Any:
    dim = generator.choice(array.dims)
    array = assign_positions(convert_to_finite(array), dim, generator)
    return array.differentiate(dim, edge_order=generator.choice([1, 2]))


@register_operation
def fit_polynomial(array: Any, generator: random.Random) -> Any:
    dim, degree = generator.choice(array.dims), generator.randrange(3)
    if array.sizes[dim] <= degree or "degree" in array.dims or array.size == 0:
        raise ValueError(f"{dim} is too short for degree {degree}")
    array = assign_positions(convert_to_finite(array), dim, generator).astype("f8")
    fit = array.polyfit(dim, degree, full=True)
    # NumPy picks one of the solutions of a fit with too few values, where lazy arrays give NaN.
    return fit.polyfit_coefficients.where(array.count(dim) > degree).astype("f4")


@register_operation
def compute_weighted_quantiles(array: Any, generator: random.Random) -> Any:
    dims, probabilities = draw_dims(array, generator), generator.choice([0.5, [0, 0.3, 1]])
    weights = xr.DataArray((np.arange(array.sizes[dims[0]]) + 1) % 4 / 2, dims=dims[0])
    weighted = convert_to_finite(array).weighted(weights)
    result = weighted.quantile(probabilities, dim=dims, skipna=generator.choice([None, False]))
    # The error of xarray's cumulative weights grows with the square of the sample count.
    return result.astype("f4")


def draw_values(generator: np.random.Generator, dtype: np.dtype[Any], shape: Any) -> Any:
    if dtype.kind == "f":
        values, specials = generator.normal(0, 20, shape), [np.nan, np.inf, -np.inf, 0, -0.0, 2]
    elif dtype.kind == "b":
        values, specials = generator.random(shape) < 0.5, [False]
    else:
        values = generator.integers(-100 * (dtype.kind == "i"), 100, shape)
        # The greatest unsigned integers are NetCDF's default fill values.
        limits = np.iinfo(dtype)
        specials = [0, max(limits.min, -(1 << 40)), min(limits.max - 1, 1 << 40)]
    is_special = generator.random(shape) < generator.choice([0, 0.05, 0.3, 0.9])
    return np.where(is_special, generator.choice(specials, shape), values).astype(dtype)


def write_files(directory: Path, seed: int) -> xr.DataArray:
    """Writes one array as one to four files of mixed formats, and returns it."""
    generator = np.random.default_rng(seed)
    dims = ["time", "y", "x"][: generator.integers(1, 4)]
    shape = generator.integers(1, [25, 6, 20][: len(dims)]).tolist()
    values = draw_values(generator, np.dtype(generator.choice(DTYPES)), shape)
    coordinates: dict[str, Any] = {
        dim: np.arange(n, dtype="i4") for dim, n in zip(dims, shape, strict=True)
    }
    coordinates["time"] = xr.date_range("2000-01-01", periods=shape[0], unit="ns")
    array = xr.DataArray(values, coordinates, dims, name="field")
    cuts = sorted({0, shape[0], *generator.integers(0, shape[0], generator.integers(4)).tolist()})
    for index, name in enumerate(generator.permutation(len(cuts) - 1)):
        part, path = array[cuts[index] : cuts[index + 1]].to_dataset(), directory / str(name)
        chunk_shape = tuple(
            generator.integers(
                np.add(part.field.shape, 2) // 3, np.add(part.field.shape, 1)
            ).tolist()
        )
        is_classic_dtype = values.dtype.kind != "u" and values.dtype != np.int64
        match generator.integers(4 + is_classic_dtype):
            case 0:
                encoding = {"field": {"chunksizes": chunk_shape, "zlib": True}}
                part.to_netcdf(path, engine="netcdf4", encoding=encoding)
            case 1:
                part.to_netcdf(path, engine="h5netcdf")
            case 4:
                part.to_netcdf(path, engine="scipy", unlimited_dims=["time"])
            case version:
                encoding = {"field": {"chunks": chunk_shape}}
                part.to_zarr(path, zarr_format=int(version), consolidated=False, encoding=encoding)
    return array


def compute_expected(operation: Operation, operand: xr.DataArray, seed: float) -> Any:
    with xr.set_options(**PLAIN_OPTIONS):
        if operation is not compute_quantiles:
            return operation(operand, random.Random(seed))
        # NumPy's quantile is NaN next to an infinity, so this takes the limit of large numbers.
        low, high = (
            operation(operand.astype("f8").clip(*limits), random.Random(seed))
            for limits in ((-1e300, 1e200), (-1e200, 1e300))
        )
        infinities = (high * np.inf).where(np.sign(low) == np.sign(high))
        return high.where(low == high, infinities)


def assert_close(actual: xr.DataArray, expected: xr.DataArray, operand: xr.DataArray) -> None:
    assert (actual.dtype, actual.dims) == (expected.dtype, expected.dims)
    xr.testing.assert_equal(actual.coords.to_dataset(), expected.coords.to_dataset())
    if expected.dtype.kind != "f":
        return np.testing.assert_array_equal(actual.values, expected.values)
    # NumPy's sums, unlike the kernels', have errors in proportion to their largest term.
    terms = np.abs(operand.values.astype(np.float64))
    tolerance = 1e-5 if np.float32 in (operand.dtype, expected.dtype) else 1e-12
    tolerance = 2e-3 if expected.dtype == np.float16 else tolerance
    scale = terms[np.isfinite(terms)].max(initial=0)
    np.testing.assert_allclose(actual.values, expected.values, tolerance, tolerance * scale)


@pytest.mark.parametrize("seed", SEEDS)
def test_chain_of_operations_agrees_with_xarray(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, seed: int
) -> None:
    if seed % 3 == 0:
        # These small arrays then pass through stages, as large ones do.
        monkeypatch.setattr(rechunking, "LINE_BLOCK_ELEMENTS", 200)
        monkeypatch.setattr(rechunking, "RECHUNK_FAN_IN", 2)
    eager = write_files(tmp_path, seed)
    lazy = hashfold.open_dataset(tmp_path / "*").field
    xr.testing.assert_identical(lazy.compute(), eager)
    generator = random.Random(seed)
    for _ in range(8):
        operation, operation_seed = generator.choice(OPERATIONS), generator.random()
        try:
            expected = compute_expected(operation, eager, operation_seed)
        except (ArithmeticError, AttributeError, LookupError, TypeError, ValueError):
            continue
        # Where xarray gives booleans and NaN as objects, lazy arrays give floats.
        expected = expected.astype("f8") if expected.dtype.kind == "O" else expected
        print(operation.__name__, operation_seed, eager.dtype, dict(eager.sizes))
        try:
            result = operation(lazy, random.Random(operation_seed))
            actual = result.compute()
        except (hashfold.StepFailedError, hashfold.UnsupportedOperationError) as error:
            # An integer beyond the documented limit needs a large operand, or wraps around zero.
            is_large = np.abs(eager.values.astype(np.float64)).max(initial=0) > 1 << 17
            assert "too large" in str(error) and (
                is_large or np.uint64 in (eager.dtype, expected.dtype)
            )
            continue
        assert_close(actual, expected, eager)
        if not isinstance(result.data, LazyArray):
            # xarray itself creates a result that depends on no value.
            assert eager.size == 0
            break
        # NumPy's reductions of float16 overflow and lose most digits.
        lazy, eager = (
            item.astype("f4") if item.dtype == "f2" else item for item in (result, actual)
        )
