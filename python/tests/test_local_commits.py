"""Each local write is one call of the commit routine, whose own tests stop it at every step."""

import contextvars
import io
import itertools
import json
import mmap
import os
import struct
import subprocess
import sys
import tempfile
from collections.abc import Callable
from pathlib import Path
from typing import Any
from unittest.mock import Mock

import hashfold
import netCDF4
import pytest
import test_output
import xarray as xr
from hashfold import _native
from test_output import CHUNK_ENCODING, SERIES, load_store, read_files

pytestmark = [pytest.mark.usefixtures("cluster"), pytest.mark.filterwarnings("ignore")]

lazy = test_output.lazy
# The options, and the steps of the earlier store and of the write.
WRITES: dict[str, tuple[dict[str, Any], slice, slice]] = {
    "store": ({"mode": "w"}, slice(6), slice(6)),
    "arrays": ({"mode": "a"}, slice(6), slice(6)),
    "append": ({"append_dim": "time"}, slice(3), slice(3, 6)),
    "region": ({"region": "auto"}, slice(6), slice(1, 5)),
}
READERS: dict[str, Callable[[Any], Any]] = {
    "path": lambda file: netCDF4.Dataset(file.name),
    "file object": lambda file: xr.open_dataset(file.file, engine="h5netcdf"),
    "mapping": lambda file: mmap.mmap(file.fileno(), 0),
}


@pytest.mark.parametrize("zarr_format", [2, 3])
@pytest.mark.parametrize("group", [None, "night"])
@pytest.mark.parametrize("name", WRITES)
def test_store_changes_only_in_one_commit(
    lazy: xr.Dataset,
    tmp_path: Path,
    monkeypatch: pytest.MonkeyPatch,
    name: str,
    group: Any,
    zarr_format: int,
) -> None:
    (options, earlier_steps, steps), path = WRITES[name], tmp_path / "output"
    earlier, new = lazy.isel(time=earlier_steps), (lazy + 1).isel(time=steps)
    earlier.to_zarr(path, group=group, encoding=CHUNK_ENCODING, zarr_format=zarr_format)
    earlier_files, states, commit_outputs = read_files(path), [], _native.commit_outputs

    def fail_first_commit(*args: Any) -> Any:
        states.append(read_files(path))
        if len(states) == 1:
            raise OSError("injected failure")
        (guard := commit_outputs(*args)).close()
        states.append(read_files(path))
        return guard

    monkeypatch.setattr(_native, "commit_outputs", fail_first_commit)
    with pytest.raises(OSError, match="injected"):
        new.to_zarr(path, group=group, zarr_format=zarr_format, **options)
    assert read_files(tmp_path) == earlier_files
    new.to_zarr(path, group=group, zarr_format=zarr_format, **options)
    assert states == [earlier_files, earlier_files, read_files(tmp_path)]
    expected = SERIES + SERIES.time.isin(SERIES.time[steps])
    xr.testing.assert_equal(load_store(path, group=group), expected)


def test_pattern_omits_a_file_that_a_killed_write_did_not_add(
    lazy: xr.Dataset, tmp_path: Path
) -> None:
    (journal := tmp_path / "hashfold-commit-killed").mkdir()
    (journal / "paths.json").write_text('["../0.nc", "../1.nc"]')
    (journal / "old").mkdir()
    (journal / "current").symlink_to("old")
    SERIES.isel(time=[0]).to_netcdf(journal / "old/0")
    paths = [tmp_path / "0.nc", tmp_path / "1.nc"]
    for index, path in enumerate(paths):
        path.symlink_to(f"{journal.name}/current/{index}")
    assert hashfold.open_dataset(tmp_path / "*.nc").sizes["time"] == 1
    xr.save_mfdataset([lazy.isel(time=[index]) for index in (0, 1)], paths)
    assert hashfold.open_dataset(tmp_path / "*.nc").sizes["time"] == 2
    assert sorted(path.resolve() for path in tmp_path.iterdir()) == paths


def test_no_reader_lists_the_journal_of_a_killed_write(tmp_path: Path) -> None:
    SERIES.to_zarr(store := tmp_path / "store")
    (member := tmp_path / "members/first").mkdir(parents=True)
    SERIES.to_netcdf(member / "tas.nc")
    expected_hash = hashfold.store_dataset(store)
    for parent in (store, member.parent):
        (journal := parent / "hashfold-commit-killed").mkdir()
        (journal / "paths.json").write_text('["../first"]')
        (journal / "new/0").mkdir(parents=True)
        (SERIES + 1).to_netcdf(journal / "new/0/tas.nc")
    members = hashfold.open_dataset(tmp_path / "members/**/tas.nc", concat_dim="member")
    assert members.sizes["member"] == 1
    assert hashfold.store_dataset(store) == expected_hash


