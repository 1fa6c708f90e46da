"""Finds the tiles or strips of a TIFF image, and the codecs that decode them."""

import contextlib
import math
import struct
from typing import Any, NamedTuple

import numpy as np
import tifffile

from hashfold.arrays.expressions.storage import Chunk, Codec, Coordinates, StoredFile
from hashfold.arrays.input.versions import open_version
from hashfold.errors import InvalidInputError, UnsupportedFormatError

# By the value of the tag `Compression`.
COMPRESSIONS: dict[int, list[Codec]] = {
    1: [],
    5: ["lzw"],
    8: ["zlib"],
    32773: ["run_lengths"],
    32946: ["zlib"],
    50000: ["zstd"],
}
# libtiff ignores the predictor of the other compressions.
PREDICTED_COMPRESSIONS = (5, 8, 32946, 50000)
# GDAL converts the other color spaces.
PLAIN_PHOTOMETRICS = (0, 1, 2, 3, 4)
# With the text in which GDAL describes the layout of a cloud-optimized image.
HEADER_BYTES = 4096


class Layout(NamedTuple):
    """The axes are bands, rows, columns and interleaved bands."""

    shape: tuple[int, ...]
    chunk_shape: tuple[int, ...]
    dtype: np.dtype[Any]
    codecs: tuple[Codec, ...]
    # A sparse image has `None` for the chunks that it omits.
    chunks: dict[Coordinates, Chunk | None]


class Directories(NamedTuple):
    # tifffile's.
    pages: list[Any]
    # By their offsets: the header, the directories and the values of their tags.
    parts: dict[int, bytes]


def read_directories(file: StoredFile) -> Directories:
    """Fails if a tag or a directory is cut off. tifffile and GDAL would omit it."""
    parts: dict[int, bytes] = {}

    def read_part(offset: int, size: int) -> bytes:
        stream.seek(offset)
        contents = stream.read(size)
        parts[offset] = max(contents, parts.get(offset, b""), key=len)
        return contents

    with open_version(file) as stream, contextlib.suppress(struct.error, tifffile.TiffFileError):
        tiff = tifffile.TiffFile(stream, name=file.path)
        pages, layout, next_offset = [page.aspage() for page in tiff.pages], tiff.tiff, None
        read_part(0, HEADER_BYTES)
        for page in pages:
            [count] = struct.unpack(layout.tagnoformat, read_part(page.offset, layout.tagnosize))
            end = layout.tagnosize + count * layout.tagsize
            link = read_part(page.offset, end + layout.offsetsize)[end:]
            [next_offset] = struct.unpack(layout.offsetformat, link)
            if count != len(page.tags):
                break
            for tag in page.tags.values():
                read_part(tag.valueoffset, tag.valuebytecount)
        else:
            if next_offset == 0:
                return Directories(pages, parts)
    raise InvalidInputError(f"{file.path} has a truncated or corrupt TIFF directory")


def list_codecs(
    file: StoredFile, page: Any, dtype: np.dtype[Any], chunk_shape: tuple[int, ...]
) -> list[Codec]:
    """They decode to little-endian elements. `dtype` has the byte order of the file."""
    width, row_length = page.bitspersample, chunk_shape[2] * chunk_shape[3]
    predictor = page.predictor if page.compression in PREDICTED_COMPRESSIONS else 1
    is_packed = dtype.kind == "u" and width % 8 != 0 and predictor == 1
    if (
        page.compression not in COMPRESSIONS
        or page.photometric not in PLAIN_PHOTOMETRICS
        or dtype.kind not in "iuf"
        or (width != 8 * dtype.itemsize and not is_packed)
        or (page.fillorder, page.imagedepth) != (1, 1)
        or predictor not in ((1, 2, 3) if dtype.kind == "f" else (1, 2))
    ):
        names = ("compression", "photometric", "bitspersample", "fillorder", "predictor")
        tags = {name: getattr(page, name) for name in names}
        raise UnsupportedFormatError(
            f"{file.path} has a TIFF image of {dtype.str} with {tags}, which is not supported"
        )
    row = {"distance": chunk_shape[3], "row_length": row_length}
    filters: list[Codec] = [{"byte_swap": dtype.itemsize}] if dtype.str[0] == ">" else []
    if is_packed:
        fields = {"width": width, "element_size": dtype.itemsize, "row_length": row_length}
        filters = [{"bit_fields": fields}]
    elif predictor == 2:
        filters.insert(0, {"differences": row | {"dtype": f"uint{width}"}})
    elif predictor == 3:
        filters = [{"byte_planes": row | {"dtype": dtype.name}}]
    return [*filters, *COMPRESSIONS[page.compression]]


def describe_page(file: StoredFile, page: Any) -> Layout:
    if page.dtype is None:
        raise UnsupportedFormatError(
            f"{file.path} has unsupported TIFF samples of {page.bitspersample} bits in the format "
            f"{page.sampleformat}"
        )
    dtype = np.dtype("u1" if page.dtype == bool else page.dtype)
    plane_count, _, height, width, sample_count = page.shaped
    shape = (plane_count, height, width, sample_count)
    tile_shape = (page.tilelength, page.tilewidth)
    tile_shape = tile_shape if page.is_tiled else (min(page.rowsperstrip, height), width)
    chunk_shape = (1, *tile_shape, sample_count)
    codecs = list_codecs(file, page, dtype.newbyteorder(page.parent.byteorder), chunk_shape)
    last_row_count = tile_shape[0] if page.is_tiled else (height - 1) % tile_shape[0] + 1
    row_length = tile_shape[1] * sample_count
    codecs.insert(0, {"truncation": last_row_count * row_length * dtype.itemsize})
    counts = [math.ceil(length / step) for length, step in zip(shape, chunk_shape, strict=True)]
    kind, chunks = "tile" if page.is_tiled else "strip", dict[Coordinates, Chunk | None]()
    if not len(page.dataoffsets) == len(page.databytecounts) == math.prod(counts):
        raise InvalidInputError(
            f"{file.path} lists {len(page.dataoffsets)} {kind}s, expected {math.prod(counts)}"
        )
    entries = zip(np.ndindex(*counts), page.dataoffsets, page.databytecounts, strict=True)
    for index, (coordinates, offset, size) in enumerate(entries):
        row_count = last_row_count if coordinates[1] == counts[1] - 1 else tile_shape[0]
        raw_size = row_count * math.ceil(row_length * page.bitspersample / 8)
        is_raw = page.compression == 1
        if size > 0 and (offset == 0 or offset + size > file.size or (is_raw and size < raw_size)):
            raise InvalidInputError(
                f"{kind} {index} of {file.path}, with {size} bytes at offset {offset}, is truncated"
            )
        chunk = Chunk(file, offset, raw_size if is_raw else size, int(row_count == tile_shape[0]))
        chunks[coordinates] = chunk if size > 0 else None
    return Layout(shape, chunk_shape, dtype.newbyteorder("<"), tuple(codecs), chunks)
