"""Opens Parquet files as datasets along `index`. A column's part of a row group is one chunk."""

import functools
import re
from collections.abc import Iterable, Iterator, Mapping
from typing import Any

import numpy as np
import xarray as xr

from hashfold.arrays.array import LazyArray, convert_to_lazy
from hashfold.arrays.expressions.nodes import MAX_EXACT_INTEGER, Source
from hashfold.arrays.expressions.storage import Chunk, Encoding, StoredArray, StoredFile
from hashfold.arrays.input.foreign import import_reader
from hashfold.arrays.input.versions import open_version, read_version
from hashfold.errors import InvalidInputError, UnsupportedFormatError

DIMENSION = "index"
UNNAMED_INDEX = "__index_level_0__"
# In a dataset's encoding: whether its index is omitted, since it only numbers the rows from 0.
DEFAULT_INDEX_KEY = "has_default_index"
PHYSICAL_TYPES = {
    "BOOLEAN": "bool",
    "INT32": "int32",
    "INT64": "int64",
    "FLOAT": "float32",
    "DOUBLE": "float64",
}
COMPRESSIONS = ("gzip", "snappy", "uncompressed", "zstd")
# In Thrift's compact protocol, the fields 1 to 4 of a `PageHeader`. The optional fourth is `crc`.
CHECKSUM_HEADER = re.compile(rb"(\x15[\x80-\xff]{0,4}[\x00-\x7f]){4}")
CHECKSUM_HEADER_BYTES = 24


def create_reader(file: StoredFile, stream: Any) -> Any:
    parquet = import_reader("pyarrow.parquet", file, "parquet")
    return parquet.ParquetFile(stream, page_checksum_verification=True)


def find_first_page(column: Any) -> int:
    """The offset of a column chunk."""
    return min(filter(None, [column.dictionary_page_offset, column.data_page_offset]), default=0)


def verify_checksums(file: StoredFile, reader: Any, name: str, index: int, offset: int) -> None:
    """Reads the leaf column `index` if its page at `offset` has a CRC, which the kernels ignore."""
    if not CHECKSUM_HEADER.match(read_version(file, offset, offset + CHECKSUM_HEADER_BYTES)):
        return
    for group_index in range(reader.num_row_groups):
        try:
            reader.reader.read_row_group(group_index, [index])
        except OSError as error:
            if "checksum" not in str(error):
                raise
            raise InvalidInputError(
                f"{name} is corrupt in row group {group_index} of {file.path}: {error}"
            ) from error


def read_column(file: StoredFile, name: str, index: int, group_index: int) -> Any:
    with open_version(file) as stream:
        reader = create_reader(file, stream)
        return load_column(file, name, reader.reader.read_row_group(group_index, [index])[name])


def has_nulls(reader: Any, index: int, columns: list[Any]) -> bool:
    """Reads the leaf column `index` if a chunk's statistics have no null count."""
    if all(item.statistics and item.statistics.has_null_count for item in columns):
        return any(item.statistics.null_count for item in columns)
    return bool(reader.reader.read_all([index])[0].null_count)


def load_column(file: StoredFile, name: str, column: Any) -> Any:
    types = import_reader("pyarrow.types", file, "parquet")
    # `to_numpy` of a dictionary array would give a null the value of one of its categories.
    if types.is_dictionary(column.type):
        column = column.cast(column.type.value_type)
    values = column.to_numpy()
    is_converted = types.is_integer(column.type) and values.dtype.kind == "f"
    if is_converted and (np.abs(values) >= MAX_EXACT_INTEGER).any():
        raise UnsupportedFormatError(
            f"{name} in {file.path} has nulls, so the magnitudes of its integers must be below "
            "2^53; fill the nulls, or pass drop_variables"
        )
    return values


