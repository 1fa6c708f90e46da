"""NumPy's and Dask's array functions give their own results on lazy arrays."""

from collections.abc import Callable
from typing import Any

import dask.array
import hashfold
import numpy as np
import pytest
import scipy.special
import xarray as xr
from hashfold.arrays import manager
from hashfold.arrays.array import LazyArray, convert_to_lazy
from hashfold.arrays.operations import factorizations

pytestmark = [pytest.mark.usefixtures("cluster"), pytest.mark.filterwarnings("ignore")]

VALUES = np.random.default_rng(0).normal(0, 20, (6, 7, 10))
SPECIAL_VALUES = np.array([np.nan, np.inf, -np.inf, -0.0, 0, 1, -2.5])


def assign_items(array: Any, key: Any, get_value: Callable[[Any], Any]) -> Any:
    result = array.copy()
    result[key] = get_value(array)
    return result - array


def update_where_positive(array: Any) -> Any:
    result = array * 1
    result[array > 0] -= 100
    result[array < -10] = 7
    counts, mask = np.ones_like(array, "i2"), array > 3
    counts[mask] = array[mask]
    return result + counts


FUNCTIONS: list[Callable[[Any], Any]] = [
    lambda x: np.nan_to_num(x[0, :, 0] * SPECIAL_VALUES, nan=3, posinf=4),
    lambda x: np.signbit(x[0, :, 0] * SPECIAL_VALUES)[1:],
    lambda x: np.copysign(x[..., 0], SPECIAL_VALUES[1:2]),
    lambda x: np.isclose(x[..., 0] * SPECIAL_VALUES, x[..., 1] * SPECIAL_VALUES, 0.5, 1, True),
    lambda x: np.sort(x[..., 0] * SPECIAL_VALUES, 1),
    lambda x: np.diff(x, 2, 1),
    lambda x: np.roll(x, (2, -13), (0, 2)) + np.roll(x, 5),
    lambda x: np.tile(np.repeat(x, [1, 0, 2, 1, 1, 3], 0), (2, 1, 1, 2)).swapaxes(0, 2).T,
    lambda x: np.vstack([np.hstack([x[0], x[1]]), np.append(x[0, 0], x[1, 1])]),
    lambda x: np.average(x, 1, np.arange(7)) + np.ptp(x, 1) + np.count_nonzero(x > 0, 1),
    lambda x: np.percentile(x, [10, 50], 1),
    lambda x: np.tensordot(x, VALUES.T, ([2, 0], [0, 2])),
    lambda x: np.dot(x, x.swapaxes(1, 2)),
    lambda x: x @ VALUES[0].T @ x[0, :, 0],
    lambda x: np.einsum("bij,kj", x, x[0]) + np.outer(x[0, 0, :7], x[1, 1, :7]),
    lambda x: scipy.special.erf(x / 20) + scipy.special.erfc(x.astype("f4") / 20),
    lambda x: np.fft.fft(x, axis=1),
    lambda x: np.fft.fftshift(np.fft.fftn(x.astype("f4"), axes=(0, 2), norm="ortho")),
    lambda x: np.fft.ifft(np.fft.ifftshift(np.fft.fft(x, 13) * 1j, -1), 9, norm="forward"),
    lambda x: np.fft.irfft(np.fft.rfft(x) * (2 + 1j)) + np.fft.irfft(np.fft.rfft(x), 11)[..., 1:],
    lambda x: np.fft.irfft2(np.fft.rfft2(x.astype("i2"), (5, 12)).conj()),
    lambda x: np.angle(np.exp(x * 0.1j) / (x[0] + 3j) ** 2) + abs(np.nanmean(x - 2j, 0)),
    lambda x: assign_items(x, (slice(1, 4), [5, 0, 5]), lambda x: x[:3, :3]),
    lambda x: assign_items(x, ([0, 1, 2, 3, 4, 5], ..., [1, 2, 3, 4, 5, 6]), lambda x: x[0, :, 0]),
    lambda x: assign_items(x, (2, None, slice(None, None, -1)), lambda x: x[:1, None]),
    lambda x: assign_items(x, ..., lambda x: 3) + assign_items(x, (1, 2, 3), lambda x: x[0, 0, 0]),
    update_where_positive,
    lambda x: np.nanpercentile(x.round().astype("f4"), 50, 1),
    lambda x: np.angle(x.astype("i1") * 0.1j + 1, deg=True),
]


@pytest.mark.parametrize("index", range(len(FUNCTIONS)))
def test_function_agrees_with_numpy(index: int) -> None:
    expected = FUNCTIONS[index](VALUES)
    actual = FUNCTIONS[index](convert_to_lazy(VALUES).rechunk((4, 3, -1)))
    assert isinstance(actual, LazyArray)
    tolerance = 1e-4 if expected.dtype == np.complex64 else 1e-7
    np.testing.assert_allclose(actual.compute(), expected, tolerance, tolerance, strict=True)


def test_joint_histogram_of_float32_has_the_edges_of_numpy() -> None:
    values = np.arange(11, dtype="f4") / 10
    lazy: Any = convert_to_lazy(values)
    counts: Any
    counts, *edges = np.histogram2d(lazy, lazy)
    for actual, expected in zip(
        [counts.compute(), *edges], np.histogram2d(values, values), strict=True
    ):
        np.testing.assert_array_equal(actual, expected, strict=True)


