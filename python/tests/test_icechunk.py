"""Icechunk transactions and concurrent exports, on a server that enforces conditional writes."""

import contextlib
import datetime
import json
import shutil
import signal
import subprocess
import sys
import threading
import uuid
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from itertools import count
from pathlib import Path
from typing import Any

import dask.array
import hashfold
import icechunk
import numpy as np
import pytest
import s3fs
import xarray as xr
import zarr
from botocore.exceptions import ClientError
from hashfold.arrays.input import icechunk_session
from hashfold.arrays.output import export, icechunk_output
from icechunk.xarray import to_icechunk
from s3_servers import serve_bucket, serve_conditional_bucket
from support import create_dataset

pytestmark = [
    pytest.mark.usefixtures("cluster"),
    pytest.mark.skipif(not shutil.which("weed"), reason="weed is not on PATH"),
    pytest.mark.xdist_group("icechunk"),
]

EAGER = create_dataset(6)


@pytest.fixture(scope="module")
def storage_options(tmp_path_factory: pytest.TempPathFactory) -> Iterator[dict[str, Any]]:
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("AWS_EC2_METADATA_DISABLED", "true")
        patch.setenv("no_proxy", "127.0.0.1")
        with serve_conditional_bucket(tmp_path_factory.mktemp("server")) as options:
            yield options


@pytest.fixture(scope="module")
def cluster(storage_options: dict[str, Any]) -> Iterator[hashfold.Client]:
    endpoints = [storage_options["endpoint_url"]]
    with hashfold.LocalCluster(node_count=3, slot_count=2, bucket_endpoints=endpoints) as client:
        yield client


@pytest.fixture(scope="module")
def lazy(tmp_path_factory: pytest.TempPathFactory) -> xr.Dataset:
    EAGER.to_netcdf(path := tmp_path_factory.mktemp("input") / "input.nc")
    return hashfold.open_dataset(path).chunk(time=2)


@pytest.fixture
def url() -> str:
    return f"s3://bucket/{uuid.uuid4().hex}"


def get_credentials() -> icechunk.S3StaticCredentials:
    return icechunk.S3StaticCredentials(access_key_id="test", secret_access_key="test")


def create_repository(url: str, endpoint: str, **credentials: Any) -> icechunk.Repository:
    credentials = credentials or {"access_key_id": "test", "secret_access_key": "test"}
    storage = icechunk.s3_storage(
        bucket="bucket",
        prefix=url.removeprefix("s3://bucket/"),
        endpoint_url=endpoint,
        region="us-east-1",
        allow_http=True,
        force_path_style=True,
        **credentials,
    )
    return icechunk.Repository.create(storage)


@pytest.fixture
def repository(url: str, storage_options: dict[str, Any]) -> icechunk.Repository:
    return create_repository(url, storage_options["endpoint_url"])


def open_main(repository: icechunk.Repository, **options: Any) -> xr.Dataset:
    store: Any = repository.readonly_session("main").store
    return xr.open_dataset(store, engine="zarr", consolidated=False, **options)


def commit_write(repository: icechunk.Repository, dataset: Any, **options: Any) -> None:
    session = repository.writable_session("main")
    dataset.to_zarr(session.store, **options)
    session.commit("Write")


