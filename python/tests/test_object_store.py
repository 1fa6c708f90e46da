"""Opens datasets on a real S3 server on loopback: `rclone serve s3`, from rclone 1.65 or later."""

import contextlib
import os
import shutil
import socket
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import hashfold
import pytest
import s3fs
import xarray as xr
from hashfold import _native
from hashfold.arrays import remote
from hashfold.arrays.output import staged_object_store, zarr_output
from support import create_dataset

pytestmark = [
    pytest.mark.usefixtures("cluster"),
    pytest.mark.skipif(not shutil.which("rclone"), reason="rclone is not on PATH"),
    pytest.mark.xdist_group("buckets"),
]

START_TIMEOUT_SECONDS = 30
# With 0, rclone expires its cache in a busy loop, which starves requests.
DIRECTORY_CACHE_SECONDS = 0.1


def wait_for_cache_expiry() -> None:
    """Returns once the server shows the earlier changes to its files."""
    time.sleep(DIRECTORY_CACHE_SECONDS)


def wait_until_listening(server: subprocess.Popen[bytes], port: int) -> None:
    deadline = time.monotonic() + START_TIMEOUT_SECONDS
    while server.poll() is None and time.monotonic() < deadline:
        with socket.socket() as probe:
            if probe.connect_ex(("127.0.0.1", port)) == 0:
                return
        time.sleep(0.05)
    pytest.fail(f"rclone does not listen on port {port}; its exit status is {server.poll()}")


@contextlib.contextmanager
def serve_bucket(root: Path) -> Iterator[tuple[str, Path]]:
    """Yields the endpoint, and the directory of `s3://bucket`."""
    (root / "bucket").mkdir()
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]
    options = [
        f"--addr=127.0.0.1:{port}",
        "--auth-key=test,test",
        f"--dir-cache-time={DIRECTORY_CACHE_SECONDS}s",
        "--config=",
    ]
    with subprocess.Popen(["rclone", "serve", "s3", root, *options]) as process:
        try:
            wait_until_listening(process, port)
            yield f"http://127.0.0.1:{port}", root / "bucket"
        finally:
            process.kill()


@pytest.fixture(scope="module")
def server(tmp_path_factory: pytest.TempPathFactory) -> Iterator[tuple[str, Path]]:
    with serve_bucket(tmp_path_factory.mktemp("server")) as server:
        yield server


@pytest.fixture(scope="module")
def cluster(server: tuple[str, Path]) -> Iterator[hashfold.Client]:
    with hashfold.LocalCluster(node_count=3, slot_count=2, bucket_endpoints=[server[0]]) as client:
        yield client


@pytest.fixture
def bucket(server: tuple[str, Path]) -> Path:
    shutil.rmtree(server[1])
    server[1].mkdir()
    s3fs.S3FileSystem.clear_instance_cache()
    wait_for_cache_expiry()
    return server[1]


@pytest.fixture
def storage_options(server: tuple[str, Path], monkeypatch: pytest.MonkeyPatch) -> dict[str, Any]:
    # botocore must not look for credentials or a region outside this machine.
    monkeypatch.setenv("AWS_EC2_METADATA_DISABLED", "true")
    monkeypatch.setenv("AWS_DEFAULT_REGION", "us-east-1")
    monkeypatch.setenv("no_proxy", "127.0.0.1")
    return {"endpoint_url": server[0], "key": "test", "secret": "test"}


def write_netcdf_files(bucket: Path, offset: int) -> xr.Dataset:
    expected = create_dataset(6) + offset
    expected.isel(time=slice(3)).to_netcdf(bucket / "0.nc", format="NETCDF3_64BIT")
    expected.isel(time=slice(3, 6)).to_netcdf(bucket / "1.nc", encoding={"tas": {"zlib": True}})
    wait_for_cache_expiry()
    return expected


