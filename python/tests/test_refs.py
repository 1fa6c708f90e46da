"""Refs, and datasets that are published under them."""

from datetime import UTC, datetime
from pathlib import Path
from typing import Any

import hashfold
import numpy as np
import pandas as pd
import pytest
import xarray as xr
from hashfold.arrays.compat.xarray_hooks import is_lazy


def create_dataset(path: Path) -> xr.Dataset:
    values = np.random.default_rng(1).normal(size=(70, 5, 7)).astype("float32")
    time = xr.date_range("2001-01-01", periods=70, calendar="noleap", use_cftime=True)
    variables = {"tas": (("time", "y", "x"), values, {"units": "K", "comment": "kept"})}
    dataset = xr.Dataset(variables, {"time": time, "x": np.arange(7.0)}, {"title": "audit"})
    dataset.to_netcdf(path)
    return dataset


def derive_dataset(dataset: xr.Dataset) -> xr.Dataset:
    tas = dataset.tas
    return dataset.assign(is_warm=tas > 0, peak=tas.max(), mask=("x", np.arange(7) % 2))


def test_a_published_dataset_outlasts_its_job_and_is_the_next_input(
    cluster: hashfold.Client, tmp_path: Path
) -> None:
    expected = derive_dataset(create_dataset(tmp_path / "tas.nc"))
    source = hashfold.open_dataset(tmp_path / "tas.nc", chunks={"time": (31, 28, 11), "x": 3})
    first = hashfold.publish_dataset(derive_dataset(source), "audit/tas", if_version=0)
    assert cluster.last_job is not None
    cluster.last_job.release()
    second = hashfold.publish_dataset((source.tas + 1).rename("tas"), "audit/tas")
    assert hashfold.list_ref_versions("audit/tas") == [second, first]
    with pytest.raises(hashfold.InvalidInputError, match="is 2, expected 1"):
        hashfold.set_ref("audit/tas", first.hash, if_version=1)

    opened = hashfold.open_dataset("hashfold://audit/tas@1")
    assert is_lazy(opened.tas)
    xr.testing.assert_identical(opened.compute(), expected)
    for url in ("hashfold://audit/tas", f"hashfold://audit/tas@{datetime.now(UTC).date()}"):
        difference = (hashfold.open_dataset(url).tas - opened.tas).mean()
        assert float(difference) == pytest.approx(1)
    assert hashfold.delete_ref("audit/tas") == [second, first]
    with pytest.raises(hashfold.InvalidInputError, match="audit/tas@1 was not found"):
        hashfold.open_dataset(first.url)


@pytest.mark.usefixtures("cluster")
@pytest.mark.parametrize("is_computed", [False, True])
def test_a_published_dataset_keeps_attributes_that_interpret_values(
    tmp_path: Path, is_computed: bool
) -> None:
    packing = {"dtype": "int16", "scale_factor": 0.5, "add_offset": 280.0, "_FillValue": -32768}
    times = xr.date_range("2001-01-01", periods=3)
    dataset = xr.Dataset({"tas": ("time", [281, np.nan, 283]), "onset": ("time", times)})
    dataset["time"] = times
    dataset.to_netcdf(tmp_path / "tas.nc", encoding={"tas": packing})
    raw = hashfold.open_dataset(tmp_path / "tas.nc", mask_and_scale=False, decode_times=False)
    url = hashfold.publish_dataset(raw.compute() if is_computed else raw, "packed").url
    actual = hashfold.open_dataset(url).compute()
    xr.testing.assert_identical(actual, raw.compute())
    xr.testing.assert_equal(xr.decode_cf(actual), dataset)


@pytest.mark.usefixtures("cluster")
def test_a_published_dataset_keeps_its_labels_or_is_refused() -> None:
    coordinates = {
        "model_time": xr.date_range("2001-01-01", periods=2, use_cftime=True),
        "early_time": np.array(["1500-01-01", "1600-01-01"], "M8[s]"),
        "lead": np.array([1, 2], "m8[D]").astype("m8[s]"),
        "station name": ("x", ["north", "south"]),
    }
    dataset = xr.Dataset({"tas": ("x", [1.0, np.nan])}, coordinates)
    actual = hashfold.open_dataset(hashfold.publish_dataset(dataset, "labels").url)
    xr.testing.assert_identical(actual, dataset)
    assert all(actual[name].dtype == dataset[name].dtype for name in dataset.indexes)
    dataset.coords["region"] = ("x", np.array(["coast", None], object))
    with pytest.raises(hashfold.InvalidInputError, match="variable 'region'"):
        hashfold.publish_dataset(dataset, "labels")


@pytest.mark.usefixtures("cluster")
def test_a_published_dataset_keeps_attributes_with_internal_names(tmp_path: Path) -> None:
    create_dataset(tmp_path / "tas.nc")
    dataset = derive_dataset(hashfold.open_dataset(tmp_path / "tas.nc"))
    for variable in dataset.variables.values():
        variable.attrs |= {"hashfold_tree": "0", "hashfold_coordinate": 1, "user_name": "kept"}
    actual = hashfold.open_dataset(hashfold.publish_dataset(dataset, "attributes").url)
    xr.testing.assert_identical(actual.compute(), dataset.compute())


@pytest.mark.parametrize(
    ("change", "message"),
    [
        (lambda data: data.groupby_bins("x", [-1, 3, 9]).mean(), "'x_bins' has the pandas dtype"),
        (lambda data: data.assign(land=("y", pd.Categorical([*"abcab"]))), "'land' has the pandas"),
        (lambda data: data.stack(point=["y", "x"]), "MultiIndex"),
        (lambda data: data.assign_attrs(source=None), "'source'"),
        (lambda data: data.assign_attrs(is_final=True), "boolean"),
        (lambda data: data.rename(tas="air/tas"), "air/tas"),
        (lambda data: data.assign(tas=data.tas.assign_attrs({3: 4})), "attribute name 3"),
    ],
)
def test_a_dataset_that_is_invalid_in_netcdf_is_refused_before_its_job(
    cluster: hashfold.Client, tmp_path: Path, change: Any, message: str
) -> None:
    create_dataset(tmp_path / "tas.nc")
    dataset, earlier_job = change(hashfold.open_dataset(tmp_path / "tas.nc")), cluster.last_job
    with pytest.raises(hashfold.InvalidInputError, match=message):
        hashfold.publish_dataset(dataset, "invalid")
    assert cluster.last_job is earlier_job


def test_a_ref_names_a_result_or_stored_files(cluster: hashfold.Client, tmp_path: Path) -> None:
    expected = create_dataset(tmp_path / "tas.nc").tas.max("time")
    ref = hashfold.set_ref("archive", hashfold.store_dataset(tmp_path / "tas.nc"))
    maximum = hashfold.open_dataset(f"{ref.url}/*.nc").tas.max("time")
    results = cluster.run_graph(hashfold.build_graph(maximum)).get_results()
    hashfold.set_ref("maximum", results["tas"])
    xr.testing.assert_equal(hashfold.open_dataset("hashfold://maximum").tas.compute(), expected)
    assert {"archive", "maximum"} <= {item.name for item in hashfold.list_refs()}
