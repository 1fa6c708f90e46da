"""Reproduces the reference values of four real CMIP files, from `HASHFOLD_CMIP_DIRECTORY`."""

import json
import os
from collections.abc import Callable
from pathlib import Path
from typing import Any

import hashfold
import numpy as np
import pytest
import xarray as xr

CMIP_DIRECTORY = os.environ.get("HASHFOLD_CMIP_DIRECTORY", "")

pytestmark = pytest.mark.skipif(not CMIP_DIRECTORY, reason="HASHFOLD_CMIP_DIRECTORY is not set")


def compute_point_statistics(point: Any) -> dict[str, Any]:
    climatology = point.groupby("time.month").mean()
    anomaly = point.groupby("time.month") - climatology
    annual_means = point.groupby("time.year").mean()
    return {
        "point_monthly_climatology": climatology,
        "point_anomaly_standard_deviation": anomaly.std(),
        "point_annual_mean_slope_per_year": hashfold.fit_trend(annual_means, "year").slope,
        "point_anomaly_slope_per_month": hashfold.fit_trend(
            anomaly.drop_vars("time"), "time"
        ).slope,
    }


def compute_canesm2(data: xr.Dataset, field: Any) -> dict[str, Any]:
    weighted = field.weighted(np.cos(np.deg2rad(data.lat)))
    return {
        "area_weighted_mean": weighted.mean(),
        "area_weighted_mean_by_time": weighted.mean(("lat", "lon")),
        "quantile_0_95": field.quantile(0.95),
    }


def compute_canesm5(data: xr.Dataset, field: Any) -> dict[str, Any]:
    areas = data.areacello.astype(np.float64)
    return {
        "areacello_missing_count": areas.isnull().sum(),
        "area_weighted_mean_by_time": field.weighted(areas.fillna(0)).mean(("j", "i")),
        "northern_extent_m2_by_time": areas.where((field >= 15) & (data.latitude > 0)).sum(
            ("j", "i")
        ),
    }


STATISTICS: dict[str, Callable[[xr.Dataset, Any], dict[str, Any]]] = {
    "CanESM2": compute_canesm2,
    "CanESM5": compute_canesm5,
    "GFDL-ESM4": lambda _, field: compute_point_statistics(field.isel(plev=5, lat=1, lon=0)),
    "HadGEM2-ES": lambda _, field: compute_point_statistics(field.isel(lat=1, lon=1)),
}


@pytest.mark.parametrize("model", STATISTICS)
def test_every_reference_value_is_reproduced(cluster: hashfold.Client, model: str) -> None:
    [path] = Path(CMIP_DIRECTORY).glob(f"*{model}*.nc")
    expected = json.loads((path.parent / "reference-values.json").read_text())[path.name]
    data = hashfold.open_dataset(path)
    field = data[expected.pop("variable")].astype(np.float64)
    assert (list(field.dims), list(field.shape)) == (
        expected.pop("dimensions"),
        expected.pop("shape"),
    )
    assert data.time.values[0].isoformat() == expected.pop("first_time")
    assert data.time.values[-1].isoformat() == expected.pop("last_time")
    assert path.stat().st_size == expected.pop("size_bytes")
    provider_hash = expected.pop("blake3")

    results = STATISTICS[model](data, field) | {
        "missing_count": field.isnull().sum(),
        "minimum": field.min(),
        "maximum": field.max(),
        "unweighted_mean": field.mean(),
    }
    for key, value in expected.items():
        tolerance = 0 if key.endswith("count") else 1e-9
        np.testing.assert_allclose(results[key].values, value, rtol=tolerance, err_msg=key)
    assert not cluster.find_missing_objects([provider_hash], counts_inputs=True)
