"""xclim's indicators stay lazy, and give the results that they give in memory."""

from collections.abc import Callable
from pathlib import Path
from typing import Any

import hashfold
import numpy as np
import pytest
import xarray as xr
import xclim
from support import assert_agreement, create_dataset, write_and_open
from xclim.compute import run_length
from xclim.core.calendar import percentile_doy
from xclim.core.options import set_options

pytestmark = [pytest.mark.usefixtures("cluster"), pytest.mark.filterwarnings("ignore")]

INDICATORS: dict[str, Callable[[Any], Any]] = {
    "dry days": lambda data: xclim.atmos.maximum_consecutive_dry_days(data.pr, freq="YS"),
    "dry days across periods": lambda data: xclim.atmos.maximum_consecutive_dry_days(
        data.pr, freq="QS", resample_before_rl=False
    ),
    "heat wave index": lambda data: xclim.atmos.heat_wave_index(data.tasmax, thresh="15 degC"),
    "percentiles": lambda data: percentile_doy(data.tasmax, window=5, per=[10, 90]),
    "percentiles of yearly blocks": lambda data: percentile_doy(
        data.tasmax.chunk(time=366) if data.chunks else data.tasmax
    ),
}


@pytest.fixture(scope="module")
def datasets(tmp_path_factory: pytest.TempPathFactory) -> tuple[xr.Dataset, xr.Dataset]:
    directory, tas = tmp_path_factory.mktemp("xclim"), create_dataset(366 + 2 * 365, (2, 3)).tas
    tas = tas.where(tas.notnull() | (tas.lon > 200), 289)
    pr = np.maximum(tas - 290, 0).assign_attrs(units="mm/d")
    eager = xr.Dataset({"tasmax": tas.assign_attrs(units="K"), "pr": pr})
    for start in range(0, len(tas), 500):
        eager.isel(time=slice(start, start + 500)).to_netcdf(directory / f"{start}.nc")
    return hashfold.open_dataset(directory / "*.nc"), eager


@pytest.mark.parametrize("uses_ufunc", ["auto", False])
@pytest.mark.parametrize("name", INDICATORS)
def test_indicator_agrees_with_xclim_in_memory(datasets: Any, name: str, uses_ufunc: Any) -> None:
    def compute_indicator(data: xr.Dataset) -> Any:
        with xr.set_options(use_bottleneck=True), set_options(run_length_ufunc=uses_ufunc):
            result = INDICATORS[name](data)
        return next(iter(result.values())) if isinstance(result, xr.Dataset) else result

    assert_agreement(compute_indicator, *datasets)


@pytest.mark.parametrize("statistic", ["max", "mean", "std", "sum", "count", "q90"])
def test_runs_with_missing_values_agree_with_xclim(tmp_path: Path, statistic: str) -> None:
    nan = np.nan
    values = np.array([[1, 1, 0, 1], [nan] * 4, [0, nan, 1, 0], [1, 1, nan, 1], [0, 0, 0, 1]])
    lazy = write_and_open(tmp_path / "mask.nc", values)
    actual = run_length.statistics_run_ufunc(lazy, statistic, 2, "x1")
    expected = [run_length.statistics_run_1d(line, statistic, 2) for line in values]
    np.testing.assert_array_equal(actual.values, expected)