def test_nodes_ingest_netcdf_objects_once(
    bucket: Path, storage_options: dict[str, Any], monkeypatch: pytest.MonkeyPatch
) -> None:
    expected = write_netcdf_files(bucket, 1)
    monkeypatch.delattr(remote, "copy_batch")
    monkeypatch.delattr("fsspec.url_to_fs")
    dataset = hashfold.open_dataset("s3://bucket/*.nc", storage_options=storage_options)
    xr.testing.assert_equal(dataset.compute(), expected)

    monkeypatch.delattr(remote, "ingest_batch")
    monkeypatch.setenv("AWS_ENDPOINT_URL_S3", storage_options["endpoint_url"])
    monkeypatch.setenv("AWS_ACCESS_KEY_ID", "test")
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "test")
    dataset = hashfold.open_dataset(["s3://bucket/0.nc", "s3://bucket/1.nc"])
    xr.testing.assert_equal(dataset.max("time").compute(), expected.max("time"))
    with pytest.raises(FileNotFoundError, match=r"2\.nc"):
        hashfold.open_dataset("s3://bucket/2.nc")


def test_data_passes_through_the_client_if_the_endpoint_is_not_allowed(
    bucket: Path, storage_options: dict[str, Any]
) -> None:
    expected = write_netcdf_files(bucket, 2)
    with hashfold.LocalCluster(node_count=1, slot_count=2):
        dataset = hashfold.open_dataset("s3://bucket/*.nc", storage_options=storage_options)
        with pytest.warns(UserWarning, match="pass through this client.*is not allowed"):
            dataset.to_zarr("s3://bucket/out.zarr", storage_options=storage_options)
    xr.testing.assert_equal(xr.load_dataset(bucket / "out.zarr", engine="zarr"), expected)


@pytest.mark.parametrize("zarr_format", [2, 3])
def test_nodes_write_zarr_chunks(
    bucket: Path, storage_options: dict[str, Any], zarr_format: int, monkeypatch: pytest.MonkeyPatch
) -> None:
    eager = write_netcdf_files(bucket, 3)
    lazy = hashfold.open_dataset("s3://bucket/*.nc", storage_options=storage_options)
    packing = {"dtype": "int16", "scale_factor": 0.5, "add_offset": 280, "_FillValue": -999}
    encoding = {"packed": packing | {"chunks": (2, 4, 7)}}

    def write_results(data: xr.Dataset, store: Any, **options: Any) -> None:
        results = data.assign(packed=data.tas, is_hot=data.tas > 290, peak=data.tas.max())
        results[["peak"]].to_zarr(store, group="night", zarr_format=zarr_format, **options)
        results = results.drop_vars("peak")
        results.isel(time=[0, 1, 2, 3]).chunk(time=2).to_zarr(
            store, mode="a", group="night", encoding=encoding, **options
        )
        results.isel(time=[4, 5]).to_zarr(store, group="night", append_dim="time", **options)

    write_results(eager, bucket / "expected")
    with monkeypatch.context() as patch:
        patch.delattr(hashfold.Client, "read_blobs")
        write_results(lazy, "s3://bucket/out", storage_options=storage_options)
    written, expected = (
        xr.load_dataset(bucket / name, engine="zarr", group="night") for name in ("out", "expected")
    )
    xr.testing.assert_equal(written, expected)
    assert written.peak.hashfold_computation
    reopened = hashfold.open_dataset("s3://bucket/out/night", storage_options=storage_options)
    xr.testing.assert_equal(reopened.compute(), expected)


def test_stored_dataset_is_opened_by_its_hash_alone(
    cluster: hashfold.Client,
    bucket: Path,
    storage_options: dict[str, Any],
    monkeypatch: pytest.MonkeyPatch,
    tmp_path: Path,
) -> None:
    expected = write_netcdf_files(bucket, 4)
    expected.to_zarr(bucket / "data.zarr")
    wait_for_cache_expiry()
    # The dataset keeps a file that was first stored as a job's input.
    hashfold.open_dataset("s3://bucket/0.nc", storage_options=storage_options).max().compute()
    hashes = [
        hashfold.store_dataset(f"s3://bucket/{name}", storage_options=storage_options)
        for name in ("*.nc", "data.zarr")
    ]
    assert cluster.last_job is not None
    cluster.last_job.release()
    xr.testing.assert_equal(hashfold.open_dataset(hashes[0]).compute(), expected)
    assert hashes == [hashfold.store_dataset(bucket / name) for name in ("*.nc", "data.zarr")]
    shutil.rmtree(bucket)
    bucket.mkdir()
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path))
    for name in (*hashes, hashes[0].upper(), f"hashfold://{hashes[0]}/[01].nc"):
        xr.testing.assert_equal(hashfold.open_dataset(name).compute(), expected)
    with pytest.raises(hashfold.InvalidInputError, match="was not found"):
        hashfold.open_dataset("0" * 64)


