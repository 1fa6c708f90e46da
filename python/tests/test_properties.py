"""Random files and keys give the results of plain xarray and NumPy."""

import math
import tempfile
from collections.abc import Callable
from pathlib import Path
from typing import Any

import hashfold
import numpy as np
import pytest
import xarray as xr
from hashfold.arrays.array import convert_to_lazy
from hypothesis import HealthCheck, given, settings
from hypothesis import strategies as st
from hypothesis.extra import numpy as numpy_strategies
from support import assert_agreement, write_and_open

pytestmark = [
    pytest.mark.usefixtures("cluster"),
    pytest.mark.filterwarnings("ignore::RuntimeWarning"),
]

SETTINGS = settings(max_examples=150, deadline=None, suppress_health_check=list(HealthCheck))
OPERATIONS: list[Callable[[Any, list[str]], Any]] = [
    lambda array, dims: array,
    lambda array, dims: array.sum(dims),
    lambda array, dims: array.mean(dims),
    lambda array, dims: array.mean(dims, skipna=False),
    lambda array, dims: array.min(dims),
    lambda array, dims: array.max(dims),
    lambda array, dims: array.std(dims),
    lambda array, dims: array.count(dims),
    # The dtype of `numpy.nanquantile` depends on whether its first slice is all NaN.
    lambda array, dims: array.quantile([0.25, 1], dims).astype(np.float64),
    lambda array, dims: (array * 2 - array.max(dims)).where(array > 50),
    lambda array, dims: array.weighted(array[dims[0]] + 0.5).mean(dims),
    lambda array, dims: array.rolling({dims[0]: 2}, min_periods=1).mean(),
    lambda array, dims: array.coarsen({dims[0]: 3}, boundary="pad").mean(),
    lambda array, dims: array.groupby(array[dims[0]] % 3).mean(),
    lambda array, dims: array.isel({dim: slice(None, None, -2) for dim in dims}).T,
]


def draw_chunk_shape(data: st.DataObject, shape: tuple[int, ...]) -> tuple[int, ...]:
    return tuple(data.draw(st.integers(math.ceil(length / 4), length)) for length in shape)


def write_random_file(data: st.DataObject, path: Path) -> None:
    shape = data.draw(numpy_strategies.array_shapes(min_dims=1, max_dims=4, max_side=19))
    generator = np.random.default_rng(data.draw(st.integers(0, 1 << 32)))
    stored_dtype = np.dtype(
        data.draw(st.sampled_from(["i1", "u1", "i2", "u2", "i4", "i8", "f4", "f8"]))
    )
    values = generator.uniform(1, 100, shape).astype(stored_dtype)
    attributes: dict[str, Any] = {}
    marker_name = data.draw(st.sampled_from([None, "_FillValue", "missing_value"]))
    if marker_name is not None:
        attributes[marker_name] = stored_dtype.type(127)
    if marker_name is not None or stored_dtype.kind == "f":
        mask_shape = [data.draw(st.sampled_from([1, length])) for length in shape]
        is_missing = generator.random(mask_shape) < data.draw(st.sampled_from([0, 0.1, 0.9, 1]))
        values = np.where(is_missing, 127 if marker_name else np.nan, values).astype(stored_dtype)
    packing_type = data.draw(st.sampled_from([np.float32, np.float64]))
    for name in data.draw(st.sets(st.sampled_from(["scale_factor", "add_offset"]))):
        attributes[name] = packing_type(generator.uniform(0.5, 2))

    dims = [f"x{axis}" for axis in range(len(shape))]
    coordinates = {
        dim: np.arange(length, dtype=np.int32) for dim, length in zip(dims, shape, strict=True)
    }
    dataset = xr.Dataset({"field": (dims, values, attributes)}, coordinates)
    chunk_shape, is_compressed = draw_chunk_shape(data, shape), data.draw(st.booleans())
    is_classic_dtype = stored_dtype.kind != "u" and stored_dtype != np.int64
    match data.draw(
        st.sampled_from(["chunked", "contiguous", "zarr"] + ["classic"] * is_classic_dtype)
    ):
        case "chunked":
            encoding = {"chunksizes": chunk_shape, "zlib": is_compressed, "shuffle": is_compressed}
            dataset.to_netcdf(path, engine="netcdf4", encoding={"field": encoding})
        case "contiguous":
            dataset.to_netcdf(path, engine="h5netcdf")
        case "classic":
            dataset.to_netcdf(path, format="NETCDF3_64BIT", unlimited_dims=dims[:is_compressed])
        case _:
            version = data.draw(st.sampled_from([2, 3]))
            encoding = {"chunks": chunk_shape} | ({} if is_compressed else {"compressors": None})
            dataset.to_zarr(
                path, zarr_format=version, consolidated=False, encoding={"field": encoding}
            )