@pytest.mark.parametrize("commits_each_write", [False, True])
@pytest.mark.parametrize("method", ["to_zarr", "to_icechunk"])
@pytest.mark.parametrize(
    "encoding", [{}, {"chunks": (3, 4, 7)}, {"chunks": (1, 6, 10), "shards": (4, 6, 20)}]
)
def test_each_mode_stores_what_xarray_stores(
    repository: icechunk.Repository,
    lazy: xr.Dataset,
    monkeypatch: pytest.MonkeyPatch,
    tmp_path: Path,
    encoding: dict[str, Any],
    method: str,
    commits_each_write: bool,
) -> None:
    if not encoding:
        # The nodes write every chunk.
        monkeypatch.delattr(hashfold.Client, "read_blobs")
    writes: list[Any] = [
        (lambda data: data.rename(tas="removed"), {}),
        (lambda data: data.isel(time=slice(4)), {"mode": "w", "encoding": {"tas": encoding}}),
        (lambda data: data.isel(time=slice(4, 6)), {"append_dim": "time"}),
        (lambda data: data.isel(time=slice(2, 4)) + 1, {"region": "auto"}),
        (lambda data: data.rename(tas="is_hot") > 290, {"mode": "a"}),
        (lambda data: data.max().rename(tas="peak"), {"mode": "a"}),
        (lambda data: data + 2, {"mode": "r+"}),
    ]
    session, path = repository.writable_session("main"), tmp_path / "expected"
    for select, options in writes:
        select(EAGER).to_zarr(path, **options)
        if method == "to_zarr":
            select(lazy).to_zarr(session.store, group="night", **options)
        else:
            to_icechunk(select(lazy), session, group="night", **options)
        if commits_each_write or options is writes[-1][1]:
            session.commit("Write")
            session = repository.writable_session("main")
        actual = xr.open_zarr(session.store, group="night", consolidated=False)
        xr.testing.assert_equal(actual, xr.open_zarr(path))
    assert not session.all_virtual_chunk_locations()
    repository.garbage_collect(datetime.datetime.now(datetime.UTC) + datetime.timedelta(days=1))
    xr.testing.assert_equal(open_main(repository, group="night"), xr.open_zarr(path))


@pytest.mark.parametrize("options", [{"append_dim": "time"}, {"mode": "r+"}, {"mode": "w"}])
def test_conflicting_writers_give_one_whole_commit_and_one_error(
    repository: icechunk.Repository,
    url: str,
    storage_options: dict[str, Any],
    lazy: xr.Dataset,
    monkeypatch: pytest.MonkeyPatch,
    tmp_path: Path,
    options: Any,
) -> None:
    commit_write(repository, lazy.isel(time=slice(4)))
    reader, barrier = open_main(repository), threading.Barrier(2, timeout=120)
    times = slice(4, 6) if "append_dim" in options else slice(4)
    publish_changes = icechunk_output.SessionStore.publish_changes

    def publish_together(*arguments: Any) -> None:
        barrier.wait()
        publish_changes(*arguments)

    def write_version(offset: int) -> None:
        (lazy.isel(time=times) + offset).to_zarr(url, storage_options=storage_options, **options)

    monkeypatch.setattr(icechunk_output.SessionStore, "publish_changes", publish_together)
    with ThreadPoolExecutor(2) as pool:
        futures = {offset: pool.submit(write_version, offset) for offset in (1, 2)}
    [winner] = [offset for offset, future in futures.items() if future.exception() is None]
    assert isinstance(futures[3 - winner].exception(), hashfold.ConcurrentWriteError)
    EAGER.isel(time=slice(4)).to_zarr(tmp_path / "expected")
    (EAGER.isel(time=times) + winner).to_zarr(tmp_path / "expected", **options)
    xr.testing.assert_equal(open_main(repository), xr.open_zarr(tmp_path / "expected"))
    xr.testing.assert_equal(reader, EAGER.isel(time=slice(4)))


@pytest.mark.parametrize("options", [{"mode": "w"}, {"region": "auto"}])
def test_commit_whose_reply_is_lost_succeeds_once(
    repository: icechunk.Repository,
    url: str,
    storage_options: dict[str, Any],
    lazy: xr.Dataset,
    monkeypatch: pytest.MonkeyPatch,
    options: Any,
) -> None:
    commit_write(repository, lazy)
    commit, commit_count = icechunk.Session.commit, len(list(repository.ancestry(branch="main")))

    def commit_and_conflict(session: icechunk.Session, *arguments: Any, **keywords: Any) -> None:
        repetition = repository.writable_session("main")
        zarr.open_group(repetition.store).attrs["is_repetition"] = True
        commit(session, *arguments, **keywords)
        commit(repetition, "Conflict with the published commit")

    monkeypatch.setattr(icechunk.Session, "commit", commit_and_conflict)
    (lazy + 1).to_zarr(url, storage_options=storage_options, **options)
    xr.testing.assert_equal(open_main(repository), EAGER + 1)
    assert len(list(repository.ancestry(branch="main"))) == commit_count + 1