@pytest.mark.parametrize(("version", "shards"), [(2, None), (3, (4, 6, 20))])
def test_zarr_store_is_read(
    bucket: Path, storage_options: dict[str, Any], version: int, shards: Any
) -> None:
    expected = create_dataset(6)
    encoding = {"tas": {"chunks": (2, 6, 10), "shards": shards}}
    expected.to_zarr(
        bucket / "data.zarr",
        zarr_format=version,
        consolidated=False,
        encoding=encoding,
    )
    wait_for_cache_expiry()
    dataset = hashfold.open_dataset("s3://bucket/data.zarr", storage_options=storage_options)
    xr.testing.assert_equal(dataset.compute(), expected)


def test_object_that_changed_after_opening_is_an_error(
    bucket: Path, storage_options: dict[str, Any]
) -> None:
    create_dataset(3).to_netcdf(bucket / "data.nc")
    wait_for_cache_expiry()
    dataset = hashfold.open_dataset("s3://bucket/data.nc", storage_options=storage_options)
    create_dataset(40).to_netcdf(bucket / "data.nc")
    wait_for_cache_expiry()
    with pytest.raises(hashfold.InvalidInputError, match="changed after it was opened"):
        dataset.compute()


@pytest.mark.parametrize("zarr_format", [2, 3])
@pytest.mark.parametrize("options", [{"mode": "w"}, {"append_dim": "time"}])
def test_failed_write_by_the_nodes_is_safe_to_repeat(
    bucket: Path,
    storage_options: dict[str, Any],
    monkeypatch: pytest.MonkeyPatch,
    options: dict[str, Any],
    zarr_format: int,
) -> None:
    eager = write_netcdf_files(bucket, 5)
    lazy = hashfold.open_dataset("s3://bucket/*.nc", storage_options=storage_options).chunk(time=1)
    common: dict[str, Any] = {"store": "s3://bucket/out", "storage_options": storage_options}
    common["zarr_format"] = zarr_format
    lazy.isel(time=slice(3)).to_zarr(**common)
    connect_bucket = zarr_output.ZarrWriter._connect_bucket

    def connect_failing_bucket(writer: zarr_output.ZarrWriter) -> Any:
        connection = connect_bucket(writer)

        def write_first_object(objects: list[Any]) -> None:
            connection.write_objects(objects[:1])
            raise hashfold.UnavailableError("injected failure")

        return SimpleNamespace(
            describe_object=connection.describe_object, write_objects=write_first_object
        )

    with monkeypatch.context() as patch:
        patch.setattr(zarr_output.ZarrWriter, "_connect_bucket", connect_failing_bucket)
        # As for a killed client.
        patch.setattr(staged_object_store.StagedObjectStore, "_undo_changes", lambda _: None)
        with pytest.raises(hashfold.UnavailableError):
            lazy.isel(time=slice(3, 6)).to_zarr(**common, **options)
    written = xr.load_dataset(bucket / "out", engine="zarr")
    xr.testing.assert_equal(written, eager.isel(time=slice(3)))
    lazy.isel(time=slice(3, 6)).to_zarr(**common, **options)
    expected = eager if "append_dim" in options else eager.isel(time=slice(3, 6))
    xr.testing.assert_equal(xr.load_dataset(bucket / "out", engine="zarr"), expected)
    reopened = hashfold.open_dataset("s3://bucket/out", storage_options=storage_options)
    xr.testing.assert_equal(reopened.compute(), expected)


