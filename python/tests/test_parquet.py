"""Parquet files have exactly the values of pyarrow, or are refused."""

import struct
import subprocess
import sys
from pathlib import Path
from typing import Any

import hashfold
import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.dataset
import pyarrow.parquet as pq
import pytest
import xarray as xr
from generated_files import (
    INTEGER_DTYPES,
    assert_truncation_is_detected,
    choose_item,
    for_each_seed,
    generate_values,
)
from support import count_executions

pytestmark = [pytest.mark.usefixtures("cluster"), pytest.mark.filterwarnings("ignore")]

NUMBER_DTYPES = [*INTEGER_DTYPES, "f4", "f8", "?"]


def assert_agreement(actual: xr.Dataset, expected: Any) -> None:
    actual = actual.compute()
    assert set(actual.variables) == set(expected.column_names)
    for name in expected.column_names:
        column = expected[name]
        column = column.cast(getattr(column.type, "value_type", column.type))
        values, expected_values = actual[name].values, column.to_numpy()
        is_missing = pd.isna(expected_values)
        np.testing.assert_array_equal(pd.isna(values), is_missing, name)
        np.testing.assert_array_equal(values[~is_missing], expected_values[~is_missing], name)
        assert column.null_count or values.dtype == expected_values.dtype


def generate_column(generator: np.random.Generator, row_count: int, dtype: str) -> Any:
    values = generate_values(generator, [row_count], dtype if dtype in NUMBER_DTYPES else "i2")
    is_null = generator.random(row_count) < choose_item(generator, [0, 0, 0.2, 1])
    if row_count > 0 and is_null.all() and generator.random() < 0.5:
        return pa.nulls(row_count)
    return pa.array(values.astype(dtype), mask=is_null)


def write_generated_file(generator: np.random.Generator, path: Path, dtypes: list[str]) -> Any:
    row_count = int(generator.integers(1, choose_item(generator, [5, 3000])))
    columns = {f"c{i}": generate_column(generator, row_count, x) for i, x in enumerate(dtypes)}
    fields = [
        pa.field(name, column.type, bool(column.null_count or generator.integers(2)))
        for name, column in columns.items()
    ]
    table = pa.table(columns, pa.schema(fields))
    choices: dict[str, list[Any]] = {
        "compression": ["none", "snappy", "gzip", "zstd", "lz4"],
        "data_page_version": ["1.0", "2.0"],
        "data_page_size": [1, 500, None],
        "write_batch_size": [7, 1024],
        "dictionary_pagesize_limit": [64, None],
        "use_dictionary": [False, True],
        "write_statistics": [False, True],
        "write_page_checksum": [False, True],
        "write_page_index": [False, True],
        "store_schema": [False, True],
    }
    options = {name: choose_item(generator, items) for name, items in choices.items()}
    encodings = {"i": ["DELTA_BINARY_PACKED", "BYTE_STREAM_SPLIT"], "f": ["BYTE_STREAM_SPLIT"]}
    encodings |= {"u": encodings["i"], "?": ["RLE"]}
    if not options["use_dictionary"]:
        options["column_encoding"] = {
            name: choose_item(generator, ["PLAIN", *encodings[dtype[0]]])
            for name, dtype in zip(columns, dtypes, strict=True)
            if dtype in NUMBER_DTYPES and columns[name].type != pa.null()
        }
    cuts = np.sort(generator.integers(row_count, size=generator.integers(6))).tolist()
    path.parent.mkdir(parents=True, exist_ok=True)
    with pq.ParquetWriter(path, table.schema, **options) as writer:
        for start, stop in zip([0, *cuts], [*cuts, row_count], strict=True):
            writer.write_table(table[start:stop])
    return pq.ParquetFile(path).read()


@for_each_seed
def test_generated_files_agree_with_pyarrow(tmp_path: Path, seed: int) -> None:
    generator = np.random.default_rng(seed)
    dtypes = [choose_item(generator, [*NUMBER_DTYPES, "f2", "U8", "M8[ms]"]) for _ in range(6)]
    paths = [tmp_path / f"{index}.parquet" for index in range(generator.integers(1, 4))]
    tables = [write_generated_file(generator, path, dtypes) for path in paths]
    expected = pa.concat_tables(tables, promote_options="default")

    def check_values() -> None:
        assert_agreement(hashfold.open_dataset(paths, concat_dim="index"), expected)

    check_values()
    rows = generator.integers(len(expected), size=9)
    selection = hashfold.open_dataset(paths, concat_dim="index").isel(index=rows).compute()
    xr.testing.assert_equal(
        selection, hashfold.open_dataset(paths, concat_dim="index").compute().isel(index=rows)
    )
    assert_truncation_is_detected(generator, paths[-1], check_values)