@pytest.mark.parametrize("refusal_count", [1, 1000])
def test_export_omits_its_condition_only_if_the_server_refuses_a_probe_too(
    url: str, storage_options: dict[str, Any], monkeypatch: pytest.MonkeyPatch, refusal_count: int
) -> None:
    store = zarr.storage.FsspecStore.from_url(url, storage_options)
    objects, pipe_file, indexes = export.FileSystemObjects(store), store.fs._pipe_file, count()

    async def refuse_condition(path: str, contents: bytes, mode: str = "overwrite") -> Any:
        if mode == "create" and next(indexes) < refusal_count:
            raise OSError from ClientError({"Error": {"Code": "InvalidRequest"}}, "PutObject")
        return await pipe_file(path, contents, mode=mode)

    monkeypatch.setattr(store.fs, "_pipe_file", refuse_condition)
    key, is_supported = f"{objects.prefix}/file", refusal_count == 1
    with pytest.raises(OSError, match=r"^$") if is_supported else contextlib.nullcontext():
        objects.put_if_absent(key, b"contents")
    assert objects.list_keys(objects.prefix) == ([] if is_supported else [key])


DOUBLING_WRITER_SOURCE = """
import json, signal, sys, hashfold, icechunk
directory, url, options, mode, is_killed = json.loads(sys.argv[1])
if is_killed:
    icechunk.Session.commit = lambda *_, **__: signal.raise_signal(signal.SIGKILL)
with hashfold.Client(directory):
    dataset = hashfold.open_dataset(url, storage_options=options)
    (dataset * 2).to_zarr(url, mode=mode, storage_options=options)
"""


@pytest.mark.parametrize("mode", ["w", "r+"])
def test_killed_writer_leaves_the_earlier_version_and_its_repetition_commits_once(
    cluster: hashfold.LocalCluster,
    repository: icechunk.Repository,
    url: str,
    storage_options: dict[str, Any],
    lazy: xr.Dataset,
    mode: str,
) -> None:
    def run_writer(is_killed: bool) -> int:
        arguments = json.dumps([str(cluster.directory), url, storage_options, mode, is_killed])
        command = [sys.executable, "-c", DOUBLING_WRITER_SOURCE, arguments]
        return subprocess.run(command, check=False).returncode

    commit_write(repository, lazy)
    commit_count = len(list(repository.ancestry(branch="main")))
    assert run_writer(is_killed=True) == -signal.SIGKILL
    xr.testing.assert_equal(open_main(repository), EAGER)
    assert run_writer(is_killed=False) == 0
    xr.testing.assert_equal(open_main(repository), EAGER * 2)
    assert len(list(repository.ancestry(branch="main"))) == commit_count + 1


def test_concurrent_regions_that_share_a_chunk_are_all_committed(
    repository: icechunk.Repository, url: str, storage_options: dict[str, Any], lazy: xr.Dataset
) -> None:
    def write_region(index: int) -> None:
        lazy.isel(time=[index]).to_zarr(url, region="auto", storage_options=storage_options)

    commit_write(repository, lazy * 0)
    with ThreadPoolExecutor(6) as pool:
        list(pool.map(write_region, range(6)))
    xr.testing.assert_equal(open_main(repository), EAGER)


def test_dataset_without_results_does_not_replace_the_repository(
    repository: icechunk.Repository, url: str, storage_options: dict[str, Any]
) -> None:
    EAGER.tas.to_zarr(url, mode="w", storage_options=storage_options)
    with pytest.raises(hashfold.InvalidInputError, match="commit the session"):
        EAGER.chunk().to_zarr(url, mode="w", storage_options=storage_options, compute=False)
    xr.testing.assert_equal(open_main(repository), EAGER)


