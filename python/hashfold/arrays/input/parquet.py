"""Opens Parquet files as datasets along `index`. A column's part of a row group is one chunk."""

import functools
from collections.abc import Mapping
from typing import Any

import numpy as np
import xarray as xr

from hashfold.arrays.array import LazyArray
from hashfold.arrays.expressions.nodes import Source
from hashfold.arrays.expressions.storage import Chunk, Encoding, StoredArray, StoredFile
from hashfold.arrays.input.foreign import import_reader
from hashfold.arrays.input.versions import open_version
from hashfold.errors import UnsupportedFormatError

DIMENSION = "index"
PHYSICAL_TYPES = {
    "BOOLEAN": "bool",
    "INT32": "int32",
    "INT64": "int64",
    "FLOAT": "float32",
    "DOUBLE": "float64",
}
COMPRESSIONS = ("gzip", "snappy", "uncompressed", "zstd")


def read_column(file: StoredFile, name: str, index: int, group_index: int) -> Any:
    with open_version(file) as stream:
        reader = import_reader("pyarrow.parquet", file, "parquet").ParquetFile(stream)
        return reader.reader.read_row_group(group_index, [index])[name].to_numpy()


def has_nulls(reader: Any, index: int, columns: list[Any]) -> bool:
    """Reads the leaf column `index` if a chunk's statistics have no null count."""
    if all(item.statistics and item.statistics.has_null_count for item in columns):
        return any(item.statistics.null_count for item in columns)
    return bool(reader.reader.read_all([index])[0].null_count)


def load_column(column: Any, types: Any) -> Any:
    """`to_numpy` of a dictionary array would give a null the value of one of its categories."""
    if types.is_dictionary(column.type):
        column = column.cast(column.type.value_type)
    return column.to_numpy()


def index_column(file: StoredFile, reader: Any, name: str, dtype: np.dtype[Any]) -> Any:
    metadata, parts = reader.metadata, []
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
        offset = min(
            filter(None, [column.dictionary_page_offset, column.data_page_offset]), default=0
        )
        chunks = {(0,): Chunk(file, offset, column.total_compressed_size)}
        shape, encoding = (group.num_rows,), Encoding(dtype, ({"parquet": codec},))
        read_values = functools.partial(read_column, file, name, index, group_index)
        find_chunk: Any = chunks.get
        stored = StoredArray(
            shape, shape, encoding, find_chunk, name, read_values, file, group=str(group_index)
        )
        parts += [LazyArray(Source(stored))] if group.num_rows > 0 else []
    return np.concatenate(parts) if parts else np.zeros(0, dtype)


def open_parquet(file: StoredFile, options: Mapping[str, Any]) -> xr.Dataset:
    """Columns of other types than numbers and booleans are loaded, as coordinates."""
    parquet, types = (
        import_reader(f"pyarrow.{name}", file, "parquet") for name in ("parquet", "types")
    )
    dropped = np.ravel(options.get("drop_variables", [])).tolist()
    variables, coordinates = {}, {}
    with open_version(file) as stream:
        reader = parquet.ParquetFile(stream)
        for field in (field for field in reader.schema_arrow if field.name not in dropped):
            tests = (types.is_boolean, types.is_integer, types.is_float32, types.is_float64)
            if field.name != DIMENSION and any(test(field.type) for test in tests):
                dtype = np.dtype(field.type.to_pandas_dtype())
                variables[field.name] = (DIMENSION, index_column(file, reader, field.name, dtype))
            else:
                column = reader.read([field.name])[field.name]
                coordinates[field.name] = (DIMENSION, load_column(column, types))
    return xr.Dataset(variables, coordinates)
