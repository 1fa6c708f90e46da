"""The caches for long series of files change neither a dataset nor its graph."""

from collections.abc import Callable
from pathlib import Path
from typing import Any

import hashfold
import numpy as np
import pytest
import xarray as xr
from hashfold.arrays.expressions.nodes import Series
from hashfold.arrays.input import dataset, listing, series, versions
from hashfold.arrays.output import zarr_output
from hashfold.arrays.planning import planner
from hashfold.arrays.planning.descriptions import iterate_expressions
from support import create_dataset, parse_lines

pytestmark = pytest.mark.usefixtures("cluster")

FILE_COUNT = 30
EAGER = create_dataset(2 * FILE_COUNT + 2, (2, 3)).assign(area=(("lat", "lon"), np.ones((2, 3))))
OPERATIONS: list[Callable[[xr.Dataset], Any]] = [
    lambda data: data.tas.mean("time"),
    lambda data: data.tas.max("time"),
    lambda data: (data.tas + 1).mean("time"),
    lambda data: (data.tas + 2).mean("time"),
    lambda data: data.tas[1:].mean("time"),
    lambda data: data.tas[:, ::-1].mean("time"),
    lambda data: data.tas.weighted(data.area).mean(("lat", "lon")),
    lambda data: data.tas.weighted(data.time.dt.day).mean("time"),
    lambda data: data.tas.weighted(data.time.dt.month).mean("time"),
    lambda data: (data.tas - data.tas[:9].mean("time")).max("time"),
    # The same blocks, but their tile shares its step with another.
    lambda data: xr.Dataset(
        {"a": (head := data.tas[:9]).min("time"), "b": (data.tas - head.mean("time")).max("time")}
    ),
    lambda data: data.tas.groupby("time.month") - data.tas.groupby("time.month").mean(),
    lambda data: data.tas.rolling(time=3).mean(),
    lambda data: data.tas.chunk(time=5).sum("time"),
    lambda data: data.tas.quantile(0.5, "time"),
]


