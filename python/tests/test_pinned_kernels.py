"""Pinned kernels reproduce the computation hashes and bytes of their release.

`fixtures/kernels-1.json` holds what `describe_results` returned with the package of commit e766293,
whose module is `fixtures/kernels-1.wasm`. `fixtures/kernels-4.json` is from commit 437c4ec. Never
regenerate any of them with a later package.
"""

import json
from collections.abc import Callable
from pathlib import Path
from typing import Any

import hashfold
import numpy as np
import pytest
import scipy.io
import xarray as xr
from hashfold import _native
from hashfold.arrays import kernels

FIXTURE_DIRECTORY = Path(__file__).parent / "fixtures"
RESULTS: dict[str, Callable[[Any], Any]] = {
    "median": lambda data: data.unbounded.median("x"),
    "trend": lambda data: hashfold.fit_trend(data.plain, "time").slope,
    "trend of integers": lambda data: hashfold.fit_trend(data.plain, "x").intercept,
    "valid range": lambda data: data.ranged.mean(),
    "packed": lambda data: data.packed.mean("time"),
    "unsigned": lambda data: data.unsigned.max("x"),
    "variance": lambda data: data.counts.var("x", ddof=3),
    "deviation": lambda data: data.plain.std("time", skipna=False),
    "angles": lambda data: np.deg2rad(data.counts),
    "division": lambda data: (data.counts // data.counts.max()) ** 2 > 0,
    "product": lambda data: xr.dot(data.counts, data.x),
    "rolling": lambda data: data.plain.rolling(time=3).mean(),
    "anomaly": lambda data: (
        (data.plain.groupby("time.month") - data.plain.groupby("time.month").mean())
        .weighted(data.x)
        .mean("x")
    ),
}
# The fifth revision corrected these.
LATER_RESULTS: dict[str, Callable[[Any], Any]] = {
    "masked operand": lambda data: data.plain * np.ma.array([1, 2, 3], mask=[False, True, False]),
    "nearest": lambda data: data.plain.assign_coords(x=[0.1, 0.2, 0.7]).interp(
        x=[0.1 / 2 + 0.2 / 2], method="nearest"
    ),
    "parabola": lambda data: data.ranged.polyfit("x", 2).polyfit_coefficients,
}


def write_file(path: Path, first_day: int) -> None:
    """SciPy's writer adds nothing, such as a version, that would change the file's hash."""
    days = np.arange(first_day, first_day + 20)
    counts = np.add.outer(days**2 % 17, [0, 5, 9])
    variables: dict[str, Any] = {
        "time": (days.astype("f8"), {"units": "days since 2000-01-01"}),
        "x": (np.array([1, 2, 4], "i4"), {}),
        "plain": (counts / 7 + 1e5, {}),
        "unbounded": (counts + np.array([0, 0, np.inf]), {}),
        "ranged": (counts.astype("f4"), {"valid_max": np.float32(9)}),
        "packed": (
            counts.astype("i2"),
            {"scale_factor": np.float32(0.1), "_FillValue": np.int16(9)},
        ),
        "unsigned": (-counts.astype("i1"), {"_Unsigned": "true"}),
        "counts": (counts.astype("i2"), {}),
    }
    with scipy.io.netcdf_file(path, "w") as file:
        file.createDimension("time", 20)
        file.createDimension("x", 3)
        for name, (values, attributes) in variables.items():
            dims = (name,) if values.ndim == 1 else ("time", "x")
            variable = file.createVariable(name, values.dtype, dims)
            variable[:] = values
            for key, value in attributes.items():
                setattr(variable, key, value)


def describe_results(
    client: hashfold.Client, directory: Path, results: dict[str, Callable[[Any], Any]] = RESULTS
) -> dict[str, list[str]]:
    """The hash of each result's bytes, and then its computation hashes."""
    for first_day in (0, 20):
        write_file(directory / f"{first_day}.nc", first_day)
    dataset = hashfold.open_dataset(directory / "*.nc")
    hashes = {}
    for name, operation in results.items():
        hashes[name] = [_native.hash_blob(operation(dataset).values.tobytes())]
        assert client.last_job is not None
        hashes[name] += sorted(item.computation for item in client.last_job.get_results().values())
    return hashes


def test_first_kernels_reproduce_their_release(
    cluster: hashfold.Client, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(kernels, "_pinned_hash", hashfold.KERNELS_HASH)
    expected = json.loads((FIXTURE_DIRECTORY / "kernels-1.json").read_text())
    current = describe_results(cluster, tmp_path)
    corrected_names = {name for name in expected if current[name][0] != expected[name][0]}
    assert corrected_names >= {"angles", "median", "trend", "valid range", "variance"}
    assert not corrected_names & {"anomaly", "deviation", "packed", "rolling", "unsigned"}

    [first_hash] = cluster.put_paths(FIXTURE_DIRECTORY / "kernels-1.wasm")
    hashfold.pin_kernels(first_hash)
    assert describe_results(cluster, tmp_path) == expected


def test_first_kernels_keep_their_squares_and_missing_labels(
    cluster: hashfold.Client, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    [first_hash] = cluster.put_paths(FIXTURE_DIRECTORY / "kernels-1.wasm")
    monkeypatch.setattr(kernels, "_pinned_hash", first_hash)
    write_file(tmp_path / "0.nc", 0)
    counts = hashfold.open_dataset(tmp_path / "0.nc").counts
    assert np.square(counts > 3).dtype == bool
    for labels in ([0, np.nan, 2], [np.nan, 1, 2]):
        assert np.isnan(hashfold.fit_trend(counts.assign_coords(x=labels), "x").slope.values).all()


def test_fourth_kernels_reproduce_their_release(
    cluster: hashfold.Client, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(kernels, "_pinned_hash", hashfold.KERNELS_HASH)
    expected = json.loads((FIXTURE_DIRECTORY / "kernels-4.json").read_text())
    current = describe_results(cluster, tmp_path, RESULTS | LATER_RESULTS)
    assert {name for name in expected if current[name][0] != expected[name][0]} == {*LATER_RESULTS}

    (tmp_path / "kernels.wasm").write_bytes(_native.KERNELS.removesuffix(b"\0\12\10revision5"))
    assert cluster.put_paths(tmp_path / "kernels.wasm") == [kernels.FOURTH_KERNELS_HASH]
    hashfold.pin_kernels(kernels.FOURTH_KERNELS_HASH)
    assert describe_results(cluster, tmp_path, RESULTS | LATER_RESULTS) == expected
