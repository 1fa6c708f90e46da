"""Adds the columns that Parquet files imply, with types that agree between the files."""

import itertools
import re
import urllib.parse
from collections.abc import Collection, Iterable, Iterator, Sequence
from typing import Any

import numpy as np
import xarray as xr

from hashfold.arrays.array import convert_to_lazy
from hashfold.arrays.expressions.storage import StoredFile
from hashfold.arrays.input.parquet import DIMENSION, TABLE_KEY, UNNAMED_INDEX, Table

NULL_PARTITION = "__HIVE_DEFAULT_PARTITION__"
INTEGER_PATTERN = re.compile("-?[0-9]{1,10}")


def parse_partitions(path: str) -> dict[str, str | None]:
    """The values that directories such as `year=2020` give to all rows of the file `path`."""
    directories = (path.partition("?")[0] if "://" in path else path).split("/")[:-1]
    pairs = (map(urllib.parse.unquote, name.split("=", 1)) for name in directories if "=" in name)
    return {name: None if text == NULL_PARTITION else text for name, text in pairs if name}


def convert_partitions(texts: Sequence[str | None]) -> Any:
    """As in pyarrow, the values are `int32` if they all fit that, and otherwise strings."""
    if not all(
        text is None or (INTEGER_PATTERN.fullmatch(text) and -(2**31) <= int(text) < 2**31)
        for text in texts
    ):
        return np.array(texts, object)
    values = np.array([np.nan if text is None else int(text) for text in texts])
    return values if None in texts else values.astype(np.int32)


def add_column(dataset: xr.Dataset, name: str, value: Any, is_loaded: bool) -> None:
    """`value` is an array of one element, which every row gets."""
    values = np.broadcast_to(value, dataset.encoding[TABLE_KEY].row_count)
    if is_loaded or name == DIMENSION:
        dataset.coords[name] = DIMENSION, values.copy()
    else:
        dataset[name] = DIMENSION, convert_to_lazy(values)


def add_null_columns(datasets: Sequence[xr.Dataset], is_concatenated: bool) -> None:
    """A column of only nulls takes the type that it has in another file.

    If `is_concatenated`, an absent loaded column is one too, since xarray fills only the others.
    """
    examples = {name: item for item in reversed(datasets) for name in item.variables}
    loaded_names = [
        str(name) for name, item in examples.items() if name in item.coords and name != DIMENSION
    ]
    for dataset in datasets:
        absent_names = [x for x in loaded_names if is_concatenated and x not in dataset.variables]
        for name in dict.fromkeys([*dataset.encoding[TABLE_KEY].untyped_names, *absent_names]):
            example = examples.get(name)
            dtype = np.dtype(float) if example is None else example.variables[name].dtype
            value = np.array([None], dtype if dtype.kind in "fmMO" else float)
            add_column(dataset, name, value, example is not None and name in example.coords)


def add_partition_columns(
    datasets: Sequence[xr.Dataset], paths: Sequence[str], dropped_names: Collection[str]
) -> None:
    partitions = list(map(parse_partitions, paths))
    for name in dict.fromkeys(itertools.chain(*partitions)):
        values = convert_partitions([item.get(name) for item in partitions])
        for index, dataset in enumerate(datasets):
            if name not in dropped_names and name not in dataset.variables:
                add_column(dataset, name, values[index : index + 1], values.dtype == object)


def add_default_indexes(datasets: Sequence[xr.Dataset]) -> None:
    """Adds the omitted indexes if any of `datasets` has an unnamed one, so that none gets NaN."""
    if any(UNNAMED_INDEX in dataset.data_vars for dataset in datasets):
        for dataset in datasets:
            table: Table = dataset.encoding[TABLE_KEY]
            if table.has_default_index:
                labels = np.arange(table.row_count, dtype=np.int64)
                dataset[UNNAMED_INDEX] = DIMENSION, convert_to_lazy(labels)


def complete_tables(
    files: Sequence[StoredFile],
    datasets: Iterable[xr.Dataset],
    dropped_names: Collection[str],
    concat_dim: Any,
) -> Iterator[xr.Dataset]:
    """Yields `datasets`, those of `files`. From the first Parquet file on, it opens all at once."""
    pairs = zip(files, datasets, strict=True)
    for file, dataset in pairs:
        if TABLE_KEY not in dataset.encoding:
            yield dataset
            continue
        remaining = [(file, dataset), *pairs]
        tables = [item for _, item in remaining if TABLE_KEY in item.encoding]
        paths = [file.path for file, item in remaining if TABLE_KEY in item.encoding]
        add_partition_columns(tables, paths, dropped_names)
        add_null_columns(tables, isinstance(concat_dim, str) and concat_dim == DIMENSION)
        add_default_indexes(tables)
        for _, item in remaining:
            item.encoding.pop(TABLE_KEY, None)
            yield item