def test_repeated_column_name_is_refused(tmp_path: Path) -> None:
    pq.write_table(pa.table([[1], [2], [3]], ["t", "t", "day"]), path := tmp_path / "a.parquet")
    with pytest.raises(hashfold.UnsupportedFormatError, match=r"several columns .*'t'"):
        hashfold.open_dataset(path)
    assert hashfold.open_dataset(path, drop_variables="t").day.values.tolist() == [3]


@pytest.mark.parametrize(
    "partitions",
    [
        {"year": [2020, 2020, 2021]},
        {"year": [2020, 2020, 2020], "site": ["a/b c", "7", "7"]},
        {"year": [-1, 0, None], "id": [1, 2, 2**40]},
    ],
)
def test_partitions_are_columns(tmp_path: Path, partitions: dict[str, list[Any]]) -> None:
    table = pa.table({"t": [1.0, 2, 3], **partitions})
    pq.write_to_dataset(table, tmp_path, list(partitions))
    pattern = tmp_path / "**/*.parquet"
    expected = pyarrow.dataset.dataset(tmp_path, partitioning="hive").to_table().sort_by("t")
    for source in (pattern, pattern, hashfold.store_dataset(pattern)):
        actual = hashfold.open_dataset(source, concat_dim="index").compute().sortby("t")
        assert_agreement(actual, expected)
    assert "year" not in hashfold.open_dataset(pattern, concat_dim="index", drop_variables="year")


@pytest.mark.parametrize("values", [[1.5], [7], [True], ["snow"], np.array([0], "M8[ms]")])
@pytest.mark.parametrize("step", [1, -1])
def test_column_of_nulls_takes_the_type_of_other_files(
    tmp_path: Path, values: Any, step: int
) -> None:
    tables = [pa.table({"snow": item}) for item in (values, [None, None])][::step]
    for index, table in enumerate(tables):
        pq.write_table(table, tmp_path / f"{index}.parquet")
    actual = hashfold.open_dataset(tmp_path / "*.parquet", concat_dim="index")
    assert_agreement(actual, pa.concat_tables(tables, promote_options="default"))


@pytest.mark.parametrize("values", [[1.5], ["snow"], np.array([0], "M8[ms]")])
@pytest.mark.parametrize("step", [1, -1])
def test_column_that_a_file_lacks_is_null(tmp_path: Path, values: Any, step: int) -> None:
    tables = [pa.table({"t": [1.0], "snow": values}), pa.table({"t": [2.0, 3.0]})][::step]
    for index, table in enumerate(tables):
        pq.write_table(table, tmp_path / f"{index}.parquet")
    actual = hashfold.open_dataset(tmp_path / "*.parquet", concat_dim="index")
    assert_agreement(actual, pa.concat_tables(tables, promote_options="default"))


def encode_thrift(value: Any) -> tuple[int, bytes]:
    """The type code and the compact encoding. `np.int64` is `i64`, and `int` is `i32`."""
    if isinstance(value, dict):
        contents, previous_id = b"", 0
        for field_id, item in value.items():
            type_code, encoded = encode_thrift(item)
            contents += bytes([(field_id - previous_id) << 4 | type_code]) + encoded
            previous_id = field_id
        return 12, contents + b"\0"
    if isinstance(value, list):
        type_codes, items = zip(*map(encode_thrift, value), strict=True)
        return 9, bytes([len(items) << 4 | type_codes[0]]) + b"".join(items)
    if isinstance(value, str):
        return 8, bytes([len(value)]) + value.encode()
    high, low = divmod(2 * int(value), 128)
    return 6 if isinstance(value, np.int64) else 5, bytes([low | 128, high] if high else [low])


def write_pages(path: Path, pages: list[list[int]], row_count: int) -> Path:
    """Writes the required `double` column `t`, with one plain data page for each list."""
    chunk = b""
    for values in pages:
        data = struct.pack(f"<{len(values)}d", *values)
        header = {1: 0, 2: len(data), 3: len(data), 5: {1: len(values), 2: 0, 3: 3, 4: 3}}
        chunk += encode_thrift(header)[1] + data
    count, size, offset = np.array([row_count, len(chunk), 4], np.int64)
    column = {1: 5, 2: [0], 3: ["t"], 4: 0, 5: count, 6: size, 7: size, 9: offset}
    group = {1: [{2: offset, 3: column}], 2: size, 3: count}
    schema = [{4: "schema", 5: 1}, {1: 5, 3: 0, 4: "t"}]
    footer = encode_thrift({1: 1, 2: schema, 3: count, 4: [group]})[1]
    path.write_bytes(b"PAR1" + chunk + footer + struct.pack("<I", len(footer)) + b"PAR1")
    return path


