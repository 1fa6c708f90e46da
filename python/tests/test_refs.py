"""Refs, and datasets that are published under them."""

from datetime import UTC, datetime
from pathlib import Path

import hashfold
import numpy as np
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


def test_a_ref_names_a_result_or_stored_files(cluster: hashfold.Client, tmp_path: Path) -> None:
    expected = create_dataset(tmp_path / "tas.nc").tas.max("time")
    ref = hashfold.set_ref("archive", hashfold.store_dataset(tmp_path / "tas.nc"))
    maximum = hashfold.open_dataset(f"{ref.url}/*.nc").tas.max("time")
    results = cluster.run_graph(hashfold.build_graph(maximum)).get_results()
    hashfold.set_ref("maximum", results["tas"])
    xr.testing.assert_equal(hashfold.open_dataset("hashfold://maximum").tas.compute(), expected)
    assert {"archive", "maximum"} <= {item.name for item in hashfold.list_refs()}
