"""An open temporary file must have the latest output of `to_netcdf`, as it does with xarray alone.

With `--control`, there is only one write.
"""

import io
import tempfile

import xarray as xr
from array_library import IS_CONTROL, compare_values, open_lazily, run_cases


def test_second_write(directory):
    dataset = open_lazily(xr.Dataset({"days": ("cell", [1.0, 2.0])}), directory / "input.nc")
    with tempfile.NamedTemporaryFile(dir=directory, suffix=".nc") as file:
        if not IS_CONTROL:
            dataset.to_netcdf(file.name)
        (dataset + 1).to_netcdf(file.name)
        return compare_values([2, 3], lambda: xr.load_dataset(io.BytesIO(file.read()))["days"])


run_cases(test_second_write)
