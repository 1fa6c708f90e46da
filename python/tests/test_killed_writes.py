"""No reader sees earlier and new values together, at whatever point a writer is killed."""

import contextvars
import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import hashfold
import numpy as np
import pytest
import test_output
import xarray as xr
from hashfold.arrays.output import staging, zarr_output
from test_output import (
    CHUNK_ENCODING,
    SERIES,
    load_store,
)

pytestmark = [pytest.mark.usefixtures("cluster"), pytest.mark.filterwarnings("ignore")]

lazy, store = test_output.lazy, test_output.store


def test_rewrite_keeps_the_other_arrays_of_an_opened_store(tmp_path: Path) -> None:
    SERIES.assign(other=SERIES.pr).to_zarr(tmp_path / "output", encoding=CHUNK_ENCODING)
    opened = hashfold.open_dataset(tmp_path / "output")
    (opened[["tas", "pr"]] + 1).to_zarr(tmp_path / "output", mode="a")
    np.testing.assert_array_equal(opened.other.values, SERIES.pr)


def write_before_commit(monkeypatch: pytest.MonkeyPatch, write_store: Callable[[], Any]) -> None:
    finish_writes = zarr_output.ZarrWriter.finish_writes

    def write_and_finish(writer: zarr_output.ZarrWriter) -> None:
        monkeypatch.setattr(zarr_output.ZarrWriter, "finish_writes", finish_writes)
        contextvars.Context().run(write_store)
        finish_writes(writer)

    monkeypatch.setattr(zarr_output.ZarrWriter, "finish_writes", write_and_finish)


@pytest.mark.parametrize("zarr_format", [2, 3])
@pytest.mark.parametrize("is_new_store", [False, True])
def test_concurrent_groups_are_both_consolidated(
    lazy: xr.Dataset,
    store: str,
    monkeypatch: pytest.MonkeyPatch,
    zarr_format: int,
    is_new_store: bool,
) -> None:
    options: Any = {"mode": "a", "zarr_format": zarr_format}
    if not is_new_store:
        SERIES.to_zarr(store, group="earlier", **options)
    write_before_commit(monkeypatch, lambda: (lazy + 1).to_zarr(store, group="b", **options))
    lazy.to_zarr(store, group="a", **options)
    tree = xr.load_datatree(store, engine="zarr", consolidated=True)
    xr.testing.assert_equal(tree["a"].to_dataset(), SERIES)
    xr.testing.assert_equal(tree["b"].to_dataset(), SERIES + 1)


@pytest.mark.parametrize("zarr_format", [2, 3])
@pytest.mark.parametrize("options", [{"region": {"time": slice(4)}}, {"mode": "a"}])
def test_write_of_whole_arrays_keeps_a_concurrent_append(
    lazy: xr.Dataset, store: str, monkeypatch: pytest.MonkeyPatch, zarr_format: int, options: Any
) -> None:
    SERIES.isel(time=slice(4)).to_zarr(store, encoding=CHUNK_ENCODING, zarr_format=zarr_format)
    write_before_commit(
        monkeypatch, lambda: lazy.isel(time=[4, 5]).to_zarr(store, append_dim="time")
    )
    (lazy.isel(time=slice(4)) * 0).drop_vars("x").to_zarr(store, **options)
    assert load_store(store).pr[:, 0].values.tolist() == [0, 0, 0, 0, 108, 110]


@pytest.mark.parametrize("zarr_format", [2, 3])
def test_region_keeps_a_concurrent_append_to_its_last_chunk(
    lazy: xr.Dataset, store: str, monkeypatch: pytest.MonkeyPatch, zarr_format: int
) -> None:
    SERIES.isel(time=slice(3)).to_zarr(store, encoding=CHUNK_ENCODING, zarr_format=zarr_format)
    write_before_commit(
        monkeypatch, lambda: lazy.isel(time=[3, 4, 5]).to_zarr(store, append_dim="time")
    )
    (lazy.isel(time=slice(3)) * 0).drop_vars("x").to_zarr(store, region={"time": slice(3)})
    assert load_store(store).pr[:, 0].values.tolist() == [0, 0, 0, 106, 108, 110]