def test_plain_store_is_imported_and_then_updated_from_its_own_contents(
    repository: icechunk.Repository, url: str, storage_options: dict[str, Any], lazy: xr.Dataset
) -> None:
    common: Any = {"storage_options": storage_options}
    lazy.to_zarr(f"{url}.zarr", zarr_format=2, **common)
    commit_write(repository, hashfold.open_dataset(f"{url}.zarr", **common))
    first_version = hashfold.open_dataset(url, **common)
    for mode in ("w", "r+"):
        (hashfold.open_dataset(url, **common) * 2).to_zarr(url, **common | {"mode": mode})
    xr.testing.assert_equal(open_main(repository), EAGER * 4)
    xr.testing.assert_equal(first_version.compute(), EAGER)


@pytest.mark.parametrize("kind", ["bucket", "directory", "memory"])
def test_opened_session_keeps_its_uncommitted_version(
    url: str, storage_options: dict[str, Any], lazy: xr.Dataset, tmp_path: Path, kind: str
) -> None:
    if kind == "bucket":
        endpoint = storage_options["endpoint_url"]
        repository = create_repository(f"{url}/", endpoint, get_credentials=get_credentials)
    elif kind == "directory":
        repository = icechunk.Repository.create(icechunk.local_filesystem_storage(str(tmp_path)))
    else:
        repository = icechunk.Repository.create(icechunk.in_memory_storage())
    session, versions = repository.writable_session("main"), [lazy]
    for _ in range(3):
        (versions[-1] * 2).to_zarr(session.store, mode="w", group="a/b")
        versions.append(hashfold.open_dataset(session.store, group="a/b"))
    (lazy * 0).to_zarr(session.store, mode="w", group="a/b")
    session.commit("Write")
    for index, version in enumerate(versions):
        xr.testing.assert_equal(version.compute(), EAGER * 2**index)


@pytest.mark.parametrize("is_rewritten", [False, True])
@pytest.mark.parametrize("options", [{"append_dim": "time"}, {"mode": "w"}])
def test_failed_write_leaves_the_session_as_it_was(
    is_rewritten: bool,
    repository: icechunk.Repository,
    lazy: xr.Dataset,
    monkeypatch: pytest.MonkeyPatch,
    options: Any,
) -> None:
    commit_write(repository, lazy.isel(time=slice(2)))
    session = repository.writable_session("main")
    if is_rewritten:
        lazy.isel(time=slice(2)).to_zarr(session.store, mode="w")
    lazy.isel(time=slice(2, 4)).to_zarr(session.store, append_dim="time")

    def interrupt_write(*_: Any) -> None:
        raise KeyboardInterrupt

    monkeypatch.setattr(icechunk_session, "register_chunks", interrupt_write)
    with pytest.raises(KeyboardInterrupt):
        lazy.isel(time=slice(4, 6)).to_zarr(session.store, **options)
    session.commit("Append")
    xr.testing.assert_equal(open_main(repository), EAGER.isel(time=slice(4)))


def test_failed_write_keeps_a_deletion_in_a_session_in_memory(
    lazy: xr.Dataset, monkeypatch: pytest.MonkeyPatch
) -> None:
    repository = icechunk.Repository.create(icechunk.in_memory_storage())
    commit_write(repository, xr.DataTree.from_dict({"deleted": lazy, "kept": lazy}))
    session = repository.writable_session("main")
    del zarr.open_group(session.store)["deleted"]
    change_session = icechunk_output.SessionStore._change_session

    def interrupt_write(*arguments: Any) -> None:
        change_session(*arguments)
        raise KeyboardInterrupt

    monkeypatch.setattr(icechunk_output.SessionStore, "_change_session", interrupt_write)
    for group in ("deleted", "kept"):
        with pytest.raises(KeyboardInterrupt):
            (lazy + 1).to_zarr(session.store, group=group, mode="a")
    session.commit("Delete")
    assert list(zarr.open_group(session.store, mode="r")) == ["kept"]
    xr.testing.assert_equal(open_main(repository, group="kept"), EAGER)


