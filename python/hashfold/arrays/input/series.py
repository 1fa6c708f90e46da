"""Opens thousands of files at a cost that follows the number of new ones.

The files are cut into *segments* of about a hundred. A segment whose files only continue each
other along one dimension is combined once, and cached as one dataset whose lazy variables are
`Series`. The segments are then combined like files. Whenever that could give another result than
combining all files at once, `open_series` gives up, and the caller does that instead.
"""

import contextlib
import io
import itertools
import pickle
import zlib
from collections.abc import Callable, Hashable, Iterator, Sequence
from typing import Any, Protocol, cast

import numpy as np
import xarray as xr

from hashfold import _native
from hashfold.arrays.array import LazyArray
from hashfold.arrays.expressions.nodes import (
    Concatenation,
    Constant,
    Expression,
    ScalarParameter,
    Series,
    Source,
    SourceParameter,
    Tiled,
)
from hashfold.arrays.expressions.storage import StoredFile
from hashfold.arrays.input.cache import FileCache, get_location
from hashfold.arrays.input.combining import (
    INTERPRETING_ATTRIBUTES,
    Part,
    find_differing_dims,
    get_index,
)
from hashfold.arrays.input.versions import trust_version
from hashfold.arrays.planning.collector import pause_collector
from hashfold.arrays.planning.descriptions import iterate_expressions
from hashfold.errors import InvalidInputError

MIN_FILE_COUNT = 256
# After the minimum, a segment ends at a file whose name's checksum is a multiple of it. So adding
# or removing a file anywhere changes few segments.
MIN_SEGMENT_LENGTH = 64
MAX_SEGMENT_BYTES = 64 << 20
DIGITS = b"0123456789"


class Opener(Protocol):
    def index_files(self, files: Sequence[StoredFile]) -> list[StoredFile]:
        """Returns `files` with the fingerprints that `open_series_part` needs."""

    def open_series_part(self, file: StoredFile) -> Part:
        """Raises `IrregularFilesError` unless the contents of `file` alone determine the part."""


class IrregularFilesError(Exception):
    """The files do not simply continue each other, or their datasets cannot be cached."""


class FilePickler(pickle.Pickler):
    """Replaces each of `files` by its index, since a file system may hold credentials."""

    def __init__(self, stream: io.BytesIO, files: Sequence[StoredFile]) -> None:
        super().__init__(stream)
        self._indexes = {file.path: index for index, file in enumerate(files)}

    def persistent_id(self, value: Any) -> int | None:
        return self._indexes[value.path] if type(value) is StoredFile else None


class StructurePickler(FilePickler):
    """Replaces what may differ between files of one layout by parameters."""

    def __init__(self, stream: io.BytesIO, file: StoredFile) -> None:
        super().__init__(stream, [file])
        self.arguments: list[Any] = []

    def reducer_override(self, value: Any) -> Any:
        if type(value) is Constant and value.values.size == 1:
            self.arguments.append(float(value.values.item()))
            return ScalarParameter, (len(self.arguments) - 1, value.shape, value.dtype)
        if type(value) is Source:
            self.arguments.append(value.stored.find_chunk)
            layout = (value.chunk_boundaries, value.stored.encoding, value.stored.name)
            return SourceParameter, (len(self.arguments) - 1, value.shape, value.dtype, *layout)
        return NotImplemented


class FileUnpickler(pickle.Unpickler):
    def __init__(self, contents: bytes, files: Sequence[StoredFile]) -> None:
        super().__init__(io.BytesIO(contents))
        self._files = files

    def persistent_load(self, index: Any) -> StoredFile:
        return self._files[int(index)]


def encode_value(value: Any, files: Sequence[StoredFile]) -> bytes:
    stream = io.BytesIO()
    FilePickler(stream, files).dump(value)
    return stream.getvalue()


def decode_value(contents: bytes, files: Sequence[StoredFile]) -> Any:
    return FileUnpickler(contents, files).load()


def encode_part(expression: Expression, file: StoredFile) -> tuple[bytes, bytes]:
    """Its structure and its arguments."""
    stream = io.BytesIO()
    pickler = StructurePickler(stream, file)
    pickler.dump(expression)
    return stream.getvalue(), encode_value(pickler.arguments, [file])


def cut_segments(files: Sequence[StoredFile], keeps_order: bool) -> Iterator[list[StoredFile]]:
    """Files whose paths differ in more than digits, such as two variables', share no segment."""
    stems: dict[bytes, list[StoredFile]] = {}
    for file in files if not keeps_order else ():
        stem = file.path.encode(errors="replace").translate(None, DIGITS)
        stems.setdefault(stem, []).append(file)
    # Numbers without leading zeros are in order of their length.
    runs = [sorted(run, key=lambda file: len(file.path)) for run in stems.values()]
    for run in runs if 0 < len(runs) * MIN_SEGMENT_LENGTH <= len(files) else [list(files)]:
        start = 0
        while start < len(run):
            ends = range(start + MIN_SEGMENT_LENGTH, len(run))
            checksums = ((end, zlib.crc32(run[end].path.encode(errors="replace"))) for end in ends)
            end = next(
                (end for end, value in checksums if not value % MIN_SEGMENT_LENGTH), len(run)
            )
            yield run[start:end]
            start = end


