"""Decides without a cluster whether variables of different files have equal values."""

import hashlib
import math
from typing import Any

import numpy as np
import xarray as xr
from numpy.typing import NDArray

from hashfold.arrays.array import LazyArray
from hashfold.arrays.expressions.calls import CallResult
from hashfold.arrays.expressions.grouping import GroupedReduction, Grouping
from hashfold.arrays.expressions.nodes import (
    Concatenation,
    Constant,
    Elementwise,
    Expression,
    Reduction,
    Series,
    Source,
    TableLookup,
    Tiled,
    View,
)
from hashfold.arrays.expressions.storage import Chunk, StoredArray, StoredFile
from hashfold.arrays.input.cache import FileCache
from hashfold.arrays.input.versions import check_content_hash, read_version
from hashfold.arrays.planning.descriptions import iterate_expressions

# Arrays whose stored bytes differ are decoded on the client if they are at most this large.
MAX_DECODED_ELEMENTS = 1 << 27


def read_chunk(chunk: Chunk) -> bytes:
    assert isinstance(chunk.blob, StoredFile)
    return read_version(chunk.blob, chunk.offset, chunk.offset + chunk.size)


def is_decodable(expression: Expression) -> bool:
    """Whether `evaluate_expression` gives the kernels' values, in bounded memory."""
    return not any(
        isinstance(item, Series | TableLookup | Tiled)
        or (isinstance(item, Elementwise) and not hasattr(np, item.operator or "astype"))
        or math.prod(item.shape) > MAX_DECODED_ELEMENTS
        or (isinstance(item, Source) and item.stored.has_missing_chunks)
        for item in iterate_expressions([expression])
    )


def evaluate_expression(expression: Expression, results: dict[Expression, Any]) -> NDArray[Any]:
    if expression not in results:
        operands = [evaluate_expression(item, results) for item in expression.operands]
        match expression:
            case Source(stored=stored):
                values = np.transpose(
                    stored.read_values(), stored.axis_order or range(len(stored.shape))
                )
            case Constant():
                values = expression.values
            case View():
                values = operands[0][expression.keys]
            case Concatenation():
                values = np.concatenate(operands, expression.axis)
            case Elementwise(operator=str(operator)):
                with np.errstate(all="ignore"):
                    values = getattr(np, operator)(*operands)
            case _:
                values = operands[0]
        values = np.asarray(values).astype(expression.dtype, copy=False)
        results[expression] = np.broadcast_to(values, expression.shape)
    return np.asarray(results[expression])


class Comparer:
    """Compares stored bytes first, since files usually repeat a grid byte for byte."""

    def __init__(self, cache: FileCache) -> None:
        self._cache = cache
        self._digests: dict[Expression, bytes] = {}
        self._verdicts: dict[tuple[bytes, bytes], bool] = {}

    def _hash_chunks(self, stored: StoredArray) -> bytes:
        cache = self._cache.select_subtopic(f"{stored.group}/{stored.name}")
        if stored.file is not None and (value := cache.find_value(stored.file)):
            return value
        digest = hashlib.sha256()
        for coordinates in np.ndindex(*(len(axis) - 1 for axis in stored.list_chunk_boundaries())):
            chunk = stored.find_chunk(coordinates)
            digest.update(repr(chunk and (chunk.size, chunk.skipped_codecs)).encode())
            digest.update(b"" if chunk is None else read_chunk(chunk))
        if stored.file is not None:
            check_content_hash(stored.file)
            cache.store_value(stored.file, digest.digest())
        return digest.digest()

    def _hash_expression(self, expression: Expression) -> bytes:
        """Expressions with equal hashes have equal values."""
        if expression not in self._digests:
            parts: list[Any] = [type(expression), expression.shape, expression.dtype]
            parts += map(self._hash_expression, expression.operands)
            arrays: tuple[NDArray[Any], ...] = ()
            match expression:
                case Source(stored=stored):
                    parts += [stored.chunk_shape, stored.encoding, self._hash_chunks(stored)]
                case Constant():
                    arrays = (expression.values,)
                case View():
                    arrays = expression.keys
                case Concatenation():
                    parts.append(expression.axis)
                case TableLookup():
                    parts += [expression.operator, expression.table]
                case Elementwise():
                    parts.append(expression.operator)
                case GroupedReduction(grouping=Grouping(labels=labels)):
                    parts += [expression.axes, expression.reducer]
                    arrays = () if isinstance(labels, Expression) else (labels,)
                case Reduction():
                    parts += [expression.axes, expression.reducer]
                case Series():
                    parts.append(id(expression))
                case CallResult():
                    parts += [id(expression.call), expression.index]
            parts += [(item.shape, hashlib.sha256(item.tobytes()).digest()) for item in arrays]
            self._digests[expression] = hashlib.sha256(repr(parts).encode()).digest()
        return self._digests[expression]

    def are_equal(self, first: xr.Variable, second: xr.Variable) -> bool:
        """False also if the arrays are stored differently, and cannot be decoded here."""
        if dict(first.sizes) != dict(second.sizes):
            return False
        pair = (first, second if first.dims == second.dims else second.transpose(*first.dims))
        expressions = [item.data.expression for item in pair if isinstance(item._data, LazyArray)]
        if len(expressions) < 2:
            return self._are_values_equal(*pair)
        key = (self._hash_expression(expressions[0]), self._hash_expression(expressions[1]))
        if key not in self._verdicts:
            self._verdicts[key] = key[0] == key[1] or self._are_values_equal(*pair)
        return self._verdicts[key]

    def _are_values_equal(self, *variables: xr.Variable) -> bool:
        loaded = []
        for variable in variables:
            if isinstance(array := variable._data, LazyArray):
                if not is_decodable(array.expression):
                    return False
                variable = variable.copy(data=evaluate_expression(array.expression, {}))
            loaded.append(variable.to_base_variable())
        return bool(loaded[0].equals(loaded[1]))
