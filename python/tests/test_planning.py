"""Planning runs Python for each block shape, and not for each block."""

import dataclasses
import os
import random
import sys
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any
from unittest.mock import Mock

import hashfold
import numpy as np
import pytest
import xarray as xr
from hashfold import _native
from hashfold.arrays.array import LazyArray
from hashfold.arrays.expressions import blocks, rechunking
from hashfold.arrays.expressions.nodes import Expression, Reduction, Source
from hashfold.arrays.input import listing
from hashfold.arrays.planning.descriptions import iterate_expressions
from hashfold.arrays.planning.planner import MAX_CALLER_STACK_DEPTH
from support import assert_agreement, create_dataset, parse_lines, write_and_open

pytestmark = pytest.mark.usefixtures("cluster")

PROGRAMS_HASH = "0f25fbd9d067204985c6706ba9064d975c52a14517497fc3979c4a63eea9a6db"
SEEDS = range(*map(int, os.getenv("HASHFOLD_SEEDS", "0:24").split(":")))


def compute_anomaly(data: Any) -> Any:
    return (data.tas.groupby("time.month") - data.tas.groupby("time.month").mean()).max("time")


ANALYSES: dict[str, Callable[[Any], Any]] = {
    "mean": lambda data: data.tas.mean("time"),
    "weighted": lambda data: data.tas.weighted(np.cos(np.deg2rad(data.lat))).mean(("lat", "lon")),
    "anomaly": compute_anomaly,
    "quantile": lambda data: data.tas.quantile(0.9, "time"),
    "rolling": lambda data: data.tas.rolling(time=3).mean().max("time"),
    "resample": lambda data: data.tas.resample(time="2D").mean(),
    "function": lambda data: xr.apply_ufunc(
        lambda values: values + 1, data.tas, dask="parallelized", output_dtypes=["f4"]
    ),
}


@pytest.fixture
def small_blocks(monkeypatch: pytest.MonkeyPatch) -> None:
    """A day of `create_dataset` is then cut as an hour of a large reanalysis is."""
    monkeypatch.setattr(blocks, "SOURCE_BLOCK_ELEMENTS", 1)
    monkeypatch.setattr(blocks, "COALESCED_BLOCK_ELEMENTS", 1)
    monkeypatch.setattr(blocks, "MAX_BLOCK_RESULTS", 40)
    monkeypatch.setattr(rechunking, "LINE_BLOCK_ELEMENTS", 100)


def write_store(path: Path, data: xr.Dataset, chunk_shape: Any = (1, 6, 20)) -> xr.Dataset:
    data.to_zarr(path, consolidated=False, encoding={"tas": {"chunks": chunk_shape}})
    return hashfold.open_dataset(path)


def count_python_calls(function: Callable[[], Any]) -> int:
    count = 0

    def count_call(_: Any, event: str, __: Any) -> None:
        nonlocal count
        count += event == "call"

    sys.setprofile(count_call)
    try:
        function()
    finally:
        sys.setprofile(None)
    return count


@pytest.mark.usefixtures("small_blocks")
@pytest.mark.parametrize("name", ANALYSES)
def test_python_calls_do_not_grow_with_the_blocks(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, name: str
) -> None:
    dataset = write_store(tmp_path / "store", create_dataset(64))

    def measure_plan(result_count: int) -> tuple[int, int]:
        monkeypatch.setattr(blocks, "MAX_BLOCK_RESULTS", result_count)
        monkeypatch.setattr(rechunking, "LINE_BLOCK_ELEMENTS", 64 * result_count)
        result = ANALYSES[name](dataset.chunk(lat=1, lon=result_count))
        line_count = len(hashfold.build_graph(result)._definitions)
        return line_count, count_python_calls(lambda: hashfold.build_graph(result))

    (few_lines, few_calls), (many_lines, many_calls) = measure_plan(10), measure_plan(1)
    assert many_lines > 3 * few_lines
    assert many_calls - few_calls < (many_lines - few_lines) / 10


@pytest.mark.usefixtures("small_blocks")
def test_blocks_of_one_shape_share_a_program_whatever_their_compressed_sizes(
    tmp_path: Path,
) -> None:
    eager = create_dataset(50)
    lazy = write_store(tmp_path / "store", eager)
    assert len({path.stat().st_size for path in tmp_path.glob("store/tas/c/*/0/0")}) > 5
    lines = parse_lines(hashfold.build_graph(lazy.tas.mean(("lat", "lon"))))
    programs = [line["args"][0] for name, line in lines.items() if "(tas in" in name]
    assert (len(programs), len(set(programs))) == (50, 1)
    assert_agreement(lambda data: data.tas.mean(("lat", "lon")), lazy, eager)


@pytest.mark.usefixtures("small_blocks")
def test_programs_keep_their_text(tmp_path: Path) -> None:
    """Another text changes computation hashes, so users would lose their memoized results."""
    dataset = write_store(tmp_path / "store", create_dataset(40))
    results = [analysis(dataset) for name, analysis in ANALYSES.items() if name != "function"]
    lines = parse_lines(hashfold.build_graph(*results)).values()
    programs = sorted({argument for line in lines for argument in line.get("args", ())})
    assert _native.hash_blob("\n".join(programs).encode()) == PROGRAMS_HASH


def test_empty_chunk_is_not_read_from_the_bytes_that_follow_it(tmp_path: Path) -> None:
    stored = write_store(tmp_path / "store", create_dataset(1)).tas.data.expression
    [source] = [item for item in iterate_expressions([stored]) if isinstance(item, Source)]
    chunk = source.stored.find_chunk((0, 0, 0))
    assert chunk is not None
    empty = Source(dataclasses.replace(source.stored, find_chunk=lambda _: chunk._replace(size=0)))
    with pytest.raises(hashfold.InvalidInputError, match=r"offset 0 of .*c/0/0/0 is empty"):
        xr.DataArray(LazyArray(empty)).compute()