def test_store_that_s3fs_reopens_has_its_new_variable(
    bucket: Path, storage_options: dict[str, Any]
) -> None:
    options = storage_options | {"default_block_size": 1 << 20}
    for names in (["tas"], ["pr", "tas"]):
        create_dataset(2).rename(tas=names[0]).to_zarr(bucket / "store", mode="a")
        wait_for_cache_expiry()
        dataset = hashfold.open_dataset("s3://bucket/store", storage_options=options)
        assert sorted(map(str, dataset)) == names


@pytest.mark.parametrize("zarr_format", [2, 3])
@pytest.mark.parametrize(
    ("suffix", "options"), [("/a", {}), ("", {"group": "a", "consolidated": False})]
)
def test_rewritten_group_is_read_by_earlier_consolidated_metadata(
    bucket: Path, storage_options: dict[str, Any], zarr_format: int, suffix: str, options: Any
) -> None:
    eager = write_netcdf_files(bucket, 6)
    lazy = hashfold.open_dataset("s3://bucket/*.nc", storage_options=storage_options)
    common: Any = {"storage_options": storage_options, "zarr_format": zarr_format}
    lazy.to_zarr("s3://bucket/out", group="a", **common)
    (lazy + 1).to_zarr(f"s3://bucket/out{suffix}", mode="w", **common, **options)
    tree = xr.load_datatree(bucket / "out", engine="zarr", consolidated=True)
    xr.testing.assert_equal(tree["a"].to_dataset(), eager + 1)


@pytest.mark.parametrize(
    ("zarr_format", "encoding"),
    [(2, {}), (2, {"compressors": None}), (3, {"chunks": (1, 1, 1), "shards": (2, 2, 2)})],
)
def test_rewritten_group_keeps_the_layout_that_the_root_describes(
    bucket: Path, storage_options: dict[str, Any], zarr_format: int, encoding: Any
) -> None:
    eager = write_netcdf_files(bucket, 8).drop_encoding()
    lazy = hashfold.open_dataset("s3://bucket/*.nc", storage_options=storage_options)
    common: Any = {"storage_options": storage_options, "zarr_format": zarr_format}
    eager.to_zarr("s3://bucket/out", group="a", encoding={"tas": encoding}, **common)
    (lazy.drop_encoding() + 1).to_zarr("s3://bucket/out/a", mode="w", **common)
    stored = xr.load_dataset(bucket / "out", engine="zarr", group="a", consolidated=True)
    xr.testing.assert_equal(stored, eager + 1)


@pytest.mark.parametrize(
    ("zarr_format", "encoding"),
    [(2, {}), (3, {"compressors": None}), (3, {"chunks": (1, 1, 1), "shards": (2, 2, 2)})],
)
def test_reader_of_a_replaced_store_gets_an_error(
    bucket: Path, storage_options: dict[str, Any], zarr_format: int, encoding: Any
) -> None:
    eager, url = write_netcdf_files(bucket, 7), "s3://bucket/out"
    lazy = hashfold.open_dataset("s3://bucket/*.nc", storage_options=storage_options)
    common: Any = {"storage_options": storage_options, "zarr_format": zarr_format, "mode": "w"}
    lazy.to_zarr(url, encoding={"tas": encoding}, **common)
    # The second rewrite has fewer dimensions than the placeholders with its separator.
    for selection in ({}, {"time": 0}, {"time": 1}):
        reader = xr.open_zarr(url, storage_options=storage_options)
        (lazy.isel(selection, drop=True) + 1).to_zarr(url, **common)
        with pytest.raises((OSError, RuntimeError, ValueError)):
            reader.tas.load()
        reopened = hashfold.open_dataset(url, storage_options=storage_options)
        xr.testing.assert_equal(reopened.compute(), eager.isel(selection, drop=True) + 1)


