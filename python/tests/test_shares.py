"""A job that is shared with another tenant."""

import json
import subprocess
from datetime import timedelta
from pathlib import Path

import hashfold
import numpy as np
import pytest
import xarray as xr
from hashfold.cluster import find_executable


def test_a_recipient_reads_the_script_and_computes_on_the_result(
    cluster: hashfold.Client, tmp_path: Path
) -> None:
    directory = str(cluster._arguments["directory"])
    command = ["--cluster", directory, "token", "create", "--tenant", "regulator"]
    output = subprocess.check_output([find_executable(), *command, "--role", "submitter"])
    xr.Dataset({"tas": (("time", "x"), np.arange(12.0).reshape(4, 3))}).to_netcdf(tmp_path / "a.nc")
    maximum = hashfold.open_dataset(tmp_path / "a.nc").tas.max("time")
    with hashfold.Client(directory) as owner:
        hashfold.attach_script(__file__)
        job = owner.run_graph(hashfold.build_graph(maximum))
    hashfold.share_job(job, "regulator", expire_after=timedelta(days=365))

    with hashfold.Client(directory, token=json.loads(output)["token"]):
        [share] = hashfold.list_shares()
        hashfold.download_attachments(share.job, tmp_path / "method")
        assert (tmp_path / "method/test_shares.py").read_bytes() == Path(__file__).read_bytes()
        assert f"numpy=={np.__version__}\n" in (tmp_path / "method/versions.txt").read_text()
        result = share.job.get_result("tas")
        assert float(hashfold.open_dataset(result.hash).tas.sum()) == 30
        assert hashfold.unshare_job(job, "regulator")
        with pytest.raises(hashfold.InvalidInputError, match="not found"):
            share.job.get_status()
