"""Opens datasets on a real S3 server on loopback: `rclone serve s3`, from rclone 1.65 or later."""

import shutil
import socket
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import hashfold
import pytest
import xarray as xr
from hashfold.arrays import remote
from support import create_dataset

pytestmark = [
    pytest.mark.usefixtures("cluster"),
    pytest.mark.skipif(not shutil.which("rclone"), reason="rclone is not on PATH"),
]

START_TIMEOUT_SECONDS = 30


def wait_until_listening(server: subprocess.Popen[bytes], port: int) -> None:
    deadline = time.monotonic() + START_TIMEOUT_SECONDS
    while server.poll() is None and time.monotonic() < deadline:
        with socket.socket() as probe:
            if probe.connect_ex(("127.0.0.1", port)) == 0:
                return
        time.sleep(0.05)
    pytest.fail(f"rclone does not listen on port {port}; its exit status is {server.poll()}")


@pytest.fixture
def storage_options(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[dict[str, Any]]:
    """Serves `tmp_path/root/bucket` as `s3://bucket`."""
    # botocore must not look for credentials or a region outside this machine.
    monkeypatch.setenv("AWS_EC2_METADATA_DISABLED", "true")
    monkeypatch.setenv("AWS_DEFAULT_REGION", "us-east-1")
    monkeypatch.setenv("no_proxy", "127.0.0.1")
    (tmp_path / "root/bucket").mkdir(parents=True)
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]
    options = [
        f"--addr=127.0.0.1:{port}",
        "--auth-key=test,test",
        "--dir-cache-time=0",
        "--config=",
    ]
    with subprocess.Popen(["rclone", "serve", "s3", tmp_path / "root", *options]) as server:
        try:
            wait_until_listening(server, port)
            yield {"endpoint_url": f"http://127.0.0.1:{port}", "key": "test", "secret": "test"}
        finally:
            server.kill()


def test_netcdf_objects_are_copied_once(
    tmp_path: Path, storage_options: dict[str, Any], monkeypatch: pytest.MonkeyPatch
) -> None:
    expected = create_dataset(6) + 1
    expected.isel(time=slice(3)).to_netcdf(tmp_path / "root/bucket/0.nc", format="NETCDF3_64BIT")
    expected.isel(time=slice(3, 6)).to_netcdf(
        tmp_path / "root/bucket/1.nc", encoding={"tas": {"zlib": True}}
    )
    dataset = hashfold.open_dataset("s3://bucket/*.nc", storage_options=storage_options)
    xr.testing.assert_equal(dataset.compute(), expected)

    monkeypatch.delattr(remote, "copy_batch")
    dataset = hashfold.open_dataset("s3://bucket/*.nc", storage_options=storage_options)
    xr.testing.assert_equal(dataset.max("time").compute(), expected.max("time"))


@pytest.mark.parametrize(("version", "shards"), [(2, None), (3, (4, 6, 20))])
def test_zarr_store_is_read(
    tmp_path: Path, storage_options: dict[str, Any], version: int, shards: Any
) -> None:
    expected = create_dataset(6)
    encoding = {"tas": {"chunks": (2, 6, 10), "shards": shards}}
    expected.to_zarr(
        tmp_path / "root/bucket/data.zarr",
        zarr_format=version,
        consolidated=False,
        encoding=encoding,
    )
    dataset = hashfold.open_dataset("s3://bucket/data.zarr", storage_options=storage_options)
    xr.testing.assert_equal(dataset.compute(), expected)


def test_object_that_changed_after_opening_is_an_error(
    tmp_path: Path, storage_options: dict[str, Any]
) -> None:
    create_dataset(3).to_netcdf(tmp_path / "root/bucket/data.nc")
    dataset = hashfold.open_dataset("s3://bucket/data.nc", storage_options=storage_options)
    create_dataset(40).to_netcdf(tmp_path / "root/bucket/data.nc")
    with pytest.raises(hashfold.InvalidInputError, match="changed after it was opened"):
        dataset.compute()
