"""Listings are complete, and bytes and metadata are of one version, or there is an error."""

import datetime
import errno
import os
import subprocess
import tarfile
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import fsspec
import h5py
import hashfold
import icechunk
import numpy as np
import pytest
import xarray as xr
from fsspec.implementations.memory import MemoryFileSystem
from hashfold import _native
from hashfold.arrays.expressions.storage import StoredFile
from hashfold.arrays.input import cache, listing, versions, zarr_store
from hashfold.arrays.input.file_systems import BucketFileSystem
from hashfold.arrays.input.icechunk_input import IcechunkFileSystem
from hashfold.cluster import find_executable

pytestmark = [pytest.mark.usefixtures("cluster"), pytest.mark.filterwarnings("ignore")]


def write_step(path: Path, time: int, scale_factor: float = 0.5, **options: Any) -> None:
    path.parent.mkdir(parents=True, exist_ok=True)
    dataset = xr.Dataset({"tas": ("time", [10.0 + time])}, {"time": [time]})
    encoding = {"dtype": "int16", "scale_factor": scale_factor, "_FillValue": -1}
    dataset.to_netcdf(path, encoding={"tas": encoding}, **options)


def create_url(directory: Path, protocol: str) -> str:
    if protocol == "memory":
        fsspec.filesystem("memory").put(str(directory), str(directory), recursive=True)
        return f"memory://{directory}"
    if protocol == "hashfold":
        return f"hashfold://{hashfold.client.get_default_client().put_paths(directory)[0]}"
    return str(directory)


@pytest.mark.parametrize("protocol", ["file", "memory", "hashfold"])
def test_wildcards_match_no_hidden_names(tmp_path: Path, protocol: str) -> None:
    for time, name in enumerate(["a/0.nc", "a/.1.nc", ".b/2.nc", "c/3.nc", "c/d/4.nc", "5.nc"]):
        write_step(tmp_path / name, time)
    url = create_url(tmp_path, protocol)
    expected_times = {
        "a/*.nc": [0],
        "a/.*.nc": [1],
        "*/*.nc": [0, 3],
        "*/3.nc": [3],
        ".*/?.nc": [2],
        "**/*.nc": [0, 3, 4, 5],
    }
    for pattern, times in expected_times.items():
        assert hashfold.open_dataset(f"{url}/{pattern}").time.values.tolist() == times


@pytest.mark.parametrize("pattern", ["*/*.nc", "**/*.nc"])
@pytest.mark.parametrize("protocol", ["file", "memory"])
@pytest.mark.parametrize(
    ("number", "error_type"),
    [(errno.EACCES, hashfold.InvalidInputError), (errno.EBUSY, hashfold.UnavailableError)],
)
def test_failed_listing_is_an_error(
    tmp_path: Path, pattern: str, protocol: str, number: int, error_type: Any
) -> None:
    for year in range(3):
        write_step(tmp_path / f"year{year}/tas.nc", year)
    url = create_url(tmp_path, protocol)

    def wrap_function(original: Any) -> Any:
        def list_directory(*args: Any, **options: Any) -> Any:
            if str(args[-1]).endswith("year1"):
                raise OSError(number, "injected failure")
            return original(*args, **options)

        return list_directory

    with pytest.MonkeyPatch.context() as patch:
        for owner, name in ((_native, "list_output_names"), (MemoryFileSystem, "ls")):
            patch.setattr(owner, name, wrap_function(getattr(owner, name)))
        with pytest.raises(error_type, match="injected failure"):
            hashfold.open_dataset(f"{url}/{pattern}")


