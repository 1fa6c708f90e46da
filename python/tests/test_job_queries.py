"""The options of `compute`, the list of jobs, and the comparison of two."""

from datetime import timedelta
from pathlib import Path

import hashfold
import numpy as np
import pytest
import xarray as xr


def write_year(directory: Path, year: int, offset: float = 0, history: str = "") -> None:
    values = np.arange(12.0).reshape(4, 3) + year
    values[2, 1] += offset
    time = xr.date_range(f"{year}-01-01", periods=4)
    variables = {"tas": (("time", "x"), values), "pr": (("time", "x"), np.ones((4, 3)))}
    dataset = xr.Dataset(variables, {"time": time, "x": [10, 20, 30]}, {"history": history})
    dataset.to_netcdf(directory / f"tas_{year}.nc")


def test_a_comparison_names_the_changed_file_and_year(
    cluster: hashfold.Client, tmp_path: Path
) -> None:
    def compare_with_previous(night: int) -> dict[str, hashfold.OutputComparison]:
        annual = hashfold.open_dataset(tmp_path / "*.nc").groupby("time.year").sum()
        annual.compute(label=f"comparison {night}", expire_after=timedelta(days=1))
        jobs = hashfold.list_jobs("comparison", limit=2)
        assert jobs[0].get_status().label == f"comparison {night}"
        return hashfold.compare_jobs(jobs[-1], jobs[0])

    for year in (2008, 2009, 2010):
        write_year(tmp_path, year)
    price = hashfold.list_usage()[0].price
    compare_with_previous(0)
    assert hashfold.list_usage()[0].price > price
    write_year(tmp_path, 2008, history="reprocessed")
    changes = {name: item.change for name, item in compare_with_previous(1).items()}
    assert changes == {"tas": "equal", "pr": "equal"}

    write_year(tmp_path, 2009, offset=0.5)
    comparisons = compare_with_previous(2)
    ranges = {"year": ("2009", "2009"), "x": ("20", "20")}
    assert comparisons["tas"].values == hashfold.ValueChanges([[3, 3]] * 2, 1, 0.5, ranges, True)
    assert "tas_2009.nc" in comparisons["tas"].causes[0]
    assert comparisons["pr"].change == "equal"


def test_equal_values_in_other_tiles_compare_equal(
    cluster: hashfold.Client, tmp_path: Path
) -> None:
    write_year(tmp_path, 2008)
    tas = hashfold.open_dataset(tmp_path / "*.nc").tas
    for array in (tas.chunk(time=4), tas.chunk(time=1), tas.chunk(time=1).isel(time=slice(3))):
        (array + 1).compute(label="tiling")
    shorter, small_tiles, large_tiles = hashfold.list_jobs("tiling", limit=3)
    assert small_tiles.get_result("tas").hash != large_tiles.get_result("tas").hash
    assert hashfold.compare_jobs(large_tiles, small_tiles)["tas"].change == "equal"
    assert hashfold.compare_jobs(large_tiles, shorter)["tas"].change == "changed"


def test_compute_stops_at_its_budget(cluster: hashfold.Client, tmp_path: Path) -> None:
    for year in range(1990, 1996):
        write_year(tmp_path, year)
    with pytest.raises(hashfold.StepFailedError, match="budget"):
        hashfold.open_dataset(tmp_path / "*.nc").tas.std().compute(budget=1)
