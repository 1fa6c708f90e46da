"""Opens Parquet files as datasets along `index`. A column's part of a row group is one chunk."""

import functools
import itertools
from collections import Counter
from collections.abc import Mapping
from typing import Any, NamedTuple

import numpy as np
import xarray as xr

from hashfold.arrays.array import LazyArray, convert_to_lazy
from hashfold.arrays.expressions.nodes import MAX_EXACT_INTEGER, Source
from hashfold.arrays.expressions.storage import Chunk, Encoding, StoredArray, StoredFile
from hashfold.arrays.input.foreign import import_reader
from hashfold.arrays.input.versions import open_version
from hashfold.errors import InvalidInputError, UnsupportedFormatError

DIMENSION = "index"
UNNAMED_INDEX = "__index_level_0__"
# In the encoding of a Parquet file's dataset: its `Table`.
TABLE_KEY = "parquet_table"
PHYSICAL_TYPES = {
    "BOOLEAN": "bool",
    "INT32": "int32",
    "INT64": "int64",
    "FLOAT": "float32",
    "DOUBLE": "float64",
}
COMPRESSIONS = ("gzip", "lz4", "snappy", "uncompressed", "zstd")


class Table(NamedTuple):
    """What the dataset of one file omits, since it depends on the other files."""

    row_count: int
    # Whether the unnamed index only numbers the rows from 0.
    has_default_index: bool
    # The columns of the type `null`.
    untyped_names: list[str]


def create_reader(file: StoredFile, stream: Any) -> Any:
    parquet = import_reader("pyarrow.parquet", file, "parquet")
    return parquet.ParquetFile(stream, page_checksum_verification=True)


def find_first_page(column: Any) -> int:
    """The offset of a column chunk."""
    return min(filter(None, [column.dictionary_page_offset, column.data_page_offset]), default=0)


def read_column(file: StoredFile, name: str, index: int, group_indexes: list[int]) -> Any:
    with open_version(file) as stream:
        table = create_reader(file, stream).reader.read_row_groups(group_indexes, [index])
        return load_column(file, name, table[name])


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


def check_column_chunk(label: str, column: Any, physical_type: str, row_count: int) -> None:
    """Fails if the footer contradicts itself. `label` names the chunk."""
    # pyarrow aborts the process if it decodes the statistics of such a chunk.
    if column.physical_type != physical_type:
        raise InvalidInputError(
            f"{label} has the type {column.physical_type}, expected {physical_type}"
        )
    if column.num_values != row_count:
        raise InvalidInputError(f"{label} has {column.num_values} values, expected {row_count}")


def index_column(file: StoredFile, reader: Any, name: str, dtype: np.dtype[Any]) -> Any:
    metadata, parts = reader.metadata, list[LazyArray]()
    index = reader.reader.column_paths.index([name])
    groups = {item: metadata.row_group(item) for item in range(metadata.num_row_groups)}
    columns = {key: group.column(index) for key, group in groups.items()}
    physical_type = reader.schema.column(index).physical_type
    for key, column in columns.items():
        label = f"row group {key} of {name} in {file.path}"
        check_column_chunk(label, column, physical_type, groups[key].num_rows)
    columns = {key: column for key, column in columns.items() if column.num_values > 0}
    is_optional = reader.schema.column(index).max_definition_level > 0
    stored_type = "u" * (dtype.kind == "u") + PHYSICAL_TYPES[physical_type]
    # As in pandas.
    if dtype.kind != "f" and is_optional and has_nulls(reader, index, [*columns.values()]):
        dtype = np.dtype(np.float64)
    for compression, run in itertools.groupby(columns, lambda key: columns[key].compression):
        group_indexes, chunks = list(run), dict[tuple[int, ...], Chunk]()
        if compression.lower() not in COMPRESSIONS:
            raise UnsupportedFormatError(
                f"{name} in {file.path} has the compression {compression}, which is not one of "
                f"{COMPRESSIONS}"
            )
        for group_index in group_indexes:
            column = columns[group_index]
            chunk = Chunk(file, find_first_page(column), column.total_compressed_size)
            if column.file_path or not 0 <= chunk.offset < chunk.offset + chunk.size <= file.size:
                raise UnsupportedFormatError(
                    f"row group {group_index} of {name} is not within {file.path}"
                )
            chunks[(len(chunks),)] = chunk
        codec = {
            "stored": stored_type,
            "decoded": dtype.name,
            "compression": compression.lower(),
            "is_optional": is_optional,
        }
        lengths = tuple(groups[key].num_rows for key in group_indexes)
        stored = StoredArray(
            (sum(lengths),),
            (max(lengths),),
            Encoding(dtype, ({"parquet": codec},)),
            chunks.get,
            name,
            functools.partial(read_column, file, name, index, group_indexes),
            file,
            group=str(group_indexes[0]),
            chunk_lengths=lengths,
        )
        parts.append(LazyArray(Source(stored)))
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
    """Columns of other types than numbers and booleans are loaded, as coordinates.

    `complete_tables` adds the columns that depend on the other files.
    """
    types = import_reader("pyarrow.types", file, "parquet")
    dropped = np.ravel(options.get("drop_variables", [])).tolist()
    variables, coordinates, untyped_names = {}, {}, []
    with open_version(file) as stream:
        reader = create_reader(file, stream)
        fields = [field for field in reader.schema_arrow if field.name not in dropped]
        name_counts = Counter(field.name for field in fields)
        if repeated_names := [name for name, count in name_counts.items() if count > 1]:
            raise UnsupportedFormatError(
                f"{file.path} has several columns for each of the names {repeated_names}; rename "
                "them, or pass drop_variables"
            )
        for field in fields:
            tests = (types.is_boolean, types.is_integer, types.is_float32, types.is_float64)
            if types.is_null(field.type):
                untyped_names.append(field.name)
            elif field.name != DIMENSION and any(test(field.type) for test in tests):
                dtype = np.dtype(field.type.to_pandas_dtype())
                variables[field.name] = (DIMENSION, index_column(file, reader, field.name, dtype))
            else:
                column = reader.read([field.name])[field.name]
                coordinates[field.name] = (DIMENSION, load_column(file, field.name, column))
        row_count = reader.metadata.num_rows
        indexes = list_range_indexes(reader.schema_arrow, row_count)
    for name, labels in indexes.items():
        if name not in dropped and labels is not None:
            variables[name] = (DIMENSION, labels if name == DIMENSION else convert_to_lazy(labels))
    dataset = xr.Dataset(variables, coordinates)
    has_default_index = UNNAMED_INDEX in indexes and UNNAMED_INDEX not in dataset
    dataset.encoding[TABLE_KEY] = Table(row_count, has_default_index, untyped_names)
    return dataset