def create_write_marker(endpoint: str) -> Path:
    """The marker of an interrupted write to `s3://bucket`. A wait for its leases removes it."""
    name = _native.hash_blob(f"{endpoint} bucket".encode())
    marker = Path(os.environ["XDG_CACHE_HOME"], "hashfold/buckets/writes", name, "marker")
    marker.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
    marker.touch()
    os.utime(marker, (time.time() - 17,) * 2)
    return marker


@pytest.mark.parametrize("interruption", ["earlier process", "lock holder", "own write"])
def test_client_changes_no_object_before_abandoned_leases_expire(
    bucket: Path,
    storage_options: dict[str, Any],
    monkeypatch: pytest.MonkeyPatch,
    interruption: str,
) -> None:
    eager = write_netcdf_files(bucket, 9)
    lazy = hashfold.open_dataset("s3://bucket/*.nc", storage_options=storage_options)
    common: Any = {"store": "s3://bucket/out", "storage_options": storage_options}
    lazy.to_zarr(**common)
    markers: list[Path] = []
    early_keys: list[str] = []
    store_type = staged_object_store.StagedObjectStore
    copy_key, lock_target = store_type._copy_key, store_type.lock_target
    connect_bucket = zarr_output.ZarrWriter._connect_bucket

    def record_early_key(store: Any, source: Any, key: str) -> None:
        early_keys.extend(key for marker in markers if marker.exists())
        copy_key(store, source, key)

    def lock_after_killed_holder(store: Any) -> None:
        if not markers:
            markers.append(create_write_marker(storage_options["endpoint_url"]))
        lock_target(store)

    def connect_interrupted_bucket(writer: zarr_output.ZarrWriter) -> Any:
        connection = connect_bucket(writer)

        def write_objects(objects: list[Any]) -> None:
            connection.write_objects(objects)
            if objects:
                markers.append(create_write_marker(storage_options["endpoint_url"]))
                raise KeyboardInterrupt

        return SimpleNamespace(
            describe_object=connection.describe_object, write_objects=write_objects
        )

    monkeypatch.setattr(store_type, "_copy_key", record_early_key)
    if interruption == "earlier process":
        computed = (lazy + 1).compute()
        markers.append(create_write_marker(storage_options["endpoint_url"]))
        computed.to_zarr(**common, mode="r+")
    elif interruption == "lock holder":
        monkeypatch.setattr(store_type, "lock_target", lock_after_killed_holder)
        (lazy + 1).compute().to_zarr(**common, mode="w")
    else:
        monkeypatch.setattr(zarr_output.ZarrWriter, "_connect_bucket", connect_interrupted_bucket)
        with pytest.raises(KeyboardInterrupt):
            (lazy + 1).to_zarr(**common, mode="r+")
    assert markers
    assert not early_keys
    expected = eager if interruption == "own write" else eager + 1
    xr.testing.assert_equal(xr.load_dataset(bucket / "out", engine="zarr"), expected)


@pytest.mark.usefixtures("storage_options")
@pytest.mark.parametrize("options", [None, {"key": "test", "secret": "test"}])
def test_write_follows_a_changed_endpoint_variable(
    server: tuple[str, Path],
    bucket: Path,
    monkeypatch: pytest.MonkeyPatch,
    tmp_path: Path,
    options: Any,
) -> None:
    eager, lazy = write_netcdf_files(bucket, 10), hashfold.open_dataset(bucket / "*.nc")
    monkeypatch.setenv("AWS_ACCESS_KEY_ID", "test")
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "test")
    with serve_bucket(tmp_path) as (first_endpoint, first_bucket):
        monkeypatch.setenv("AWS_ENDPOINT_URL", first_endpoint)
        eager.to_zarr("s3://bucket/out", mode="w", storage_options=options)
        monkeypatch.setenv("AWS_ENDPOINT_URL", server[0])
        (lazy + 1).to_zarr("s3://bucket/out", mode="w", storage_options=options)
    xr.testing.assert_equal(xr.load_dataset(first_bucket / "out", engine="zarr"), eager)
    xr.testing.assert_equal(xr.load_dataset(bucket / "out", engine="zarr"), eager + 1)