def test_merge_that_omits_the_chunks_of_the_nodes_is_an_error(
    repository: icechunk.Repository, lazy: xr.Dataset, monkeypatch: pytest.MonkeyPatch
) -> None:
    # Without compression, the earlier chunks have the sizes of the new ones.
    commit_write(repository, lazy, encoding={"tas": {"compressors": None}})
    session = repository.writable_session("main")
    monkeypatch.setattr(icechunk.Session, "merge", lambda *_: None)
    with pytest.raises(hashfold.UnsupportedFormatError, match="sessions of Icechunk"):
        (lazy + 1).to_zarr(session.store, mode="r+")
    assert not session.has_uncommitted_changes


def test_url_inside_a_repository_is_refused(
    repository: icechunk.Repository, url: str, storage_options: dict[str, Any], lazy: xr.Dataset
) -> None:
    commit_write(repository, lazy, group="a/b")
    with pytest.raises(hashfold.ExistingStoreError, match=f"{url}.*group='a/b'"):
        (lazy + 1).to_zarr(f"{url}/a/b", mode="w", storage_options=storage_options)


def test_values_that_would_change_do_not_reach_the_session(
    repository: icechunk.Repository, lazy: xr.Dataset
) -> None:
    commit_write(repository, lazy, encoding={"tas": {"dtype": "int16", "_FillValue": -1}})
    session = repository.writable_session("main")
    for dataset in (lazy + 40000, lazy.assign(tas=lazy.tas.assign_attrs(units="degC"))):
        with pytest.raises(hashfold.InvalidInputError, match="tas"):
            to_icechunk(dataset, session, region="auto")
    assert not session.has_uncommitted_changes


def test_threads_fill_shared_chunks_of_a_template_in_one_session(
    repository: icechunk.Repository, lazy: xr.Dataset
) -> None:
    session = repository.writable_session("main")
    template = EAGER.chunk(time=3).assign(peak=lazy.tas.max().compute())
    template.to_zarr(session.store, compute=False, consolidated=False)
    assert xr.open_zarr(session.store, consolidated=False).tas.isnull().all()

    def write_region(index: int) -> None:
        lazy.isel(time=[index]).to_zarr(session.store, region="auto")

    with ThreadPoolExecutor(6) as pool:
        list(pool.map(write_region, range(6)))
    session.commit("Write")
    xr.testing.assert_equal(open_main(repository).tas, EAGER.tas)