@pytest.mark.parametrize("is_added", [False, True])
def test_store_that_changes_during_its_upload_is_refused(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, is_added: bool
) -> None:
    SERIES.to_zarr(store := tmp_path / "store")

    def change_store(files: Any, *_: Any, **__: Any) -> Any:
        """The tenant has every file, so none is read."""
        hashes = hashfold.client.get_default_client().put_paths(file.path for file in files)
        (store / ("added" if is_added else "zarr.json")).write_text("{}")
        return dict(zip(files, hashes, strict=True))

    monkeypatch.setattr("hashfold.arrays.input.remote.find_stored_hashes", change_store)
    with pytest.raises(hashfold.HashfoldError, match="changed"):
        hashfold.store_dataset(store)


def write_after_checks(monkeypatch: pytest.MonkeyPatch, write_output: Callable[[], Any]) -> None:
    commit_outputs = _native.commit_outputs

    def write_and_commit(*args: Any) -> Any:
        monkeypatch.setattr(_native, "commit_outputs", commit_outputs)
        contextvars.Context().run(write_output)
        return commit_outputs(*args)

    monkeypatch.setattr(_native, "commit_outputs", write_and_commit)


@pytest.mark.parametrize("zarr_format", [2, 3])
def test_append_of_another_program_during_the_commit_is_kept(
    lazy: xr.Dataset, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, zarr_format: int
) -> None:
    path = tmp_path / "output"
    SERIES.isel(time=slice(3)).to_zarr(path, encoding=CHUNK_ENCODING, zarr_format=zarr_format)
    write_after_checks(monkeypatch, lambda: SERIES.isel(time=[3]).to_zarr(path, append_dim="time"))
    with pytest.raises(hashfold.ConcurrentWriteError):
        lazy.isel(time=[4]).to_zarr(path, append_dim="time")
    xr.testing.assert_equal(load_store(path), SERIES.isel(time=slice(4)))


