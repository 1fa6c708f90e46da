"""The parts of a step's program that are equal for all blocks.

The format is that of `procedures/arrays/src/program.rs`.
"""

import json
from collections.abc import Sequence
from typing import Any, NamedTuple

from hashfold.arrays.expressions.nodes import Reduction
from hashfold.arrays.expressions.storage import Encoding
from hashfold.arrays.planning.kernels import EXTENDED_FEATURES

encode_json = json.JSONEncoder(separators=(",", ":")).encode


class EncodingRecord(NamedTuple):
    # The text of an `Array` before its axes, and after its chunks.
    prefix: str
    suffix: str
    item_size: int
    has_codecs: bool
    # Whether only the extended kernels have one of the codecs.
    is_extended: bool


def format_number(value: Any) -> str:
    return repr(float(value))


def describe_encoding(encoding: Encoding) -> EncodingRecord:
    array = {
        "dtype": encoding.dtype.name,
        "is_big_endian": encoding.dtype.str[0] == ">",
        "codecs": encoding.codecs,
        "fill_value": format_number(encoding.fill_value),
        "axes": None,
        "chunks": None,
    }
    if encoding.missing_values:
        array["missing_values"] = list(map(format_number, encoding.missing_values))
    if encoding.unwritten_value is not None:
        array["unwritten_value"] = format_number(encoding.unwritten_value)
    text = encode_json(array)
    prefix, _, suffix = text.rpartition('null,"chunks":null')
    is_extended = bool(EXTENDED_FEATURES.search(text))
    return EncodingRecord(
        prefix, suffix, encoding.dtype.itemsize, bool(encoding.codecs), is_extended
    )


def encode_outputs(group: Sequence[Reduction]) -> str:
    return encode_json([{"reducer": item.reducer, "dtype": item.dtype.name} for item in group])