@pytest.mark.parametrize("format", ["NETCDF3_64BIT", "NETCDF4"])
def test_link_that_moves_during_opening_leaves_no_cache_entry(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, format: str
) -> None:
    monkeypatch.setattr(versions, "MIN_FILE_AGE_SECONDS", 0)
    monkeypatch.setattr(versions, "tracks_mapped_writes", lambda *_: True)
    for time in range(2):
        write_step(tmp_path / f"old/{time}.nc", time, 0.5, format=format)
        write_step(tmp_path / f"new/{time}.nc", time, 0.25, format=format)

    def select_release(name: str) -> None:
        (tmp_path / "link").symlink_to(name)
        (tmp_path / "link").replace(tmp_path / "current")

    def move_link(dataset: xr.Dataset) -> xr.Dataset:
        select_release("new")
        return dataset

    select_release("old")
    with pytest.raises(hashfold.InvalidInputError, match=r"1\.nc changed"):
        hashfold.open_dataset(tmp_path / "current/*.nc", preprocess=move_link)
    select_release("old")
    assert hashfold.open_dataset(tmp_path / "current/*.nc").tas.values.tolist() == [10, 11]


def write_shard(store: str, values: list[int]) -> None:
    encoding = {"chunks": (2,), "shards": (6,), "compressors": None}
    xr.Dataset({"tas": ("x", values)}).to_zarr(store, mode="w", encoding={"tas": encoding})


@pytest.mark.parametrize("scheme", ["", "memory://"])
def test_index_of_replaced_shard_is_not_used(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, scheme: str
) -> None:
    monkeypatch.setattr("hashfold.arrays.input.remote.is_version_final", lambda _: True)
    monkeypatch.setattr(versions, "is_version_final", lambda _: True)
    store = f"{scheme}{tmp_path}/store"
    write_shard(store, [1, 2, 3, 4, 0, 0])
    assert hashfold.open_dataset(store).tas.values.tolist() == [1, 2, 3, 4, 0, 0]
    dataset = hashfold.open_dataset(store)
    write_shard(store, [0, 0, 5, 6, 7, 8])
    with pytest.raises(hashfold.InvalidInputError, match="changed after it was opened"):
        dataset.compute()