def test_spectrum_is_a_lazy_variable() -> None:
    array = xr.DataArray(convert_to_lazy(VALUES), dims=["time", "y", "x"])
    spectrum = array.copy(data=dask.array.fft.fft(array.data)).chunk(time=2)
    dataset = xr.Dataset({"mean": spectrum.mean("time"), "power": abs(spectrum) ** 2}).compute()
    np.testing.assert_allclose(dataset["mean"], np.fft.fft(VALUES).mean(0))
    np.testing.assert_allclose(dataset.power, abs(np.fft.fft(VALUES)) ** 2)
    np.testing.assert_allclose(spectrum.values, np.fft.fft(VALUES))
    with pytest.raises(hashfold.UnsupportedOperationError):
        spectrum.median()


@pytest.mark.parametrize("shape", [(401, 7), (7, 90), (2, 2), (3, 3), (30, 1), (80, 40)])
@pytest.mark.parametrize("scale", [1, 1e-200])
def test_factorizations_agree_with_numpy(
    monkeypatch: pytest.MonkeyPatch, shape: tuple[int, int], scale: float
) -> None:
    monkeypatch.setattr(factorizations, "BATCH_ELEMENTS", 1)
    matrix = np.random.default_rng(0).normal(size=shape) * np.logspace(0, -9, shape[1])
    matrix[:, shape[1] // 2] = matrix[:, 0]
    lazy: Any = convert_to_lazy(matrix * scale)
    u, s, v = manager.ChunkManager().compute(*np.linalg.svd(lazy, full_matrices=False))
    np.testing.assert_allclose(s / scale, np.linalg.svd(matrix)[1], 0, 1e-13)
    np.testing.assert_allclose(u * (s / scale) @ v, matrix, 0, 1e-13)
    for basis in (u.T, v):
        np.testing.assert_allclose(basis @ basis.T, np.eye(len(s)), 0, 1e-13)
    if shape[0] >= shape[1]:
        q, r = manager.ChunkManager().compute(*np.linalg.qr(lazy))
        np.testing.assert_allclose(q @ np.triu(r / scale), matrix, 0, 1e-13)


@pytest.mark.parametrize("shape", [(5, 5), (300_000, 3)])
def test_qr_is_that_of_numpy_with_a_positive_diagonal(shape: tuple[int, int]) -> None:
    matrix = np.random.default_rng(0).normal(size=shape)
    lazy: Any = convert_to_lazy(matrix)
    q, r = manager.ChunkManager().compute(*np.linalg.qr(lazy))
    expected_q, expected_r = np.linalg.qr(matrix)
    signs = np.sign(np.diag(expected_r))
    np.testing.assert_allclose(q, expected_q * signs, 0, 1e-11)
    np.testing.assert_allclose(r, expected_r * signs[:, None], 0, 1e-10)


def test_automatic_chunks_have_at_most_128_mib() -> None:
    array = xr.DataArray(convert_to_lazy(np.broadcast_to(np.float32(0), (1461, 180, 360))))
    assert array.chunk(dim_0=-1, dim_1="auto", dim_2="auto").data.chunksize == (1461, 60, 360)
    assert array.chunk(dim_0="1MB").data.chunksize == (3, 180, 360)
    unified = xr.unify_chunks(array.chunk(dim_1=100), array[0].chunk(dim_1=90))
    assert [item.chunksizes["dim_1"] for item in unified] == [(90, 10, 80)] * 2


def test_interpolation_in_one_point_agrees_with_numpy() -> None:
    actual: Any = np.interp(convert_to_lazy(SPECIAL_VALUES), [1], [5], left=2)
    np.testing.assert_array_equal(actual.compute(), np.interp(SPECIAL_VALUES, [1], [5], left=2))


@pytest.mark.parametrize("bins", [4, [0, 1, 2, 3, 4]])
def test_histogram_with_weights_that_are_not_finite_agrees_with_numpy(bins: Any) -> None:
    values = np.array([-1, 0.5, 1.5, 1.5, 3.5, 9, np.nan])
    for index, weight in [(0, np.inf), (2, np.nan), (2, -np.inf), (5, np.nan), (6, np.inf)]:
        weights = np.where(np.arange(7) == index, weight, 1)
        actual: Any
        actual, expected = (
            np.histogram(convert(values), bins, (0, 4), weights=convert(weights))[0]
            for convert in (convert_to_lazy, np.asarray)
        )
        np.testing.assert_array_equal(actual.compute(), expected)


def test_svd_of_nan_fails() -> None:
    for factor in np.linalg.svd(convert_to_lazy(np.where(VALUES[0] > 30, np.nan, VALUES[0]))):
        with pytest.raises(hashfold.StepFailedError, match="svd has NaN or infinity"):
            factor.compute()


def test_average_with_zero_weights_fails() -> None:
    average: Any = np.average(convert_to_lazy(VALUES[0, :2]), 0, [1, -1])
    with pytest.raises(hashfold.StepFailedError, match="average sum to zero"):
        average.compute()


def test_overlap_refuses_a_negative_axis() -> None:
    with pytest.raises(hashfold.InvalidInputError, match=r"the axes \[-1\]"):
        convert_to_lazy(VALUES).map_overlap(np.negative, {-1: 1}, dtype=float)