@pytest.fixture(autouse=True)
def shorten_segments(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(series, "MIN_FILE_COUNT", 8)
    monkeypatch.setattr(series, "MIN_SEGMENT_LENGTH", 3)
    monkeypatch.setattr(versions, "MIN_FILE_AGE_SECONDS", 0)
    monkeypatch.setattr(versions, "tracks_mapped_writes", lambda *_: True)


def write_file(directory: Path, index: int, data: xr.Dataset = EAGER, stem: str = "tas") -> None:
    data.isel(time=[2 * index, 2 * index + 1]).to_netcdf(
        directory / f"{stem}{index}.nc", engine="scipy"
    )


def open_at_once(path: Path, **options: Any) -> xr.Dataset:
    return hashfold.open_dataset(path, preprocess=lambda item: item, **options)


def reads_series(array: xr.DataArray) -> bool:
    return any(isinstance(item, Series) for item in iterate_expressions([array.data.expression]))


def list_steps(item: Any) -> dict[str, Any]:
    """Each step with the definitions of its inputs, since their names can be positions."""
    lines = parse_lines(hashfold.build_graph(item))
    return {
        name: (line.get("args"), [lines[n] if n[0] == "#" else n for n in line.get("inputs", ())])
        if "procedure" in line
        else line
        for name, line in lines.items()
        if name[0] != "#"
    }


def test_cached_graphs_equal_new_ones_on_each_night(tmp_path: Path) -> None:
    for index in range(FILE_COUNT):
        write_file(tmp_path, index)
    changes: list[Callable[[], None]] = [
        lambda: None,
        lambda: write_file(tmp_path, FILE_COUNT),
        lambda: write_file(tmp_path, 7, EAGER.assign(tas=EAGER.tas.assign_attrs(comment="moved"))),
        (tmp_path / "tas0.nc").unlink,
    ]
    for apply_change in changes:
        apply_change()
        cached, expected = hashfold.open_dataset(tmp_path / "*.nc"), open_at_once(tmp_path / "*.nc")
        assert reads_series(cached.tas)
        xr.testing.assert_identical(
            cached.drop_vars(["tas", "area"]), expected.drop_vars(["tas", "area"])
        )
        for operation in OPERATIONS:
            assert list_steps(operation(cached)) == list_steps(operation(expected))
    xr.testing.assert_equal(cached.compute(), EAGER.isel(time=slice(2, None)))


def test_a_new_file_opens_only_its_neighbors(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    for index in range(FILE_COUNT):
        write_file(tmp_path, index)
    hashfold.build_graph(hashfold.open_dataset(tmp_path / "*.nc").tas.mean("time"))
    write_file(tmp_path, FILE_COUNT)
    calls: list[str] = []

    def record_calls(owner: Any, name: str) -> None:
        original = getattr(owner, name)
        monkeypatch.setattr(owner, name, lambda *args: calls.append(name) or original(*args))  # type: ignore[func-returns-value]

    record_calls(dataset, "open_file")
    result = hashfold.open_dataset(tmp_path / "*.nc").tas.mean("time").compute()
    xr.testing.assert_allclose(result, EAGER.tas.mean("time"))
    segments = list(
        series.cut_segments(
            [m.file for m in listing.expand_paths(tmp_path / "*.nc", {}) if m.file], False
        )
    )
    assert calls.count("open_file") == len(segments[-1])


def test_files_with_their_own_packing_share_structures(tmp_path: Path) -> None:
    for index in range(FILE_COUNT):
        packing = {"scale_factor": 0.01 * (index + 1), "add_offset": 280.0 + index}
        encoding = packing | {"dtype": "i2", "_FillValue": -32767, "zlib": True}
        part = EAGER.isel(time=[2 * index, 2 * index + 1])
        part.to_netcdf(tmp_path / f"tas{index}.nc", engine="h5netcdf", encoding={"tas": encoding})
    expected = xr.concat(
        [xr.load_dataset(tmp_path / f"tas{i}.nc") for i in range(FILE_COUNT)],
        "time",
        data_vars="minimal",
    )
    for _ in range(2):
        cached = hashfold.open_dataset(tmp_path / "*.nc")
        expressions = iterate_expressions([cached.tas.data.expression])
        [expression] = [item for item in expressions if isinstance(item, Series)]
        assert len(set(expression.structures)) == 1
        for operation in OPERATIONS:
            assert list_steps(operation(cached)) == list_steps(
                operation(open_at_once(tmp_path / "*.nc"))
            )
        xr.testing.assert_equal(cached.compute(), expected)


@pytest.mark.parametrize("options", [{}, {"concat_dim": "time", "chunks": {"time": 1}}])
def test_irregular_files_combine_as_they_do_at_once(tmp_path: Path, options: Any) -> None:
    for index in range(12):
        write_file(tmp_path, index)
    variants = [
        EAGER,
        EAGER.assign(area=EAGER.area * 2),
        EAGER.assign(tas=EAGER.tas.astype(float)),
        EAGER.drop_vars("tas"),
        EAGER.assign(tas=EAGER.tas.assign_attrs(units="degC")),
        EAGER.assign_coords(time=EAGER.time - np.timedelta64(1, "D")),
    ]
    for variant in variants:
        write_file(tmp_path, 5, variant)
        try:
            expected = open_at_once(tmp_path / "*.nc", **options)
        except hashfold.InvalidInputError as error:
            with pytest.raises(hashfold.InvalidInputError) as caught:
                hashfold.open_dataset(tmp_path / "*.nc", **options)
            assert str(caught.value) == str(error)
        else:
            for _ in range(2):
                actual = hashfold.open_dataset(tmp_path / "*.nc", **options)
                assert list_steps(actual) == list_steps(expected)


def test_each_variable_may_have_its_own_files(tmp_path: Path) -> None:
    for index in range(12):
        write_file(tmp_path, index)
        write_file(tmp_path, index, EAGER.rename(tas="pr"), "pr")
    cached = hashfold.open_dataset(tmp_path / "*.nc")
    assert reads_series(cached.pr)
    assert list_steps(cached) == list_steps(open_at_once(tmp_path / "*.nc"))


@pytest.mark.parametrize("encoding", [{}, {"chunks": (3, 1, 2), "shards": (6, 2, 2)}])
def test_large_zarr_output_is_written_in_batches(
    tmp_path: Path, encoding: Any, monkeypatch: pytest.MonkeyPatch
) -> None:
    for index in range(8):
        write_file(tmp_path, index)
    monkeypatch.setattr(zarr_output, "MIN_STREAMED_BYTES", 0)
    monkeypatch.setattr(planner, "DOWNLOAD_BYTES", 1)
    monkeypatch.delattr(planner.Plan, "compute_arrays")
    tas, path = hashfold.open_dataset(tmp_path / "*.nc").tas, tmp_path / "output"
    tas[:11].to_zarr(path, encoding={"tas": encoding} if encoding else None)
    tas[11:].to_zarr(path, append_dim="time")
    (tas[3:5] * 0).drop_vars(["lat", "lon"]).to_zarr(path, region="auto")
    expected = EAGER.tas[:16].copy()
    expected[3:5] *= 0
    xr.testing.assert_equal(xr.load_dataset(path, engine="zarr").tas, expected)
