"""Results keep the bytes of earlier releases unless a correction changed them.

`fixtures/kernels-1.json` holds what `describe_results` returned with the package of commit e766293,
whose module is `fixtures/kernels-1.wasm`. `fixtures/kernels-4.json` is from commit 437c4ec, and
`fixtures/kernels-5.json` from c489607. The package of e766293 also wrote the graphs in
`fixtures/kernels-1-graphs`. Never regenerate any of them with a later package.
"""

import json
import subprocess
from collections.abc import Callable
from pathlib import Path
from typing import Any

import hashfold
import numpy as np
import pytest
import scipy.io
import xarray as xr
from hashfold import _native
from hashfold.arrays.planning import kernels
from hashfold.cluster import find_executable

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


def test_results_differ_from_earlier_releases_only_by_corrections(
    cluster: hashfold.Client, tmp_path: Path
) -> None:
    first, fourth, fifth = (
        json.loads((FIXTURE_DIRECTORY / f"kernels-{number}.json").read_text()) for number in "145"
    )
    hashfold.pin_kernels(hashfold.KERNELS_HASH)
    current = describe_results(cluster, tmp_path, RESULTS | LATER_RESULTS)
    corrected_names = {name for name in first if current[name][0] != first[name][0]}
    assert corrected_names >= {"angles", "median", "trend", "valid range", "variance"}
    assert not corrected_names & {"anomaly", "deviation", "packed", "rolling", "unsigned"}
    assert {name for name in fourth if current[name][0] != fourth[name][0]} == {*LATER_RESULTS}
    assert all(current[name][0] == fifth[name][0] for name in fifth)


def test_pinning_earlier_kernels_names_their_package() -> None:
    hashes = {
        "e766293": _native.hash_blob((FIXTURE_DIRECTORY / "kernels-1.wasm").read_bytes()),
        "437c4ec": "b06add00bd90f2b8228618affc4aa0c2446d2003bb42eb008cc8926a4226e804",
        "c489607": "63aec9f41ab710e081d53656ba9e557fe34248b728506108424fb7f4c9a89766",
    }
    for commit, hash in hashes.items():
        with pytest.raises(hashfold.UnsupportedOperationError, match=f"pip install .*@{commit}"):
            hashfold.pin_kernels(hash.upper())
    assert kernels.get_pinned_hash() == hashfold.KERNELS_HASH


@pytest.mark.parametrize(
    ("name", "computation", "expected"),
    [
        # `(square + square).sum()` of `square = np.square(tas > 2)`, which was a boolean array.
        ("square", "210f371dfadb2722713cbcbcf780a1e9e2ca41f93aef6c72213bffec61798538", np.int64(3)),
        # `fit_trend` did not skip a missing label.
        ("trend", "9363ff0a0acd2609694ccb2c2d4389e49ca1407b2e0644d481cb21b364f95fcd", np.nan),
    ],
)
def test_graph_of_the_first_kernels_has_its_hash_result_and_price(
    cluster: hashfold.LocalCluster, tmp_path: Path, name: str, computation: str, expected: Any
) -> None:
    """The expected values are those of a cluster of commit e766293."""

    def run_command(*arguments: str | Path) -> str:
        return subprocess.check_output([find_executable(), *arguments], text=True)

    graph_path = FIXTURE_DIRECTORY / f"kernels-1-graphs/{name}.jsonl"
    output = run_command("run", graph_path, "--json", "--cluster", cluster.directory)
    answer, status = map(json.loads, output.splitlines())
    expected_bytes = np.asarray(expected).tobytes()
    assert (answer["computation"], status["price"]) == (computation, 2)
    assert cluster.read_blobs([answer["result"]]) == [expected_bytes]
    bundle_path, result_path = tmp_path / "bundle", tmp_path / "result"
    run_command(
        "export", computation, "--ancestry", "-o", bundle_path, "--cluster", cluster.directory
    )
    run_command("replay", bundle_path, "-o", result_path)
    assert result_path.read_bytes() == expected_bytes