def test_new_variable_is_refused_after_a_concurrent_append(
    lazy: xr.Dataset, store: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    SERIES.isel(time=slice(4)).to_zarr(store, encoding=CHUNK_ENCODING)
    write_before_commit(
        monkeypatch, lambda: lazy.isel(time=[4, 5]).to_zarr(store, append_dim="time")
    )
    with pytest.raises(ValueError, match="time"):
        lazy.isel(time=slice(4))[["pr"]].rename(pr="other").to_zarr(store, mode="a")
    xr.testing.assert_equal(load_store(store), SERIES)


def test_second_of_two_concurrent_local_appends_is_refused(
    lazy: xr.Dataset, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    path = tmp_path / "output"
    SERIES.isel(time=slice(4)).to_zarr(path)
    write_before_commit(monkeypatch, lambda: SERIES.isel(time=[4]).to_zarr(path, append_dim="time"))
    with pytest.raises(hashfold.HashfoldError, match="another writer changed the shape"):
        lazy.isel(time=[5]).to_zarr(path, append_dim="time")
    xr.testing.assert_equal(load_store(path), SERIES.isel(time=slice(5)))


@pytest.mark.parametrize("is_template", [False, True])
def test_concurrent_regions_that_share_a_chunk_are_both_stored(
    lazy: xr.Dataset, store: str, monkeypatch: pytest.MonkeyPatch, is_template: bool
) -> None:
    def write_region(start: int) -> None:
        region = {"time": slice(start, start + 3)}
        lazy.isel(region).drop_vars("x").to_zarr(store, region=region)

    # A result in memory reads the shared chunk before the other writer starts.
    monkeypatch.setattr(zarr_output, "MIN_STREAMED_BYTES", 1 << 20)
    options: Any = {"compute": not is_template}
    (SERIES * 0).chunk(time=2).to_zarr(store, **options)
    write_before_commit(monkeypatch, lambda: write_region(3))
    write_region(0)
    xr.testing.assert_equal(load_store(store), SERIES)


def test_concurrent_appends_are_both_stored(lazy: xr.Dataset, store: str) -> None:
    def append_step(index: int) -> None:
        lazy.isel(time=[index]).to_zarr(store, append_dim="time")

    SERIES.isel(time=[0, 1]).to_zarr(store)
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(append_step, range(2, 6)))
    xr.testing.assert_equal(load_store(store).sortby("time"), SERIES)


def test_output_lock_has_one_holder_and_leaves_no_file(tmp_path: Path) -> None:
    holder = threading.Lock()

    def hold_lock(_: int) -> None:
        with staging.lock_output(tmp_path / "output"):
            assert holder.acquire(blocking=False)
            assert len(list(tmp_path.iterdir())) == 1
            holder.release()

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(hold_lock, range(500)))
    assert not list(tmp_path.iterdir())


@pytest.mark.parametrize("store", ["object store"], indirect=True)
@pytest.mark.parametrize("zarr_format", [2, 3])
def test_other_writes_are_right_after_each_rewrite(
    lazy: xr.Dataset, store: str, zarr_format: int
) -> None:
    options: Any = {"mode": "w", "zarr_format": zarr_format, "encoding": CHUNK_ENCODING}
    lazy.to_zarr(store, **options)
    for _ in range(3):
        # The later writes omit chunks of fill values.
        lazy.isel(time=slice(2)).to_zarr(store, **options)
        (SERIES.isel(time=slice(2, 6)) * np.nan).to_zarr(store, append_dim="time")
        SERIES.isel(time=[2]).drop_vars("x").to_zarr(store, region="auto")
        lazy.isel(time=[3]).drop_vars("x").to_zarr(store, region="auto")
        expected = SERIES.where(SERIES.time < SERIES.time[4])
        xr.testing.assert_equal(load_store(store), expected)
        xr.testing.assert_equal(hashfold.open_dataset(store).compute(), expected)
        SERIES.isel(time=[4, 5]).drop_vars("x").to_zarr(store, region="auto")
        xr.testing.assert_equal(load_store(store), SERIES)
