"""The `.hashfold-earlier-*` directories of earlier releases stay, and so do their refusals."""

import hashlib
import json
from pathlib import Path
from typing import Any

import hashfold
import pytest
import test_output
import xarray as xr
import zarr
from test_output import CHUNK_ENCODING, SERIES, read_files

pytestmark = [pytest.mark.usefixtures("cluster"), pytest.mark.filterwarnings("ignore")]

lazy = test_output.lazy
TEMPLATE = SERIES.assign(pr=SERIES.pr.chunk(time=2))


def write_record(path: Path, appended_regions: Any = None) -> Path:
    """As commit ca8a570d did for the template `path` of the variable `pr`. Returns the backup."""
    (contents := path.with_name(".hashfold-earlier-Ab12Cd") / "0").mkdir(parents=True)
    contents.with_name("lock").touch()
    files = [item for item in (path / "pr").rglob("*") if item.is_file()] or [path]
    stamps = {
        str(item).removeprefix(str(path)).lstrip("/"): [
            item.stat().st_size,
            item.stat().st_mtime_ns,
        ]
        for item in files
    }
    fields = (
        [["pr"], stamps, {"pr": (path / "pr").stat().st_ino}, {}]
        if path.is_dir()
        else [[""], stamps, {}, {"pr": hashlib.sha256().hexdigest()}]
    )
    record = [f"../../../{path.name}", *fields, True, appended_regions or {}]
    (contents / "retention.json").write_text(json.dumps(record))
    (SERIES.to_zarr if path.is_dir() else SERIES.to_netcdf)(contents / "new")
    return contents.parent


def expect_refusal() -> Any:
    return pytest.raises(hashfold.InvalidInputError, match=r"What it replaced is in .*-earlier-")


@pytest.mark.parametrize("method", ["to_netcdf", "to_zarr"])
def test_template_is_refused_until_it_is_replaced_and_its_backup_stays(
    lazy: xr.Dataset, tmp_path: Path, method: str
) -> None:
    getattr(TEMPLATE, method)(path := tmp_path / "output", compute=False)
    files = read_files(backup := write_record(path))
    with expect_refusal():
        hashfold.store_dataset(path)
    getattr(lazy[["tas"]].rename(tas="other"), method)(path, mode="a")
    with expect_refusal():
        hashfold.open_dataset(path)
    getattr(lazy + 1, method)(path, mode="w")
    xr.testing.assert_equal(hashfold.open_dataset(path).compute(), SERIES + 1)
    assert read_files(backup) == files


def test_template_takes_no_append_and_opens_once_it_is_filled(
    lazy: xr.Dataset, tmp_path: Path
) -> None:
    TEMPLATE.isel(time=slice(4)).to_zarr(path := tmp_path / "output", compute=False)
    write_record(path)
    zarr.open_array(path / "pr").attrs["comment"] = "checked"
    for dataset in (lazy, SERIES):
        with expect_refusal():
            dataset.isel(time=slice(4, 6)).to_zarr(path, append_dim="time")
    SERIES.isel(time=slice(4)).to_zarr(path, region="auto")
    xr.testing.assert_equal(hashfold.open_dataset(path).compute(), SERIES.isel(time=slice(4)))


def test_appended_template_stays_refused_after_a_write_to_earlier_steps(tmp_path: Path) -> None:
    SERIES.isel(time=slice(4)).to_zarr(path := tmp_path / "output", encoding=CHUNK_ENCODING)
    TEMPLATE.isel(time=slice(4, 6)).to_zarr(path, append_dim="time", compute=False)
    write_record(path, {"pr": {"limits": [[4, 6], [0, 2]], "hashes": {}}})
    (SERIES.isel(time=slice(2)) + 1).to_zarr(path, region="auto")
    with expect_refusal():
        hashfold.open_dataset(path)


def test_backup_without_a_record_stays(lazy: xr.Dataset, tmp_path: Path) -> None:
    TEMPLATE.to_zarr(path := tmp_path / "output", compute=False)
    (backup := write_record(path)).joinpath("0/retention.json").unlink()
    files = read_files(backup)
    lazy.to_zarr(path, mode="w")
    assert read_files(backup) == files
