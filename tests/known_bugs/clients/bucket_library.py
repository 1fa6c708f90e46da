"""Serves a bucket with rclone on loopback."""

import contextlib
import os
import socket
import subprocess

import hashfold
import numpy as np
import xarray as xr
from array_library import IS_CONTROL, compare_values, open_lazily, run_cases
from cluster_library import wait_until

os.environ.update(AWS_EC2_METADATA_DISABLED="true", AWS_DEFAULT_REGION="us-east-1")
VALUES = np.arange(1, 5).reshape(2, 2)


def is_listening(port):
    with socket.socket() as connection:
        return connection.connect_ex(("127.0.0.1", port)) == 0


@contextlib.contextmanager
def serve_bucket(directory, is_authenticated=True):
    """Yields a lazy dataset, and the keyword arguments for `s3://bucket`."""
    (directory / "server/bucket").mkdir(parents=True)
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]
    command = ["rclone", "serve", "s3", directory / "server", f"--addr=127.0.0.1:{port}"]
    command += ["--auth-key=test,test"] * is_authenticated
    with subprocess.Popen([*command, "--config=", "-q"]) as process:
        try:
            assert wait_until(lambda: is_listening(port), 30), "rclone does not listen"
            source = xr.Dataset({"days": (("lat", "lon"), VALUES)})
            dataset = open_lazily(source, directory / "input.nc")
            options = {"endpoint_url": f"http://127.0.0.1:{port}", "key": "test", "secret": "test"}
            yield dataset, {"storage_options": options}
        finally:
            process.kill()