@pytest.mark.filterwarnings("ignore")
@SETTINGS
@given(st.data())
def test_operations_on_random_files_agree_with_xarray(data: st.DataObject) -> None:
    with tempfile.TemporaryDirectory() as directory:
        path = Path(directory, "data")
        write_random_file(data, path)
        eager = xr.load_dataset(path, engine="zarr" if path.is_dir() else "netcdf4")
        chunks = dict(zip(eager.field.dims, draw_chunk_shape(data, eager.field.shape), strict=True))
        lazy = hashfold.open_dataset(path, chunks=data.draw(st.sampled_from([None, chunks])))
        xr.testing.assert_identical(lazy.compute(), eager)
        operation = data.draw(st.sampled_from(OPERATIONS))
        dims = data.draw(st.lists(st.sampled_from(eager.field.dims), min_size=1, unique=True))
        tolerance = 1e-3 if eager.field.dtype == np.float32 else 1e-10
        assert_agreement(lambda item: operation(item.field, dims), lazy, eager, tolerance)


@SETTINGS
@given(st.data())
def test_indexing_and_reshaping_agree_with_numpy(data: st.DataObject) -> None:
    shape = data.draw(numpy_strategies.array_shapes(max_dims=4, max_side=6))
    expected: Any = np.arange(math.prod(shape), dtype=np.int32).reshape(shape)
    with tempfile.TemporaryDirectory() as directory:
        chunks = {f"x{axis}": item for axis, item in enumerate(draw_chunk_shape(data, shape))}
        result = write_and_open(Path(directory, "data.nc"), expected, chunks=chunks).data
        array_shape = data.draw(numpy_strategies.array_shapes(max_dims=2, max_side=3))
        key = []
        for length in shape:
            indexes = st.integers(-length, length - 1)
            arrays = numpy_strategies.arrays(np.intp, array_shape, elements=indexes)
            key += [None] * data.draw(st.booleans()) + [
                data.draw(st.slices(length) | indexes | arrays)
            ]
        result, expected = result[tuple(key)], expected[tuple(key)]
        new_shape = data.draw(st.permutations([*expected.shape, 1]))
        np.testing.assert_array_equal(
            result.reshape(new_shape).compute(), expected.reshape(new_shape), strict=True
        )


def round_exact_sum(terms: Any) -> float:
    """Python divides integers with correct rounding."""
    ratios = (float(term).as_integer_ratio() for term in terms)
    total = sum((numerator << 1074) // denominator for numerator, denominator in ratios)
    try:
        return total / (1 << 1074)
    except OverflowError:
        return math.inf if total > 0 else -math.inf


@SETTINGS
@given(st.data())
def test_sums_are_correctly_rounded(data: st.DataObject) -> None:
    shape = data.draw(numpy_strategies.array_shapes(min_dims=2, max_dims=2, max_side=40))
    numbers = st.floats(allow_nan=False, allow_infinity=False)
    values = data.draw(numpy_strategies.arrays(np.float64, shape, elements=numbers))
    # Cancellation exposes any lost low-order bit.
    values = np.concatenate([values, -values[: data.draw(st.integers(0, shape[0]))]])
    array = xr.DataArray(convert_to_lazy(values))
    chunks = dict(zip(array.dims, draw_chunk_shape(data, values.shape), strict=True))
    array = array.chunk(chunks, chunked_array_type="hashfold")
    sums = xr.Dataset({"columns": array.sum("dim_0"), "total": array.sum()}).compute()
    assert sums.columns.values.tolist() == [round_exact_sum(column) for column in values.T]
    assert sums.total.item() == round_exact_sum(values.flat)
