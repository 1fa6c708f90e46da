"""Opens datasets on a real S3 server on loopback: `rclone serve s3`, from rclone 1.65 or later."""

import itertools
import os
import shutil
import time
from collections.abc import Iterator
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import hashfold
import numcodecs
import pytest
import s3fs
import xarray as xr
from hashfold import _native
from hashfold.arrays.input import remote
from hashfold.arrays.output import export
from s3_servers import serve_bucket, wait_for_cache_expiry
from support import create_dataset
from zarr.codecs import GzipCodec
from zarr.storage import FsspecStore, WrapperStore

pytestmark = [
    pytest.mark.usefixtures("cluster"),
    pytest.mark.skipif(not shutil.which("rclone"), reason="rclone is not on PATH"),
    pytest.mark.xdist_group("buckets"),
]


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
        results = results.chunk(time=2)
        results.to_zarr(store, group="night", zarr_format=zarr_format, encoding=encoding, **options)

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


def read_files(directory: Path) -> dict[Path, bytes]:
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


@pytest.mark.parametrize(
    ("zarr_format", "encoding"),
    [
        (2, {}),
        (3, {}),
        (3, {"chunks": (1, 6, 20), "shards": (4, 6, 20), "compressors": GzipCodec()}),
    ],
)
def test_interrupted_export_does_not_open_and_only_its_repetition_finishes_it(
    bucket: Path,
    storage_options: dict[str, Any],
    monkeypatch: pytest.MonkeyPatch,
    zarr_format: int,
    encoding: Any,
) -> None:
    eager = write_netcdf_files(bucket, 5)
    lazy = hashfold.open_dataset("s3://bucket/*.nc", storage_options=storage_options)
    common: Any = {"store": "s3://bucket/out", "storage_options": storage_options}
    gzip = {"compressors": GzipCodec() if zarr_format == 3 else numcodecs.GZip()}
    common |= {"zarr_format": zarr_format, "encoding": {"tas": encoding, "lat": gzip}}
    write_files, clock = export.ExportStore.write_files, itertools.count()
    # gzip records the time, which a repetition must not take for other contents.
    monkeypatch.setattr("gzip.time", SimpleNamespace(time=lambda: next(clock)))

    def write_some_files(store: export.ExportStore, names: list[str]) -> None:
        write_files(store, names[:-3])
        raise hashfold.UnavailableError("injected failure")

    with monkeypatch.context() as patch:
        patch.setattr(export.ExportStore, "write_files", write_some_files)
        with pytest.raises(hashfold.UnavailableError):
            lazy.to_zarr(**common)
    with pytest.raises(FileNotFoundError):
        xr.open_zarr(bucket / "out")
    partial_files = read_files(bucket)
    assert any("tas" in path.parts for path in partial_files)
    with pytest.raises(hashfold.ExistingStoreError, match="other contents"):
        (lazy + 1).to_zarr(**common, mode="w")
    assert read_files(bucket) == partial_files
    for _ in range(2):
        lazy.to_zarr(**common)
        assert partial_files.items() <= read_files(bucket).items()
        xr.testing.assert_equal(xr.load_dataset(bucket / "out", engine="zarr"), eager)
    reopened = hashfold.open_dataset("s3://bucket/out", storage_options=storage_options)
    xr.testing.assert_equal(reopened.compute(), eager)


@pytest.mark.parametrize("is_foreign", [False, True])
@pytest.mark.parametrize("zarr_format", [2, 3])
def test_existing_store_is_never_changed(
    bucket: Path, storage_options: dict[str, Any], zarr_format: int, is_foreign: bool
) -> None:
    eager, url = write_netcdf_files(bucket, 6), "s3://bucket/out"
    lazy = hashfold.open_dataset("s3://bucket/*.nc", storage_options=storage_options)
    common: Any = {"storage_options": storage_options, "zarr_format": zarr_format}
    (eager if is_foreign else lazy).to_zarr(url, group="a", **common)
    earlier_files, reader = read_files(bucket), xr.open_zarr(url, group="a", **common)
    computed = (lazy + 1).compute()
    calls: list[Any] = [{"mode": mode} for mode in (None, "w", "w-", "a", "a-", "r+")]
    calls += [{"append_dim": "time"}, {"region": "auto"}, {"group": "b"}]
    calls += [{"store": f"{url}/a", "group": None, "mode": "w"}, {"mode": "w", "compute": False}]
    file_system = s3fs.S3FileSystem(**storage_options)
    store = FsspecStore.from_url(url, storage_options)
    for item in (file_system.get_mapper(url), store, WrapperStore(store)):
        calls.append({"store": item, "storage_options": None, "mode": "w"})
    calls += [{"store": "s3a://bucket/out/", "mode": "w"}]
    for dataset in (lazy + 1, computed.assign(other=eager.tas.chunk())):
        for options in calls:
            with pytest.raises(hashfold.ExistingStoreError, match=r"to_zarr\(session\.store"):
                dataset.to_zarr(**{"store": url, "group": "a"} | common | options)
    assert read_files(bucket) == earlier_files
    xr.testing.assert_equal(reader, eager)


def test_store_that_s3fs_reopens_has_its_new_variable(
    bucket: Path, storage_options: dict[str, Any]
) -> None:
    options = storage_options | {"default_block_size": 1 << 20}
    for names in (["tas"], ["pr", "tas"]):
        create_dataset(2).rename(tas=names[0]).to_zarr(bucket / "store", mode="a")
        wait_for_cache_expiry()
        dataset = hashfold.open_dataset("s3://bucket/store", storage_options=options)
        assert sorted(map(str, dataset)) == names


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


def create_write_marker(endpoint: str) -> Path:
    """The marker of an interrupted write to `s3://bucket`. A wait for its leases removes it."""
    name = _native.hash_blob(f"{endpoint} bucket".encode())
    marker = Path(os.environ["XDG_CACHE_HOME"], "hashfold/buckets/writes", name, "marker")
    marker.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
    marker.touch()
    os.utime(marker, (time.time() - 17,) * 2)
    return marker


def test_export_lists_its_prefix_only_after_abandoned_leases_expire(
    bucket: Path, storage_options: dict[str, Any], monkeypatch: pytest.MonkeyPatch
) -> None:
    write_netcdf_files(bucket, 9)
    computed = hashfold.open_dataset("s3://bucket/*.nc", storage_options=storage_options).compute()
    marker, marker_states = create_write_marker(storage_options["endpoint_url"]), []
    list_keys = export.ExportStore.list_keys

    def record_marker_state(store: export.ExportStore, prefix: str) -> Any:
        marker_states.append(marker.exists())
        return list_keys(store, prefix)

    monkeypatch.setattr(export.ExportStore, "list_keys", record_marker_state)
    computed.to_zarr("s3://bucket/out", storage_options=storage_options)
    assert marker_states == [False, False]