def test_region_of_another_program_in_the_same_chunk_during_the_commit_is_kept(
    lazy: xr.Dataset, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    path = tmp_path / "output"
    (SERIES.isel(time=[0, 1]) * 0 + 1).to_zarr(path, encoding=CHUNK_ENCODING)
    write_after_checks(monkeypatch, lambda: SERIES.isel(time=[0]).to_zarr(path, region="auto"))
    lazy.isel(time=[1]).to_zarr(path, region="auto")
    xr.testing.assert_equal(load_store(path), SERIES.isel(time=[0, 1]))


@pytest.mark.parametrize("mode", ["a", "w"])
def test_file_that_another_program_creates_during_the_commit_is_kept(
    lazy: xr.Dataset, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, mode: Any
) -> None:
    path = tmp_path / "output.nc"
    write_after_checks(monkeypatch, lambda: path.write_text("other"))
    with pytest.raises(hashfold.ConcurrentWriteError):
        lazy.to_netcdf(path, mode=mode)
    assert path.read_text() == "other"


def test_each_new_file_inherits_the_acl_of_its_own_directory(
    lazy: xr.Dataset, tmp_path: Path
) -> None:
    paths = [tmp_path / "shared/tas.nc", tmp_path / "private/tas.nc"]
    for path, bits in zip(paths, (4, 0), strict=True):
        path.parent.mkdir()
        # Of the owner, the group and the others.
        entries = [struct.pack("<HHi", *entry, -1) for entry in ((1, 7), (4, bits), (32, bits))]
        acl = struct.pack("<I", 2) + b"".join(entries)
        os.setxattr(path.parent, "system.posix_acl_default", acl)
    xr.save_mfdataset([lazy] * 2, paths)
    assert [path.stat().st_mode & 0o777 for path in paths] == [0o644, 0o600]


def test_linked_store_and_linked_array_are_written_through(
    lazy: xr.Dataset, tmp_path: Path
) -> None:
    (link := tmp_path / "link").symlink_to("output")
    for _ in range(2):
        lazy.to_zarr(link, mode="w", encoding=CHUNK_ENCODING)
    (link / "tas").symlink_to((link / "tas").rename(tmp_path / "array"))
    (lazy + 1).to_zarr(link, mode="r+")
    assert link.is_symlink()
    assert (link / "tas").is_symlink()
    xr.testing.assert_equal(load_store(tmp_path / "output"), SERIES + 1)


def test_forked_process_keeps_the_staging_directory(tmp_path: Path) -> None:
    source = """
import os, sys
from hashfold import _native
path, guard = _native.create_staging_directory(sys.argv[1])
if os.fork():
    os.wait()
    assert path.parent.exists()
"""
    subprocess.run([sys.executable, "-c", source, tmp_path / "output"], check=True)
    assert not list(tmp_path.iterdir())


def test_forked_process_commits_after_its_parent(tmp_path: Path) -> None:
    source = """
import os, signal, sys, hashfold
hashfold.Graph().write_file(f"{sys.argv[1]}/parent")
if os.fork():
    assert os.wait()[1] == 0
else:
    signal.alarm(60)
    hashfold.Graph().write_file(f"{sys.argv[1]}/child")
"""
    subprocess.run([sys.executable, "-c", source, tmp_path], check=True)
    assert sorted(path.name for path in tmp_path.iterdir()) == ["child", "parent"]


@pytest.mark.parametrize("name", READERS)
def test_reused_temporary_file_has_the_last_output_unless_it_is_in_use(
    lazy: xr.Dataset, tmp_path: Path, name: str
) -> None:
    with tempfile.NamedTemporaryFile(dir=tmp_path) as file:
        lazy.to_netcdf(file.name)
        expected = Path(file.name).read_bytes()
        with READERS[name](file), pytest.raises(hashfold.HashfoldError, match="close that first"):
            (lazy + 1).to_netcdf(file.name)
        assert os.pread(file.fileno(), 1 << 20, 0) == Path(file.name).read_bytes() == expected
        (lazy[["pr"]] + 1).to_netcdf(file.name)
        contents = os.pread(file.fileno(), 1 << 20, 0)
        assert contents == Path(file.name).read_bytes()
    xr.testing.assert_equal(xr.load_dataset(io.BytesIO(contents)), SERIES[["pr"]] + 1)


def test_several_files_are_one_commit(
    lazy: xr.Dataset, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    paths, commit_outputs = (
        [tmp_path / "0.nc", tmp_path / "1.nc"],
        Mock(wraps=_native.commit_outputs),
    )
    monkeypatch.setattr(_native, "commit_outputs", commit_outputs)
    xr.save_mfdataset([lazy] * 2, paths)
    [call] = commit_outputs.call_args_list
    assert [target for _, target in call.args[0]] == paths


@pytest.mark.parametrize("failed_commit_index", [0, 1])
def test_failed_graph_write_keeps_earlier_graph(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, failed_commit_index: int
) -> None:
    graph, path, commit_outputs = hashfold.Graph(), tmp_path / "graph", _native.commit_outputs
    graph.add_bytes(b"earlier")
    graph.write_file(path)
    earlier_files, commit_indexes = read_files(tmp_path), itertools.count()

    def fail_one_commit(*args: Any) -> Any:
        if next(commit_indexes) == failed_commit_index:
            raise OSError("injected failure")
        return commit_outputs(*args)

    monkeypatch.setattr(_native, "commit_outputs", fail_one_commit)
    graph.add_bytes(b"new")
    with pytest.raises(OSError, match="injected"):
        graph.write_file(path)
    assert read_files(tmp_path).items() >= earlier_files.items()
    graph.write_file(path)
    blob_paths = [tmp_path / json.loads(line)["file"] for line in path.read_text().splitlines()]
    assert [blob_path.read_text() for blob_path in blob_paths] == ["earlier", "new"]
    assert sorted(tmp_path.iterdir()) == [path, tmp_path / "graph.blobs"]


def test_graph_is_written_to_open_descriptors(tmp_path: Path) -> None:
    graph = hashfold.Graph()
    graph.add_file(__file__)
    graph.write_file(tmp_path / "graph")
    expected = (tmp_path / "graph").read_bytes()
    with tempfile.NamedTemporaryFile(dir=tmp_path) as file:
        graph.write_file(file.name)
        assert file.read() == expected
    with tempfile.TemporaryFile(dir=tmp_path) as unlinked_file:
        graph.write_file(f"/dev/fd/{unlinked_file.fileno()}")
        assert unlinked_file.read() == expected
    read_descriptor, write_descriptor = os.pipe()
    graph.write_file(f"/dev/fd/{write_descriptor}")
    os.close(write_descriptor)
    with os.fdopen(read_descriptor, "rb") as pipe:
        assert pipe.read() == expected