def test_pages_may_be_empty_but_not_absent(tmp_path: Path) -> None:
    pages = [[], [1, 2], [], [], [3], []]
    path = write_pages(tmp_path / "whole.parquet", pages, 3)
    assert hashfold.open_dataset(path).t.values.tolist() == [1, 2, 3]
    with pytest.raises(hashfold.StepFailedError, match="3 rows, not 4"):
        hashfold.open_dataset(write_pages(tmp_path / "short.parquet", pages, 4)).compute()


def test_small_row_groups_share_a_step(cluster: hashfold.Client, tmp_path: Path) -> None:
    table = pa.table({"t": np.random.default_rng().random(20_000)})
    with pq.ParquetWriter(tmp_path / "a.parquet", table.schema) as writer:
        for index in range(199):
            writer.write_table(table.slice(index * (index + 1) // 2, index + 1))
    assert count_executions(cluster, hashfold.open_dataset(tmp_path / "a.parquet").t.mean()) <= 3


def write_damaged_file(directory: Path, valid_bytes: bytes, damaged_bytes: bytes) -> Path:
    """Replaces the only occurrence of `valid_bytes` in a file with the `int64` column `t`."""
    table, path = pa.table({"t": [1, None, 3, 4, 5]}), directory / "a.parquet"
    options = {"compression": "none", "data_page_version": "2.0", "use_dictionary": False}
    pq.write_table(table, path, store_schema=False, **options)
    prefix, suffix = path.read_bytes().split(valid_bytes)
    path.write_bytes(prefix + damaged_bytes + suffix)
    return path


def test_column_chunk_of_another_type_is_refused(tmp_path: Path) -> None:
    """pyarrow would abort the process when it decodes the chunk's statistics."""
    path = write_damaged_file(tmp_path, b"\x1c\x15\x04\x19", b"\x1c\x15\x06\x19")
    with pytest.raises(hashfold.InvalidInputError, match=r"a\.parquet has the type INT96"):
        hashfold.open_dataset(path)


def test_column_chunk_at_a_negative_offset_is_refused(tmp_path: Path) -> None:
    path = write_damaged_file(tmp_path, b"\x26\x08\x3c", b"\x26\x09\x3c")
    with pytest.raises(hashfold.UnsupportedFormatError, match=r"is not within .*a\.parquet"):
        hashfold.open_dataset(path).compute()


@pytest.mark.parametrize("row_count", [-5, 0, 4])
def test_row_group_with_a_wrong_row_count_is_refused(tmp_path: Path, row_count: int) -> None:
    encoded_count = bytes([2 * row_count if row_count >= 0 else -2 * row_count - 1])
    path = write_damaged_file(tmp_path, b"\x16\x0a\x26", b"\x16" + encoded_count + b"\x26")
    with pytest.raises(hashfold.InvalidInputError, match=f"has 5 values, expected {row_count}"):
        hashfold.open_dataset(path).compute()


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="pyarrow aborts the process")
def test_schema_that_contradicts_the_level_histograms_is_refused(tmp_path: Path) -> None:
    """The optional column is declared as required."""
    path = write_damaged_file(tmp_path, b"\x25\x02\x18\x01t", b"\x25\x00\x18\x01t")
    program = "import sys, hashfold; hashfold.open_dataset(sys.argv[1])"
    process = subprocess.run([sys.executable, "-c", program, path], capture_output=True, text=True)
    assert process.returncode == 1 and "InvalidInputError" in process.stderr


@pytest.mark.xfail(raises=pytest.fail.Exception, strict=True, reason="other values are decoded")
def test_page_with_a_damaged_length_of_its_levels_is_refused(tmp_path: Path) -> None:
    """The header declares two bytes of repetition levels, which the flat column does not have."""
    values, path = [float(index) if index % 3 else None for index in range(24)], tmp_path / "a"
    options = {"compression": "none", "data_page_version": "2.0", "use_dictionary": False}
    pq.write_table(pa.table({"t": values}), path, write_statistics=False, **options)
    path.write_bytes(path.read_bytes().replace(b"\x15\x08\x15\x00\x12", b"\x15\x08\x15\x04\x12"))
    with pytest.raises(hashfold.HashfoldError):
        hashfold.open_dataset(path).compute()
