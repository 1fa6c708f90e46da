"""Real S3 servers on loopback. SeaweedFS enforces conditional writes; rclone ignores them."""

import contextlib
import json
import socket
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
import s3fs

START_TIMEOUT_SECONDS = 30
# With 0, rclone expires its cache in a busy loop, which starves requests.
DIRECTORY_CACHE_SECONDS = 0.1


def wait_for_cache_expiry() -> None:
    """Returns once the server shows the earlier changes to its files."""
    time.sleep(DIRECTORY_CACHE_SECONDS)


@contextlib.contextmanager
def reserve_port() -> Iterator[int]:
    """Yields a port that Linux assigns to no other socket meanwhile.

    The socket does not listen, so a server that names the port and sets `SO_REUSEADDR` can.
    """
    with socket.socket() as reservation:
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reservation.bind(("127.0.0.1", 0))
        yield reservation.getsockname()[1]


def wait_until_listening(server: subprocess.Popen[bytes], port: int) -> None:
    deadline = time.monotonic() + START_TIMEOUT_SECONDS
    while server.poll() is None and time.monotonic() < deadline:
        with socket.socket() as probe:
            if probe.connect_ex(("127.0.0.1", port)) == 0:
                return
        time.sleep(0.05)
    pytest.fail(f"no server listens on port {port}; its exit status is {server.poll()}")


@contextlib.contextmanager
def serve_bucket(root: Path) -> Iterator[tuple[str, Path]]:
    """Yields the endpoint, and the directory of `s3://bucket`."""
    (root / "bucket").mkdir()
    options = ["--auth-key=test,test", f"--dir-cache-time={DIRECTORY_CACHE_SECONDS}s", "--config="]
    with (
        reserve_port() as port,
        subprocess.Popen(
            ["rclone", "serve", "s3", root, f"--addr=127.0.0.1:{port}", *options]
        ) as process,
    ):
        try:
            wait_until_listening(process, port)
            yield f"http://127.0.0.1:{port}", root / "bucket"
        finally:
            process.kill()


@contextlib.contextmanager
def serve_conditional_bucket(root: Path) -> Iterator[dict[str, Any]]:
    """Yields the options of s3fs for `s3://bucket` on SeaweedFS."""
    services = ("master", "volume", "filer", "s3")
    names = [f"{service}.port{suffix}" for service in services for suffix in ("", ".grpc")]
    reservations = contextlib.ExitStack()
    ports = {name: reservations.enter_context(reserve_port()) for name in names}
    credentials = [{"accessKey": "test", "secretKey": "test"}]
    identity = {"name": "test", "credentials": credentials, "actions": ["Admin"]}
    (root / "s3.json").write_text(json.dumps({"identities": [identity]}))
    command = ["weed", "server", "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false"]
    command += [
        "-dir=.",
        "-master.volumeSizeLimitMB=64",
        "-volume.max=40",
        "-volume.minFreeSpace=0",
    ]
    command += ["-s3", "-s3.config=s3.json", "-s3.port.iceberg=0"]
    command += ["-s3.localSocket=s3.sock", "-filer.localSocket=filer.sock"]
    command += [f"-{name}={port}" for name, port in ports.items()]
    options: dict[str, Any] = {"endpoint_url": f"http://127.0.0.1:{ports['s3.port']}"}
    options |= {"key": "test", "secret": "test", "client_kwargs": {"region_name": "us-east-1"}}
    with (
        reservations,
        (root / "server.log").open("wb") as log,
        subprocess.Popen(command, cwd=root, stdout=log, stderr=log) as process,
    ):
        try:
            wait_until_listening(process, ports["s3.port"])
            s3fs.S3FileSystem(**options).call_s3("create_bucket", Bucket="bucket")
            yield options
        finally:
            process.kill()