def test_store_that_is_replaced_during_opening_is_an_error(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    def write_store(scale_factor: float) -> None:
        encoding = {"dtype": "int16", "scale_factor": scale_factor, "_FillValue": -1}
        dataset = xr.Dataset({"tas": ("x", [10.0])})
        dataset.to_zarr(tmp_path / "store", mode="w", encoding={"tas": encoding})

    index_array = zarr_store.index_zarr_array

    def replace_and_index(*args: Any) -> Any:
        write_store(0.25)
        return index_array(*args)

    write_store(0.5)
    monkeypatch.setattr(zarr_store, "index_zarr_array", replace_and_index)
    with pytest.raises(hashfold.InvalidInputError, match="changed"):
        hashfold.open_dataset(tmp_path / "store")


def test_saved_graph_never_reads_a_changed_file(cluster: Any, tmp_path: Path) -> None:
    def run_graph(name: str) -> subprocess.CompletedProcess[str]:
        arguments = [tmp_path / "graph", "-o", tmp_path / name, "--cluster", cluster.directory]
        command: list[Any] = [find_executable(), "run", *arguments]
        return subprocess.run(command, capture_output=True, text=True, check=False)

    path = tmp_path / "tas.nc"
    write_step(path, 1201)
    graph = hashfold.build_graph(hashfold.open_dataset(path).tas.max())
    graph.write_file(tmp_path / "graph")
    contents = path.read_bytes()
    write_step(path, 1201, 0.25)
    assert run_graph("unstored").returncode == 2
    with pytest.raises(hashfold.InvalidInputError, match="changed after it was opened"):
        graph.write_file(tmp_path / "other graph")

    path.write_bytes(contents)
    assert run_graph("unchanged").returncode == 0
    write_step(path, 1201, 0.25)
    assert run_graph("changed").returncode == 0
    for name in ("unchanged", "changed"):
        assert hashfold.read_result(tmp_path / name / "tas") == 1211


@pytest.mark.parametrize("key", ["LastModified", "mtime", "created"])
def test_recent_modification_time_is_no_final_version(key: str) -> None:
    def is_final(age: datetime.timedelta, file_system: Any) -> bool:
        details = {"size": 1, "ETag": '""', key: datetime.datetime.now(datetime.UTC) - age}
        version = listing.get_remote_version(details)
        return versions.is_version_final(StoredFile("a", 1, version, file_system))

    assert not is_final(datetime.timedelta(0), BucketFileSystem())
    assert is_final(datetime.timedelta(days=1), BucketFileSystem())
    assert not is_final(datetime.timedelta(days=1), MemoryFileSystem())


@pytest.mark.parametrize(
    ("url", "tag", "is_final"),
    [
        ("s3://a/b", '"1"', True),
        ("http://a/b", '"1"', True),
        ("http://a/b", 'W/"1"', False),
        ("simplecache::http://a/b", '"1"', False),
        ("dir://b::http://a", '"1"', False),
    ],
)
def test_only_a_strong_tag_of_a_server_is_final(url: str, tag: str, is_final: bool) -> None:
    version = listing.get_remote_version({"size": 1, "ETag": tag})
    file = StoredFile("b", 1, version, fsspec.url_to_fs(url)[0])
    assert versions.is_version_final(file) == is_final


def test_location_has_the_endpoint_of_the_environment(monkeypatch: pytest.MonkeyPatch) -> None:
    for endpoint in ("http://first.invalid", "http://second.invalid"):
        monkeypatch.setenv("AWS_ENDPOINT_URL_S3", endpoint)
        assert endpoint in cache.get_location(StoredFile("a/b", 1, "", BucketFileSystem()))


@pytest.mark.parametrize("pattern", ["tar://tas.nc::{}.tar", "dir://tas.nc::file://{}"])
def test_members_with_equal_names_sizes_and_times_differ(tmp_path: Path, pattern: str) -> None:
    for time, name in enumerate(["first", "second", "first"]):
        write_step(path := tmp_path / name / "tas.nc", time)
        os.utime(path, (1, 1))
        with tarfile.open(tmp_path / f"{name}.tar", "w") as archive:
            archive.add(path, path.name)
        actual = hashfold.open_dataset(pattern.format(tmp_path / name)).compute()
        xr.testing.assert_equal(actual, xr.load_dataset(path))


def test_file_that_was_overwritten_while_open_has_its_new_metadata(tmp_path: Path) -> None:
    write_step(path := tmp_path / "tas.nc", 0, 0.5)
    write_step(corrected_path := tmp_path / "corrected.nc", 1, 0.25)
    with xr.open_dataset(path, engine="h5netcdf") as earlier:
        earlier.load()
        path.write_bytes(corrected_path.read_bytes())
        actual = hashfold.open_dataset(path).compute()
    xr.testing.assert_equal(actual, xr.load_dataset(corrected_path))


@pytest.mark.parametrize("dtype", ["f8", "S1"])
def test_loaded_values_in_another_file_are_an_error(tmp_path: Path, dtype: str) -> None:
    """They could change without a new version."""
    with h5py.File(tmp_path / "a.h5", "w") as file:
        external = [(str(tmp_path / "labels"), 0, h5py.h5f.UNLIMITED)]
        file.create_dataset("x", data=np.arange(2).astype(dtype), external=external).make_scale()
    with pytest.raises(hashfold.UnsupportedFormatError, match="external storage"):
        hashfold.open_dataset(tmp_path / "a.h5")


@pytest.mark.parametrize("has_checksum", [False, True])
def test_virtual_icechunk_chunk_is_read_again(tmp_path: Path, has_checksum: bool) -> None:
    prefix, config = f"file://{tmp_path}/", icechunk.RepositoryConfig.default()
    container = icechunk.VirtualChunkContainer(
        prefix, icechunk.local_filesystem_store(str(tmp_path))
    )
    config.set_virtual_chunk_container(container)
    storage = icechunk.local_filesystem_storage(str(tmp_path / "repository"))
    repository = icechunk.Repository.create(storage, config, {prefix: None})
    session = repository.writable_session("main")
    encoding = {"tas": {"chunks": (100,), "compressors": None}}
    dataset = xr.Dataset({"tas": ("x", np.ones(200)), "height": 2.0})
    dataset.to_zarr(session.store, group="c/1", encoding=encoding, consolidated=False)
    np.full(100, 2.0).tofile(path := tmp_path / "chunk")
    os.utime(path, (1, 1))
    checksum = datetime.datetime.fromtimestamp(2, datetime.UTC) if has_checksum else None
    session.store.set_virtual_ref(
        "c/1/tas/c/1", f"file://{path}", offset=0, length=800, checksum=checksum
    )
    session.commit("Add tas")
    store = repository.readonly_session("main").store
    assert hashfold.open_dataset(store, group="c/1").tas.sum() == 300
    np.full(100, 3.0).tofile(path)
    if has_checksum:
        with pytest.raises(hashfold.HashfoldError, match="checksum"):
            hashfold.open_dataset(store, group="c/1").tas.sum().compute()
    else:
        assert hashfold.open_dataset(store, group="c/1").tas.sum() == 400
    files = listing.list_files(IcechunkFileSystem.from_store(store), "repository")
    mutable_paths = [file.path for file in files if not versions.is_version_final(file)]
    assert mutable_paths == ["repository/c/1/tas/c/1"]


@pytest.mark.parametrize(
    ("mount", "is_final"),
    [("ext4 a rw", True), ("nfs4 a ro", True), ("ext4 a ro", False), ("squashfs a ro", False)],
)
def test_read_only_mount_proves_no_version(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, mount: str, is_final: bool
) -> None:
    (tmp_path / "a").touch()
    synced_descriptors: list[int] = []
    monkeypatch.setattr(versions, "MIN_FILE_AGE_SECONDS", 0)
    monkeypatch.setattr(versions, "_verdicts_by_device", {})
    monkeypatch.setattr(versions, "describe_mount", lambda _: mount.split())
    monkeypatch.setattr(versions, "probe_mapped_writes", lambda _: False)
    monkeypatch.setattr(os, "fstatvfs", lambda _: SimpleNamespace(f_flag=os.ST_RDONLY))
    monkeypatch.setattr(os, "fsync", synced_descriptors.append)
    assert versions.is_version_final(StoredFile(str(tmp_path / "a"), 0, "")) == is_final
    assert bool(synced_descriptors) == is_final


@pytest.mark.parametrize(
    ("device_offset", "inode", "is_final"), [(0, 12, True), (2, 12, False), (0, 2 << 32, False)]
)
def test_overlay_proves_no_version_of_a_layer_on_another_file_system(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, device_offset: int, inode: int, is_final: bool
) -> None:
    """Such a layer, which may be an image, has another device, or with `xino` larger inodes."""
    (tmp_path / "a").touch()
    device = tmp_path.stat().st_dev + device_offset
    status = SimpleNamespace(st_dev=device, st_ino=inode, st_ctime=0)
    monkeypatch.setattr(versions, "_verdicts_by_device", {})
    monkeypatch.setattr(versions, "is_overlay", versions.is_overlay.__wrapped__)
    monkeypatch.setattr(versions, "describe_mount", lambda _: ["overlay", "overlay", "rw"])
    monkeypatch.setattr(versions, "probe_mapped_writes", lambda _: True)
    with monkeypatch.context() as patch:
        patch.setattr(os, "fstat", lambda _: status)
        assert versions.is_version_final(StoredFile(str(tmp_path / "a"), 0, "")) == is_final


def test_errors_of_opening_are_hashfold_errors(tmp_path: Path) -> None:
    write_step(tmp_path / "truncated", 0)
    os.truncate(tmp_path / "truncated", 700)
    (tmp_path / "empty").mkdir()
    for name in ("absent.nc", "*.nc", "absent/*.nc", "empty", "truncated"):
        with pytest.raises(hashfold.InvalidInputError) as caught:
            hashfold.open_dataset(tmp_path / name)
        assert isinstance(caught.value, FileNotFoundError) == (name != "truncated")


@pytest.mark.parametrize("stored_type", [h5py.h5t.STD_I8BE, h5py.h5t.STD_U8BE])
def test_big_endian_bytes_are_read(tmp_path: Path, stored_type: Any) -> None:
    with h5py.File(tmp_path / "a.nc", "w") as file:
        h5py.h5d.create(file.id, b"flag", stored_type, h5py.h5s.create_simple((3,)))
        file["flag"][:] = np.arange(3)
    assert hashfold.open_dataset(tmp_path / "a.nc").flag.values.tolist() == [0, 1, 2]


@pytest.mark.parametrize("pattern", ["*/tas.nc", "**/tas.nc"])
def test_pattern_follows_links_to_directories(tmp_path: Path, pattern: str) -> None:
    write_step(tmp_path / "archive/0/tas.nc", 0)
    write_step(tmp_path / "disk/tas.nc", 1)
    (tmp_path / "archive/1").symlink_to("../disk")
    (tmp_path / "disk/cycle").symlink_to("../archive")
    assert hashfold.open_dataset(tmp_path / "archive" / pattern).time.values.tolist() == [0, 1]


@pytest.mark.parametrize("pattern", ["*/data/tas.nc", "*/*/*.nc", "**/tas.nc"])
@pytest.mark.parametrize("link", ["r1", "r1/data"])
def test_broken_link_to_a_directory_is_an_error(tmp_path: Path, pattern: str, link: str) -> None:
    write_step(tmp_path / "r0/data/tas.nc", 0)
    (tmp_path / link).parent.mkdir(exist_ok=True)
    (tmp_path / link).symlink_to("unmounted/volume")
    with pytest.raises(FileNotFoundError, match=f"/{link}'"):
        hashfold.open_dataset(tmp_path / pattern)


def test_recursive_pattern_matches_each_directory_once(tmp_path: Path) -> None:
    for time, name in enumerate(["v1", "v2"]):
        write_step(tmp_path / name / "tas.nc", time)
    (tmp_path / "latest").symlink_to("v2")
    (tmp_path / "loop").symlink_to("loop")
    dataset = hashfold.open_dataset(tmp_path / "**/*.nc", concat_dim="time")
    assert dataset.time.values.tolist() == [0, 1]


def test_recursive_pattern_matches_a_linked_store_once(tmp_path: Path) -> None:
    for time, name in enumerate(["v1.zarr", "v2.zarr"]):
        xr.Dataset({"tas": ("time", [1.0])}, {"time": [time]}).to_zarr(tmp_path / name)
    (tmp_path / "latest.zarr").symlink_to("v2.zarr")
    pattern = tmp_path / "**/*.zarr"
    assert hashfold.open_dataset(pattern, concat_dim="time").time.values.tolist() == [0, 1]


def test_stored_dataset_has_the_paths_and_order_of_its_pattern(tmp_path: Path) -> None:
    for time, name in enumerate(["A-B", "A", "C"]):
        write_step(tmp_path / f"v1.0/{name}/tas.nc", time)
    roots = [f"{tmp_path}{separator}v1.0" for separator in ("/", "//", "/./")]
    [hash] = {hashfold.store_dataset(f"{root}/*/tas.nc") for root in roots}
    for paths in (hash, f"{roots[0]}/*/tas.nc"):
        assert hashfold.open_dataset(paths, concat_dim="time").time.values.tolist() == [0, 1, 2]


def test_stored_dataset_makes_inputs_uploads(
    cluster: hashfold.Client, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(versions, "is_version_final", lambda _: True)
    write_step(tmp_path / "tas.nc", 1307)
    hashfold.open_dataset(tmp_path / "tas.nc").compute()
    hashfold.store_dataset(tmp_path / "tas.nc")
    assert not cluster.find_missing_objects([_native.hash_file(str(tmp_path / "tas.nc"))])


def test_store_at_the_root_of_an_archive_is_read(tmp_path: Path) -> None:
    xr.Dataset({"days": ("x", [10, 12])}).to_zarr(tmp_path / "store")
    with tarfile.open(tmp_path / "store.tar", "w") as archive:
        for path in (tmp_path / "store").iterdir():
            archive.add(path, path.name)
    assert hashfold.open_dataset(f"tar::{tmp_path}/store.tar").days.values.tolist() == [10, 12]


def test_chunk_that_was_written_after_opening_is_an_error(tmp_path: Path) -> None:
    xr.Dataset({"days": ("x", [3, 0])}).to_zarr(tmp_path, encoding={"days": {"chunks": (1,)}})
    days = hashfold.open_dataset(tmp_path).days
    assert int(days.sum()) == 3
    xr.Dataset({"days": ("x", [7])}).to_zarr(tmp_path, region={"x": slice(1, 2)})
    assert int(days[0]) == 3
    with pytest.raises(hashfold.InvalidInputError, match="c/1 changed after it was opened"):
        days.sum().compute()


def test_parent_of_a_link_is_that_of_its_target(cluster: hashfold.Client, tmp_path: Path) -> None:
    (tmp_path / "release/scripts").mkdir(parents=True)
    (tmp_path / "scripts").symlink_to("release/scripts")
    (tmp_path / "input").write_text("other")
    (tmp_path / "release/input").write_text("named")
    graph = hashfold.Graph()
    graph.select_range(graph.add_file(tmp_path / "scripts/../input"), 0, 5)
    assert cluster.run_graph(graph).get_result().read_bytes() == b"named"


@pytest.mark.parametrize("pattern", ["*/tas.nc", "*/*.nc"])
def test_link_to_a_matched_directory_is_no_further_member(tmp_path: Path, pattern: str) -> None:
    for time, name in enumerate(["data/v1", "data/v2", "disk"]):
        write_step(tmp_path / name / "tas.nc", time)
    for name, target in {"data/latest": "v2", "data/v3": "../disk", "link": "data"}.items():
        (tmp_path / name).symlink_to(target)
    dataset = hashfold.open_dataset(tmp_path / "link" / pattern, concat_dim="time")
    assert dataset.time.values.tolist() == [0, 1, 2]


def test_series_of_geotiff_files_follows_a_new_sidecar(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    import rasterio

    monkeypatch.setattr("hashfold.arrays.input.series.MIN_FILE_COUNT", 2)
    monkeypatch.setattr("hashfold.arrays.input.versions.is_version_final", lambda _: True)
    profile = {"driver": "GTiff", "count": 1, "height": 1, "width": 2, "dtype": "float32"}
    for index in range(2):
        profile["transform"] = rasterio.Affine(1, 0, 10 + 2 * index, 0, -1, 50)
        with rasterio.open(tmp_path / f"{index}.tif", "w", **profile) as image:
            image.write(np.array([[[index - 9, 1]]], "float32"))
    assert hashfold.open_dataset(tmp_path / "*.tif").band_data.min() == -9
    band = '<PAMRasterBand band="1"><NoDataValue>-9</NoDataValue></PAMRasterBand>'
    (tmp_path / "0.tif.aux.xml").write_text(f"<PAMDataset>{band}</PAMDataset>")
    assert hashfold.open_dataset(tmp_path / "*.tif").band_data.min() == -8


def test_grib_files_are_compared_for_each_filter(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    import eccodes

    monkeypatch.setattr(versions, "is_version_final", lambda _: True)
    for last_value in (5.0, 9.0):
        with (tmp_path / f"{last_value}.grib2").open("wb") as file:
            for step, value in {0: 0.0, 24: last_value}.items():
                message = eccodes.codes_grib_new_from_samples("regular_ll_sfc_grib2")
                eccodes.codes_set(message, "step", step)
                value_count = eccodes.codes_get_size(message, "values")
                eccodes.codes_set_values(message, np.full(value_count, value))
                eccodes.codes_write(message, file)
                eccodes.codes_release(message)
    for step, expected in {0: 0, 24: 7}.items():
        options: Any = {"data_vars": "different", "filter_by_keys": {"step": step}}
        [field] = hashfold.open_dataset(tmp_path / "*.grib2", concat_dim="run", **options).values()
        assert field.mean() == expected
