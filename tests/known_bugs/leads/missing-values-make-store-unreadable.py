"""After zarr-python sets a whole chunk to NaN, Hashfold refuses the valid store.

The control leaves one number in the chunk.
"""

import sys
import warnings
from pathlib import Path

import numpy
import xarray
import zarr

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster_library import print_log, run_main
from leads_library import LeadsCluster

warnings.simplefilter("ignore")


def main(is_control):
    with LeadsCluster() as cluster:
        cluster.export_client_variables()
        import hashfold

        input_path, store_path = cluster.directory / "input.nc", cluster.directory / "out.zarr"
        xarray.Dataset({"tas": ("station", numpy.arange(4.0))}).to_netcdf(input_path)
        result = hashfold.open_dataset(input_path) + 1
        result.to_zarr(store_path, encoding={"tas": {"chunks": (2,)}})
        zarr.open_array(store_path / "tas")[: 1 if is_control else 2] = numpy.nan
        expected = str(xarray.open_zarr(store_path).tas.values)
        try:
            actual = str(hashfold.open_dataset(store_path).tas.values)
        except hashfold.HashfoldError as error:
            actual = f"{type(error).__name__}: {error}"
        print_log(f"xarray reads {expected}; hashfold reads {actual}")
        return actual != expected


run_main(main)