def index_column(file: StoredFile, reader: Any, name: str, dtype: np.dtype[Any]) -> Any:
    metadata, parts = reader.metadata, list[LazyArray]()
    index = reader.reader.column_paths.index([name])
    groups = [metadata.row_group(item) for item in range(metadata.num_row_groups)]
    columns = [group.column(index) for group in groups]
    is_optional = reader.schema.column(index).max_definition_level > 0
    stored_type = (
        "u" * (dtype.kind == "u") + PHYSICAL_TYPES[reader.schema.column(index).physical_type]
    )
    # As in pandas.
    if dtype.kind != "f" and is_optional and has_nulls(reader, index, columns):
        dtype = np.dtype(np.float64)
    for group_index, (group, column) in enumerate(zip(groups, columns, strict=True)):
        if (compression := column.compression.lower()) not in COMPRESSIONS or column.file_path:
            raise UnsupportedFormatError(
                f"{name} in {file.path} is in another file, or {compression} is not one of "
                f"{COMPRESSIONS}"
            )
        codec = {
            "stored": stored_type,
            "decoded": dtype.name,
            "compression": compression,
            "is_optional": is_optional,
        }
        offset = find_first_page(column)
        if group.num_rows > 0 and not parts:
            verify_checksums(file, reader, name, index, offset)
        chunks = {(0,): Chunk(file, offset, column.total_compressed_size)}
        shape, encoding = (group.num_rows,), Encoding(dtype, ({"parquet": codec},))
        read_values = functools.partial(read_column, file, name, index, group_index)
        find_chunk: Any = chunks.get
        stored = StoredArray(
            shape, shape, encoding, find_chunk, name, read_values, file, group=str(group_index)
        )
        parts += [LazyArray(Source(stored))] if group.num_rows > 0 else []
    return np.concatenate(parts) if parts else np.zeros(0, dtype)


def list_range_indexes(schema: Any, row_count: int) -> dict[str, Any]:
    """pandas stores a `RangeIndex` only in the metadata. It is named as a column would be.

    The labels of the default index, which is unnamed and numbers the rows from 0, are `None`.
    """
    indexes: dict[str, Any] = {}
    for item in (schema.pandas_metadata or {}).get("index_columns", []):
        if isinstance(item, dict) and item["kind"] == "range":
            name, labels = item["name"], range(item["start"], item["stop"], item["step"])
            if name is None and labels == range(row_count):
                indexes[UNNAMED_INDEX] = None
            # The metadata outlasts a selection of rows, and pyarrow then ignores it too.
            elif len(labels) == row_count:
                name = UNNAMED_INDEX if name is None or name in schema.names else str(name)
                indexes[name] = np.arange(labels.start, labels.stop, labels.step, dtype=np.int64)
    return indexes


def open_parquet(file: StoredFile, options: Mapping[str, Any]) -> xr.Dataset:
    """Columns of other types than numbers and booleans are loaded, as coordinates."""
    types = import_reader("pyarrow.types", file, "parquet")
    dropped = np.ravel(options.get("drop_variables", [])).tolist()
    variables, coordinates = {}, {}
    with open_version(file) as stream:
        reader = create_reader(file, stream)
        for field in (field for field in reader.schema_arrow if field.name not in dropped):
            tests = (types.is_boolean, types.is_integer, types.is_float32, types.is_float64)
            if field.name != DIMENSION and any(test(field.type) for test in tests):
                dtype = np.dtype(field.type.to_pandas_dtype())
                variables[field.name] = (DIMENSION, index_column(file, reader, field.name, dtype))
            else:
                column = reader.read([field.name])[field.name]
                coordinates[field.name] = (DIMENSION, load_column(file, field.name, column))
        indexes = list_range_indexes(reader.schema_arrow, reader.metadata.num_rows)
    for name, labels in indexes.items():
        if name not in dropped and labels is not None:
            variables[name] = (DIMENSION, labels if name == DIMENSION else convert_to_lazy(labels))
    dataset = xr.Dataset(variables, coordinates)
    if UNNAMED_INDEX in indexes and UNNAMED_INDEX not in dataset and DIMENSION in dataset.dims:
        dataset.encoding[DEFAULT_INDEX_KEY] = True
    return dataset


def add_default_indexes(datasets: Iterable[xr.Dataset]) -> Iterator[xr.Dataset]:
    """Adds the omitted indexes if any of `datasets` has an unnamed one, so that none gets NaN."""
    pending, has_index = [], False
    for dataset in datasets:
        has_index |= UNNAMED_INDEX in dataset.data_vars
        pending.append(dataset)
        if has_index or DEFAULT_INDEX_KEY not in pending[0].encoding:
            for item in pending:
                if DEFAULT_INDEX_KEY in item.encoding:
                    labels = np.arange(item.sizes[DIMENSION], dtype=np.int64)
                    item[UNNAMED_INDEX] = (DIMENSION, convert_to_lazy(labels))
                yield item
            pending = []
    yield from pending
