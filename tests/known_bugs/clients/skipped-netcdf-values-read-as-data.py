"""Values that a NetCDF writer skipped with filling off must not read as data. With `--control`, filling is on."""

import hashfold
import netCDF4
import numpy as np
from array_library import IS_CONTROL, compare_values, run_cases


def compare_partly_written_variable(path, file_format, **options):
    with netCDF4.Dataset(path, "w", format=file_format) as file:
        if not IS_CONTROL:
            file.set_fill_off()
        file.createDimension("cell", 4)
        file.createVariable("temperature", "f4", ["cell"], **options)[:2] = [280, 281]
    compute_values = lambda: hashfold.open_dataset(path)["temperature"].compute()
    return compare_values([280, 281, np.nan, np.nan], compute_values, accepts_error=not IS_CONTROL)


def test_netcdf3_variable(directory):
    return compare_partly_written_variable(directory / "data.nc", "NETCDF3_CLASSIC")


def test_netcdf4_chunk(directory):
    return compare_partly_written_variable(directory / "data.nc", "NETCDF4", chunksizes=[4])


run_cases(test_netcdf3_variable, test_netcdf4_chunk)