def test_forks_and_rebased_sessions_keep_the_chunks_of_the_nodes(
    repository: icechunk.Repository, lazy: xr.Dataset, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.delattr(hashfold.Client, "read_blobs")
    commit_write(repository, (lazy * 0).isel(time=slice(2)))
    commit_write(repository, (lazy * 0).isel(time=slice(2, 6)), append_dim="time")
    first, second = (repository.writable_session("main") for _ in range(2))
    forks = [first.fork(), first.fork()]
    for start, session in zip((0, 2, 4), (*forks, second), strict=True):
        lazy.isel(time=slice(start, start + 2)).to_zarr(session.store, region="auto")
    first.merge(*forks)
    for session in (first, second):
        session.commit("Write", rebase_with=icechunk.ConflictDetector())
    xr.testing.assert_equal(open_main(repository), EAGER)


def test_thread_of_a_dask_task_writes_another_group(
    repository: icechunk.Repository, lazy: xr.Dataset
) -> None:
    session = repository.writable_session("main")

    def write_inner_group(values: Any) -> Any:
        ThreadPoolExecutor().submit(lazy.to_zarr, session.store, group="inner").result(60)
        return values

    values = dask.array.ones(6).map_blocks(write_inner_group, meta=np.empty(0))
    lazy.assign(other=("time", values)).to_zarr(session.store, group="outer")
    session.commit("Write")
    for group in ("inner", "outer"):
        xr.testing.assert_equal(open_main(repository, group=group).tas, EAGER.tas)


def test_tree_and_dask_variables_are_written(
    repository: icechunk.Repository, lazy: xr.Dataset
) -> None:
    commit_write(repository, xr.DataTree.from_dict({"a": lazy, "a/b": lazy + 1}))
    session = repository.writable_session("main")
    to_icechunk(lazy.assign(other=EAGER.tas.chunk(time=3)), session, group="mixed")
    session.commit("Write")
    xr.testing.assert_equal(open_main(repository, group="mixed"), EAGER.assign(other=EAGER.tas))
    np.testing.assert_equal(open_main(repository, group="a/b").tas.values, EAGER.tas.values + 1)
    assert open_main(repository, group="a").tas.hashfold_computation
    commit_write(repository, EAGER + 3, group="a", mode="r+", consolidated=False)
    assert not open_main(repository, group="a").tas.hashfold_computation


@pytest.mark.skipif(not shutil.which("rclone"), reason="rclone is not on PATH")
def test_server_that_ignores_conditions_is_refused(
    url: str, lazy: xr.Dataset, tmp_path: Path
) -> None:
    with serve_bucket(tmp_path) as (endpoint, _):
        session = create_repository(url, endpoint).writable_session("main")
        with pytest.raises(hashfold.InvalidInputError, match="ignores If-Match"):
            lazy.to_zarr(session.store)
    assert not session.has_uncommitted_changes


def test_server_that_ignores_creation_conditions_is_refused(
    repository: icechunk.Repository, lazy: xr.Dataset, monkeypatch: pytest.MonkeyPatch
) -> None:
    call_s3 = s3fs.S3FileSystem.call_s3

    def omit_condition(*arguments: Any, **options: Any) -> Any:
        options.pop("IfNoneMatch", None)
        return call_s3(*arguments, **options)

    monkeypatch.setattr(icechunk_output, "_checked_buckets", set())
    monkeypatch.setattr(s3fs.S3FileSystem, "call_s3", omit_condition)
    with pytest.raises(hashfold.InvalidInputError, match="ignores If-None-Match"):
        commit_write(repository, lazy)


def test_nodes_write_no_chunks_of_a_storage_class(repository: icechunk.Repository) -> None:
    for name in (None, "STANDARD_IA"):
        settings = icechunk.StorageSettings(chunks_storage_class=name)
        reopened = repository.reopen(icechunk.RepositoryConfig(storage=settings))
        location = icechunk_session.find_location(reopened.writable_session("main"))
        assert location is not None and location.takes_plain_chunks == (name is None)


def test_one_of_concurrent_exports_claims_the_prefix(
    url: str, storage_options: dict[str, Any], lazy: xr.Dataset, monkeypatch: pytest.MonkeyPatch
) -> None:
    barrier, create_object = threading.Barrier(4, timeout=120), export.ExportStore.create_object

    def claim_together(store: export.ExportStore, key: str, text: str) -> bool:
        if key.endswith("/claim"):
            barrier.wait()
        return create_object(store, key, text)

    def export_version(offset: int) -> bool:
        try:
            (lazy + offset).to_zarr(url, storage_options=storage_options)
        except hashfold.ExistingStoreError:
            return False
        return True

    monkeypatch.setattr(export.ExportStore, "create_object", claim_together)
    with ThreadPoolExecutor(4) as pool:
        successes = list(pool.map(export_version, range(4)))
    assert successes.count(True) == 1
    stored = xr.open_zarr(url, storage_options=storage_options)
    xr.testing.assert_equal(stored, EAGER + successes.index(True))


@pytest.mark.parametrize("method", ["to_zarr", "to_icechunk"])
def test_write_that_would_change_values_or_labels_is_refused(
    repository: icechunk.Repository, lazy: xr.Dataset, method: str
) -> None:
    packing = {"dtype": "i2", "scale_factor": 0.1, "_FillValue": -9}
    data = lazy.tas.assign_attrs(units="K")
    commit_write(repository, data, encoding={"tas": packing})
    session = repository.writable_session("main")
    changes = {
        "cannot represent": data * 100,
        "has units K": data.assign_attrs(units="degC"),
        "'time' differs": data.isel(time=slice(None, None, -1)),
    }
    region: Any = dict.fromkeys(data.dims, slice(None))
    for message, changed in changes.items():
        with pytest.raises(hashfold.InvalidInputError, match=message):
            if method == "to_zarr":
                changed.to_zarr(session.store, region=region)
            else:
                to_icechunk(changed, session, region=region)
        assert not session.has_uncommitted_changes