@pytest.mark.usefixtures("small_blocks")
def test_anomaly_does_not_copy_its_climatology_for_each_time(tmp_path: Path) -> None:
    def count_copies(day_count: int) -> int:
        dataset = write_store(tmp_path / str(day_count), create_dataset(day_count))
        lines = parse_lines(hashfold.build_graph(compute_anomaly(dataset)))
        return sum(name.startswith("copy") for name in lines)

    assert count_copies(400) == count_copies(800)


@pytest.mark.usefixtures("small_blocks")
@pytest.mark.parametrize("seed", SEEDS)
def test_repeated_operand_agrees_with_xarray(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, seed: int
) -> None:
    generator = random.Random(seed)
    monkeypatch.setattr(rechunking, "RECHUNK_FAN_IN", generator.choice([2, 32]))
    shape = (generator.randint(3, 7), generator.randint(8, 20))
    eager = create_dataset(generator.randint(20, 70), shape)
    dtype = generator.choice(["f4", "f8", "i2"])
    eager["tas"] = (eager.tas.fillna(0) if dtype == "i2" else eager.tas).astype(dtype)
    chunk_shape = (generator.randint(1, 9), generator.choice([2, shape[0]]), shape[1])
    lazy = write_store(tmp_path / "store", eager, chunk_shape)
    label = generator.choice(["time.month", "time.dayofweek", "time.day"])
    statistic = generator.choice(["mean", "max", "median"])
    dims = generator.sample(["time", "lat", "lon"], 3)

    def subtract_statistic(data: Any) -> Any:
        groups = data.tas.transpose(*dims).groupby(label)
        return groups - getattr(groups, statistic)()

    assert_agreement(subtract_statistic, lazy, eager, 1e-3 if dtype == "f4" else 1e-10)


@pytest.mark.parametrize("length", [MAX_CALLER_STACK_DEPTH, MAX_CALLER_STACK_DEPTH + 1, 20_000])
def test_long_chain_of_reductions_is_planned(tmp_path: Path, length: int) -> None:
    array = write_and_open(tmp_path / "data.nc", np.arange(4.0))
    expression = array.data.expression
    for _ in range(length):
        expression = Reduction(expression, (), "copy", expression.dtype)
    with ThreadPoolExecutor(1) as pool:
        graph = pool.submit(hashfold.build_graph, array.copy(data=LazyArray(expression))).result()
    assert sum(name.startswith("copy") for name in parse_lines(graph)) == length - 1


def test_loop_of_2000_reductions_agrees_with_numpy(tmp_path: Path) -> None:
    expected = np.arange(12.0).reshape(3, 4)
    array = write_and_open(tmp_path / "data.nc", expected)
    values = array.data
    for _ in range(2000):
        values, expected = (item.max(0) + np.arange(3.0)[:, None] for item in (values, expected))
    np.testing.assert_array_equal(array.copy(data=values).values, expected)


def test_error_in_a_long_chain_keeps_its_type(tmp_path: Path) -> None:
    array = write_store(tmp_path / "store", create_dataset(1)).tas
    [source] = [x for x in iterate_expressions([array.data.expression]) if isinstance(x, Source)]
    find_chunk = Mock(side_effect=hashfold.InvalidInputError("the chunk is corrupt"))
    expression: Expression = Source(dataclasses.replace(source.stored, find_chunk=find_chunk))
    for _ in range(2 * MAX_CALLER_STACK_DEPTH):
        expression = Reduction(expression, (), "copy", expression.dtype)
    with pytest.raises(hashfold.InvalidInputError, match="the chunk is corrupt"):
        xr.DataArray(LazyArray(expression)).compute()


def test_file_whose_name_looks_numbered_keeps_its_own_line(tmp_path: Path) -> None:
    paths = [tmp_path / "a/data", tmp_path / "b/data", tmp_path / "a/data #2"]
    for path in paths:
        path.parent.mkdir(exist_ok=True)
    arrays = [write_and_open(path, np.full(2, 10.0**index)) for index, path in enumerate(paths)]
    np.testing.assert_array_equal((arrays[0] + arrays[1] + arrays[2]).values, [111, 111])


def test_ranges_of_numbered_steps_have_distinct_names(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(blocks, "MAX_BLOCK_RESULTS", 1 << 15)
    monkeypatch.setattr(rechunking, "LINE_BLOCK_ELEMENTS", 1 << 14)
    values = np.random.default_rng(0).random((2, 1 << 16))
    median = write_and_open(tmp_path / "data.nc", values).median("x0")
    assert any(
        name.startswith("range of copy") for name in parse_lines(hashfold.build_graph(median))
    )
    np.testing.assert_allclose(median.values, np.median(values, 0))


def test_large_directory_is_listed_in_order_with_versions(tmp_path: Path) -> None:
    paths = [
        tmp_path / f"{index:04}" / ("chunk" if index % 100 == 0 else "") for index in range(3000)
    ]
    for path in paths:
        path.parent.mkdir(exist_ok=True)
        path.write_text(path.name)
    files = list(listing.list_files(listing.LOCAL_FILE_SYSTEM, str(tmp_path)))
    assert files == [listing.find_local_entry(str(path)) for path in paths]
    (tmp_path / "2900/link").symlink_to("absent")
    with pytest.raises(FileNotFoundError, match="2900/link"):
        list(listing.list_files(listing.LOCAL_FILE_SYSTEM, str(tmp_path)))
