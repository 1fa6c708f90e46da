"""A small climate audit: the global mean anomaly and the local trends, with a plot.

Usage: python audit.py ['tas_*.nc']

Without an argument it generates 30 years of monthly temperatures that warm by 0.2 K a decade.
"""

import sys
import tempfile

import hashfold
import matplotlib.pyplot as plt
import numpy as np
import xarray as xr

DAYS_PER_DECADE = 3652.5
BASELINE_YEAR_COUNT = 10


def write_sample_files(directory: str) -> str:
    time = xr.date_range("1991-01-01", periods=360, freq="MS")
    grid = xr.Dataset(
        coords={"time": time, "lat": np.arange(-88, 90, 4), "lon": np.arange(0, 360, 5)}
    )
    decades = (grid.time - time[0].to_datetime64()).dt.days / DAYS_PER_DECADE
    sine = np.sin(np.deg2rad(grid.lat))
    seasons = -15 * sine * np.cos(2 * np.pi * (grid.time.dt.month - 1) / 12)
    tas = 300 - 40 * sine**2 + seasons + 0.2 * (1 + 0.8 * sine) * decades + 0 * grid.lon
    tas = (tas + np.random.default_rng(0).normal(0, 2, tas.shape)).astype(np.float32)
    for year, days in tas.transpose("time", ...).rename("tas").groupby("time.year"):
        days.to_netcdf(f"{directory}/tas_{year}.nc", encoding={"tas": {"zlib": True}})
    return f"{directory}/tas_*.nc"


def run_audit(pattern: str) -> None:
    # The only line that differs from a plain xarray script, which would call xr.open_mfdataset.
    tas = hashfold.open_dataset(pattern).tas

    years = tas.time.dt.year
    baseline = tas.sel(time=years < years[0] + BASELINE_YEAR_COUNT)
    anomaly = tas.groupby("time.month") - baseline.groupby("time.month").mean()
    weights = np.cos(np.deg2rad(tas.lat))
    series = anomaly.weighted(weights).mean(("lat", "lon"))
    audit = xr.Dataset(
        {
            "global_mean": tas.weighted(weights).mean(),
            "anomaly": series,
            "global_trend": hashfold.fit_trend(series, "time").slope * DAYS_PER_DECADE,
            "local_trend": hashfold.fit_trend(anomaly, "time").slope * DAYS_PER_DECADE,
        }
    ).compute()

    print(f"Global mean: {audit.global_mean.item():.2f} K")
    print(f"Global trend: {audit.global_trend.item():.3f} K a decade")
    figure, (left, right) = plt.subplots(1, 2, figsize=(12, 4), layout="constrained")
    left.plot(years + (tas.time.dt.dayofyear - 1) / 365, audit.anomaly)
    left.set(title="Global mean anomaly", xlabel="year", ylabel="K")
    audit.local_trend.plot.pcolormesh(ax=right, cbar_kwargs={"label": "K a decade"})
    right.set(title="Local trend")
    figure.savefig("audit.png")


if __name__ == "__main__":
    with hashfold.LocalCluster(), tempfile.TemporaryDirectory() as sample_directory:
        run_audit(sys.argv[1] if len(sys.argv) > 1 else write_sample_files(sample_directory))
