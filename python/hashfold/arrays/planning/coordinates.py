"""Restores coordinates from the text that `describe_coordinate` gives their labels."""

import ast
import re
from collections.abc import Callable, Mapping
from typing import Any

import cftime
import numpy as np
import pandas as pd
import xarray as xr

# The `repr` of bytes.
BYTES_PATTERN = re.compile(r"""b(['"])((?!\1)[ -\[\]-~]|\\[\\'nrt]|\\x[0-9a-f]{2})*\1""")
DATE_PATTERN = re.compile(r"(-?\d+)-(\d+)-(\d+) (\d+):(\d+):(\d+)(?:\.(\d{6}))?")
MISSING_TEXTS = ("<NA>", "NaT", "None", "nan")


def parse_dates(texts: list[str], calendar: str) -> list[Any]:
    # xarray's index needs the calendar's own subclass of `cftime.datetime`.
    date_type: Any = type(cftime.num2date(0, "days since 2000-01-01", calendar))
    matches = map(DATE_PATTERN.fullmatch, texts)
    return [date_type(*map(int, match.groups("0"))) if match else np.nan for match in matches]


def parse_objects(texts: list[str], calendar: str | None) -> list[Any]:
    if calendar is not None:
        return parse_dates(texts, calendar)
    present_texts = [text for text in texts if text not in MISSING_TEXTS]
    if present_texts and all(map(BYTES_PATTERN.fullmatch, present_texts)):
        return [np.nan if text in MISSING_TEXTS else ast.literal_eval(text) for text in texts]
    return texts


def parse_pandas_labels(values: list[Any], dtype: Any) -> Any:
    values = [None if value in MISSING_TEXTS else value for value in values]
    if isinstance(dtype, pd.IntervalDtype):
        ends = np.array([text[1:-1].split(", ") if text else ["nan"] * 2 for text in values])
        left, right = (pd.Index(item).astype(dtype.subtype) for item in ends.reshape(-1, 2).T)
        return pd.IntervalIndex.from_arrays(left, right, dtype.closed)
    if isinstance(dtype, pd.DatetimeTZDtype):
        return pd.to_datetime(values, utc=True, format="ISO8601").astype(dtype)
    return pd.Index(pd.array(values, dtype))


def parse_dtype(name: str) -> Any:
    """A name that is no valid argument, such as that of a structured dtype, gives objects."""
    try:
        return np.dtype("T") if name.startswith("StringDType") else pd.api.types.pandas_dtype(name)
    except TypeError:
        return np.dtype(object)


def decode_coordinate(
    description: Mapping[str, Any], read_entry: Callable[[str], bytes]
) -> xr.Variable:
    dtype = parse_dtype(description["dtype"])
    if "entry" in description:
        labels = np.frombuffer(read_entry(description["entry"]), dtype.newbyteorder("<"))
        labels = labels.astype(dtype).reshape(description["shape"])
        return xr.Variable(description["dims"], labels, description["attrs"])
    values = description["values"]
    if not isinstance(dtype, np.dtype):
        labels = parse_pandas_labels(values, dtype)
        labels = labels if description["dims"] else np.asarray(labels).reshape(())
        return xr.Variable(description["dims"], labels, description["attrs"])
    if dtype.kind == "S":
        values = list(map(ast.literal_eval, values))
    elif dtype.kind == "m":
        values = [text if text == "NaT" else int(text.split()[0]) for text in values]
    elif dtype.kind == "O":
        values = parse_objects(values, description.get("calendar"))
    labels = np.array(values, dtype).reshape(description["shape"])
    return xr.Variable(description["dims"], labels, description["attrs"])


def find_level_names(dim: str, variables: Mapping[str, xr.Variable]) -> list[str]:
    """If `dim` is stacked, the `variables` whose labels make up its tuples, in order."""
    texts = variables[dim].values.tolist()
    if not (texts and all(isinstance(text, str) and text.startswith("(") for text in texts)):
        return []
    candidates = {
        name: item.to_index()
        for name, item in variables.items()
        if name != dim and item.dims == (dim,)
    }
    levels: dict[str, Any] = {}
    prefixes = ["("] * len(texts)
    # Each level continues the text of all tuples.
    while True:
        for name, level in candidates.items():
            extended = [f"{start}{label!r}, " for start, label in zip(prefixes, level, strict=True)]
            pairs = zip(texts, extended, strict=True)
            if all(f"{text[:-1]}, ".startswith(start.rstrip()) for text, start in pairs):
                levels[name], prefixes = candidates.pop(name), extended
                break
        else:
            break
    return [*levels] if list(map(str, zip(*levels.values(), strict=True))) == texts else []


def decode_coordinates(
    descriptions: Mapping[str, Mapping[str, Any]], read_entry: Callable[[str], bytes]
) -> xr.Coordinates:
    variables = {name: decode_coordinate(item, read_entry) for name, item in descriptions.items()}
    coordinates = xr.Coordinates(variables)
    for name, variable in variables.items():
        if variable.dims == (name,) and (level_names := find_level_names(name, variables)):
            coordinates = coordinates.to_dataset().drop_vars(name).set_xindex(level_names).coords
    return coordinates