def find_expression(variable: xr.Variable) -> Expression | None:
    return variable._data.expression if isinstance(variable._data, LazyArray) else None


def find_only_file(expression: Expression) -> StoredFile:
    items = list(iterate_expressions([expression]))
    files = {item.stored.file for item in items if isinstance(item, Source)}
    if (
        len(files) != 1
        or any(isinstance(item, Tiled) for item in items)
        or not (file := files.pop())
    ):
        raise IrregularFilesError
    return file


def convert_to_series(expression: Expression, axis: int) -> Series:
    """Flattens a concatenation of series, and of expressions that read one file each."""
    is_joined = isinstance(expression, Concatenation) and expression.axis == axis
    lengths, files, structures, arguments = [], [], [], []
    for operand in expression.operands if is_joined else [expression]:
        if isinstance(operand, Series):
            lengths.append(np.diff(operand.offsets))
            files += operand.files
            structures += operand.structures
            arguments += operand.arguments
        else:
            lengths.append(np.array([operand.shape[axis]]))
            files.append(find_only_file(operand))
            structure, own_arguments = encode_part(operand, files[-1])
            structures.append(structure)
            arguments.append(own_arguments)
    offsets = np.concatenate([[0], *lengths]).cumsum()
    # Equal structures become one object, which is pickled once.
    structures = list(map({item: item for item in structures}.__getitem__, structures))
    return Series(expression, axis, offsets, files, structures, arguments, decode_value)


@pause_collector()
def join_parts(parts: list[Part], combine: Callable[[list[Part]], xr.Dataset]) -> xr.Dataset:
    """Combines parts that differ along one dimension, if none gets padded or converted."""
    differing_dims = list(find_differing_dims(parts))
    if len(differing_dims) != 1 or any(
        get_index(part, differing_dims[0]) is None for part in parts
    ):
        raise IrregularFilesError
    [dim] = differing_dims
    try:
        combined = combine(parts)
    except InvalidInputError:
        raise IrregularFilesError from None
    lengths: dict[Hashable, int] = dict.fromkeys(combined.variables, 0)
    expressions = set()
    for _, dataset in parts:
        for name, variable in dataset.variables.items():
            result = combined.variables[name]
            if (variable.dims, variable.dtype) != (result.dims, result.dtype):
                raise IrregularFilesError
            # The segment's attributes stand for those of all its files.
            if (variable.attrs.keys() ^ result.attrs.keys()) & INTERPRETING_ATTRIBUTES.keys():
                raise IrregularFilesError
            lengths[name] += variable.sizes.get(dim, 0)
            expressions.add(find_expression(variable))
    for name, variable in combined.variables.items():
        if dim not in variable.dims:
            continue
        if lengths[name] % variable.sizes[dim] or not combined.indexes[dim].is_unique:
            raise IrregularFilesError
        if (expression := find_expression(variable)) is not None:
            is_joined = isinstance(expression, Concatenation)
            if not expressions.issuperset(expression.operands if is_joined else [expression]):
                raise IrregularFilesError
            series = convert_to_series(expression, variable.dims.index(dim))
            variable._data = cast(Any, LazyArray(series))
    return combined


def open_series(
    files: Sequence[StoredFile],
    opener: Opener,
    combine: Callable[[list[Part]], xr.Dataset],
    cache: FileCache,
    keeps_order: bool,
) -> xr.Dataset | None:
    """The topic of `cache` covers all options of `opener` and `combine`."""
    segments = list(cut_segments(files, keeps_order))

    def describe_segment(segment: list[StoredFile]) -> tuple[str, str]:
        """Only final versions are stored, so an entry proves that they are."""
        text = "\0".join([f"{get_location(file)}\0{file.version}" for file in segment])
        return get_location(segment[0]), _native.hash_blob(text.encode(errors="surrogateescape"))

    def load_segment(segment: list[StoredFile]) -> Part | None:
        contents = cache.find_entry(*describe_segment(segment))
        return decode_value(contents, list(map(trust_version, segment))) if contents else None

    with pause_collector():
        entries = list(map(load_segment, segments))
    uncached = (segment for segment, entry in zip(segments, entries, strict=True) if not entry)
    indexed = iter(opener.index_files(list(itertools.chain.from_iterable(uncached))))
    parts = []
    with contextlib.suppress(IrregularFilesError):
        for segment, entry in zip(segments, entries, strict=True):
            if entry:
                parts.append(entry)
                continue
            segment = list(itertools.islice(indexed, len(segment)))
            part, *others = map(opener.open_series_part, segment)
            if others:
                part = Part(part.path, join_parts([part, *others], combine))
            if all(file.fingerprint == file.version for file in segment):
                contents = encode_value(part, segment)
                cache.store_entry(*describe_segment(segment), contents, MAX_SEGMENT_BYTES)
            parts.append(part)
        return join_parts(parts, combine) if parts[1:] else parts[0].dataset
    return None
