"""Finds the files and byte ranges of the chunks of Zarr v2 and v3 arrays."""

import contextlib
import functools
import itertools
import json
import math
import re
import warnings
from collections.abc import Callable, Hashable, Iterator, Mapping, Sequence
from dataclasses import replace
from typing import Any

import google_crc32c
import numpy as np
import xarray as xr
import zarr
from fsspec import AbstractFileSystem
from numpy.typing import NDArray

from hashfold.arrays.expressions.storage import (
    Chunk,
    ChunkFinder,
    Codec,
    Coordinates,
    Encoding,
    StoredArray,
    StoredFile,
)
from hashfold.arrays.input.conventions import (
    DEFAULT_FILL_VALUES,
    MARKER_ATTRIBUTES,
    RANGE_ATTRIBUTES,
)
from hashfold.arrays.input.icechunk_input import ROOT_PATH, IcechunkFileSystem
from hashfold.arrays.input.icechunk_session import has_repository, open_repository
from hashfold.arrays.input.references import OMITTED_MARKER_MESSAGE, ReferenceFileSystem
from hashfold.arrays.input.versions import read_version
from hashfold.arrays.input.zarr_snapshot import SnapshotStore
from hashfold.errors import InvalidInputError, UnsupportedFormatError

PLAIN_CODECS = ("blosc", "crc32c", "fletcher32", "gzip", "lz4", "zlib", "zstd")
FILTER_NAMES = ("astype", "bitround", "delta", "fixedscaleoffset", "packbits", "quantize")
# Of the temporary files that zarr-python and copying programs rename when they are complete.
PARTIAL_SUFFIXES = (".part", ".partial", ".tmp")
# In an array's directory. It lists the regions of which this package wrote every chunk.
MANIFEST_NAME = "hashfold.json"
# Writers of regions may run at once, so each has a manifest of its own.
MANIFEST_PATTERN = re.compile(r"hashfold(\.[0-9a-f]+)?\.json")
ABSENT_SHARD_ENTRY = (1 << 64) - 1


def convert_codec(name: str, configuration: dict[str, Any]) -> Codec:
    name = name.removeprefix("numcodecs.")
    if name == "shuffle":
        return {"shuffle": configuration.get("elementsize", 4)}
    is_variant = configuration.get("cname") == "snappy" or configuration.get("location") == "start"
    if name not in PLAIN_CODECS or is_variant:
        raise UnsupportedFormatError(
            f"the Zarr codec {name!r} with {configuration} is not supported"
        )
    return name


def convert_filter(
    name: str, configuration: dict[str, Any], dtype: np.dtype[Any], chunk_length: int
) -> tuple[list[Codec], np.dtype[Any]]:
    """For a filter of numcodecs that gets elements of `dtype`. Also returns their stored dtype."""
    if name == "bitround":
        return [], dtype
    if name == "packbits" and dtype.kind == "b":
        return ["packbits"], np.dtype(np.uint8)
    decoded = np.dtype(configuration.get("dtype") or configuration.get("decode_dtype") or dtype)
    stored = np.dtype(configuration.get("astype") or configuration.get("encode_dtype") or decoded)
    is_supported = {
        "delta": decoded.name not in ("bool", "float16") and np.can_cast(stored, decoded),
        # NumPy would unpack a narrower float in its own precision.
        "fixedscaleoffset": stored.kind in "iu" or stored == np.float64,
        "packbits": False,
    }.get(name, True)
    if not (is_supported and decoded == dtype and {stored.str[0], dtype.str[0]} <= {"<", "|"}):
        raise UnsupportedFormatError(
            f"the Zarr filter {name!r} with {configuration} is not supported for {dtype.str}"
        )
    codecs: list[Codec] = []
    if name == "delta":
        codecs.append(
            {"differences": {"dtype": dtype.name, "distance": 1, "row_length": chunk_length}}
        )
    conversion: dict[str, Any] = {"stored": stored.name, "decoded": decoded.name}
    if name == "fixedscaleoffset":
        conversion["packing"] = [repr(float(configuration[key])) for key in ("scale", "offset")]
    if stored != decoded or "packing" in conversion:
        codecs.append({"conversion": conversion})
    return codecs, stored


class CodecChain:
    """A list of Zarr v3 codecs: transpositions and filters, `bytes`, compressors and checksums."""

    def __init__(
        self, codecs: Sequence[dict[str, Any]], dtype: np.dtype[Any], chunk_shape: Sequence[int]
    ) -> None:
        self.axis_order = list(range(len(chunk_shape)))
        self.byte_order = "<"
        self.codecs: list[Codec] = []
        # Whether the bytes are still elements, which a later filter may read.
        has_elements = True
        for codec in codecs:
            name = codec["name"].removeprefix("numcodecs.")
            configuration = codec.get("configuration", {})
            is_reordered = name == "transpose" or configuration.get("endian") == "big"
            if is_reordered and self.codecs:
                raise UnsupportedFormatError(
                    f"the Zarr codec {codec} after a filter is not supported"
                )
            if name == "transpose":
                self.axis_order = [self.axis_order[axis] for axis in configuration["order"]]
            elif name == "bytes":
                self.byte_order = ">" if configuration.get("endian") == "big" else "<"
            elif name in FILTER_NAMES and has_elements:
                filters, dtype = convert_filter(name, configuration, dtype, math.prod(chunk_shape))
                self.codecs += filters
            else:
                self.codecs.append(convert_codec(name, configuration))
                has_elements = False


def create_shard_reader(
    find_file: Callable[[Coordinates], StoredFile | None],
    shard_shape: Sequence[int],
    configuration: dict[str, Any],
) -> ChunkFinder:
    """A shard's index is read when a computation first needs one of its chunks."""
    counts = [
        outer // inner
        for outer, inner in zip(shard_shape, configuration["chunk_shape"], strict=True)
    ]
    chain = CodecChain(configuration["index_codecs"], np.dtype("<u8"), [*counts, 2])
    if chain.codecs not in ([], ["crc32c"]) or chain.axis_order != sorted(chain.axis_order):
        raise UnsupportedFormatError(
            f"the shard index codecs {configuration['index_codecs']} are not supported"
        )
    table_size = 16 * math.prod(counts)
    index_size = table_size + 4 * len(chain.codecs)

    @functools.lru_cache(maxsize=4096)
    def read_index(file: StoredFile) -> Any:
        start = 0 if configuration.get("index_location") == "start" else file.size - index_size
        contents = read_version(file, max(start, 0), start + index_size)
        table, checksum = contents[:table_size], int.from_bytes(contents[table_size:], "little")
        if len(contents) != index_size or (chain.codecs and checksum != google_crc32c.value(table)):
            raise InvalidInputError(f"the shard index of {file.path} is corrupt")
        return np.frombuffer(table, f"{chain.byte_order}u8").reshape(*counts, 2)

    def find_chunk(coordinates: Coordinates) -> Chunk | None:
        pairs = list(map(divmod, coordinates, counts))
        file = find_file(tuple(shard for shard, _ in pairs))
        if file is None:
            return None
        offset, size = read_index(file)[tuple(inner for _, inner in pairs)].tolist()
        if offset == size == ABSENT_SHARD_ENTRY:
            return None
        if not 0 < size <= file.size - offset:
            raise InvalidInputError(f"the shard {file.path} is truncated, or its index is corrupt")
        return Chunk(file, offset, size)

    return find_chunk


class ChunkListing:
    """A chunk is absent only if a successful listing lacks it. A read error is never absence.

    Writers omit a chunk that holds only the fill value, so an absent chunk is data unless the store
    itself shows that it cannot be. `ambiguity` then says why.
    """

    def __init__(self, store: SnapshotStore, array: Any) -> None:
        path = f"{store.path}/{array.path}"
        self.files = store.list_array_files(array.path)
        self.manifests = [
            file for name, file in self.files.items() if MANIFEST_PATTERN.fullmatch(name)
        ]
        self.chunk_shape = array.shards or array.chunks
        pairs = zip(array.shape, self.chunk_shape, strict=True)
        grid = [math.ceil(length / step) for length, step in pairs]
        encode_key = array.metadata.encode_chunk_key
        files = list(map(self.files.get, map(encode_key, itertools.product(*map(range, grid)))))
        # By the coordinates of each chunk or shard, its file or `None`.
        self.grid = np.fromiter(files, object, len(files)).reshape(grid)
        positions = itertools.product(*map(range, grid))
        self.absent = [item for item, file in zip(positions, files, strict=True) if file is None]
        self.summary = f"{len(self.absent)} of the {math.prod(grid)} chunks of {path} are absent"
        is_interrupted = any(name.endswith(PARTIAL_SUFFIXES) for name in self.files)
        # NetCDF stores every chunk that was written, whatever its values.
        self.is_unwritten = (
            bool(self.absent)
            and isinstance(store.file_system, ReferenceFileSystem)
            and store.file_system.has_netcdf_target()
        )
        self.has_missing_chunks = bool(self.absent) and (is_interrupted or self.is_unwritten)
        self.lost_chunk = self._find_lost_chunk() if self.absent else None
        reason = (
            self._find_evidence_of_loss(array) if self.absent and not self.is_unwritten else None
        )
        self.ambiguity = reason and f"{self.summary}, and {reason}"

    def _find_lost_chunk(self) -> Coordinates | None:
        manifests = (json.loads(read_version(file)) for file in self.manifests)
        starts = np.array(self.absent, int).reshape(len(self.absent), -1) * self.chunk_shape
        for region in (item for manifest in manifests for item in manifest["written_regions"]):
            low, high = np.reshape(region, (-1, 2)).T
            is_lost = ((starts < high) & (starts + self.chunk_shape > low) & (low < high)).all(1)
            if is_lost.any():
                return self.absent[int(is_lost.argmax())]
        return None

    def _find_evidence_of_loss(self, array: Any) -> str | None:
        if (lost := self.lost_chunk) is not None:
            return (
                f"a manifest lists chunk {array.metadata.encode_chunk_key(lost)} as written, "
                "so it is lost or its write was interrupted; write it again, or delete the array's "
                "hashfold*.json files if another program has since filled the chunk with the fill "
                "value"
            )
        # xarray gives integers no fill value, and zarr-python then omits their chunks of zeros.
        if array.fill_value is None and array.dtype.kind == "f":
            return (
                "fill_value is null, so they may be lost or hold zeros; set fill_value in its "
                ".zarray file"
            )
        if not self.has_missing_chunks and is_fill_value_impossible(array):
            return "its actual_range excludes the fill value 0, so they are lost"
        return None


def is_fill_value_impossible(array: Any) -> bool:
    """Whether an absent chunk would read as a number that the variable says it does not contain."""
    attributes = array.attrs.asdict()
    limits = np.ravel(attributes.get("actual_range", []))
    if array.dtype.kind not in "iuf" or limits.size != 2 or limits.dtype.kind not in "iuf":
        return False
    value = float(array.fill_value or 0)
    # Any fill value but the default of 0 may be meant to mark missing data.
    is_marker = array.metadata.zarr_format == 2 and array.fill_value is not None
    is_marker |= value != 0 or any(attributes.get(name) == 0 for name in MARKER_ATTRIBUTES)
    is_transformed = attributes.keys() & {"add_offset", *RANGE_ATTRIBUTES}
    return not (is_marker or is_transformed or limits.min() <= value <= limits.max())


def index_zarr_array(store: SnapshotStore, array: Any) -> StoredArray:
    """Describes a `zarr.Array` of `store`."""
    path, listing = f"{store.path}/{array.path}", ChunkListing(store, array)
    files, chunk_shape = listing.grid, listing.chunk_shape
    if listing.absent and not listing.ambiguity:
        is_missing = listing.has_missing_chunks
        meaning = "missing after an interrupted write" if is_missing else "the fill value"
        meaning = "missing" if listing.is_unwritten else meaning
        warnings.warn(f"{listing.summary}, and read as {meaning}", stacklevel=2)

    def find_file(coordinates: Coordinates) -> StoredFile | None:
        file: StoredFile | None = files[coordinates]
        if file is None:
            store.check_absence(array.path, array.metadata.encode_chunk_key(coordinates))
        return file

    def find_whole_file(coordinates: Coordinates) -> Chunk | None:
        file = find_file(coordinates)
        if file is not None and isinstance(file.file_system, ReferenceFileSystem):
            return file.file_system.locate_chunk(file)
        return None if file is None else Chunk(file, 0, file.size)

    def find_shard(coordinates: Coordinates) -> StoredFile | None:
        return find_file(tuple(coordinates[axis] for axis in np.argsort(shard_order).tolist()))

    find_chunk: ChunkFinder = find_whole_file
    # The array's axis for each axis of the coordinates that `find_chunk` takes.
    shard_order = list(range(array.ndim))
    if array.metadata.zarr_format == 2:
        metadata = json.loads(store.read_key(f"{array.path}/.zarray") or b"")
        dtype = np.dtype(metadata["dtype"])
        order = list(range(array.ndim))[:: -1 if metadata["order"] == "F" else 1]
        items = [*(metadata.get("filters") or []), metadata["compressor"]]
        items = [{"name": item["id"], "configuration": item} for item in items if item is not None]
        codecs = CodecChain(items, dtype, chunk_shape).codecs
    else:
        metadata = json.loads(store.read_key(f"{array.path}/zarr.json") or b"")
        items = metadata["codecs"]
        *outer_items, last_item = items
        is_sharded = last_item["name"] == "sharding_indexed"
        if is_sharded and all(item["name"] == "transpose" for item in outer_items):
            configuration = last_item["configuration"]
            shard_order = CodecChain(outer_items, array.dtype, chunk_shape).axis_order
            shard_shape = [chunk_shape[axis] for axis in shard_order]
            find_chunk = create_shard_reader(find_shard, shard_shape, configuration)
            items, chunk_shape = configuration["codecs"], configuration["chunk_shape"]
        chain = CodecChain(items, array.dtype, chunk_shape)
        dtype, order, codecs = (
            array.dtype.newbyteorder(chain.byte_order),
            chain.axis_order,
            chain.codecs,
        )

    inverse_order = np.argsort(order).tolist()
    raw_size = math.prod(chunk_shape) * dtype.itemsize

    def find_stored_chunk(coordinates: Coordinates) -> Chunk | None:
        chunk = find_chunk(tuple(map(coordinates.__getitem__, inverse_order)))
        # A decoder checks the size of its output, but raw bytes are read without one.
        if chunk is not None and not codecs and chunk.size != raw_size:
            raise InvalidInputError(
                f"a chunk of {path} has {chunk.size} bytes, expected {raw_size}"
            )
        return chunk

    fill_value = array.fill_value
    if fill_value is None and listing.is_unwritten:
        fill_value = DEFAULT_FILL_VALUES.get(dtype.name)
    axis_order = tuple(shard_order[axis] for axis in order)
    return StoredArray(
        tuple(array.shape[axis] for axis in axis_order),
        tuple(chunk_shape[axis] for axis in order),
        Encoding(dtype, tuple(codecs), float(fill_value or 0)),
        find_stored_chunk,
        array.basename,
        functools.partial(array.__getitem__, ...),
        axis_order=axis_order,
        has_missing_chunks=listing.has_missing_chunks,
        ambiguity=listing.ambiguity,
    )


class ZarrContainer:
    def __init__(
        self, store: SnapshotStore, group: Any, dataset: xr.Dataset, is_netcdf: bool
    ) -> None:
        """With `is_netcdf`, `store` consists of references to NetCDF files."""
        self._store, self._group, self.path, self.dataset = store, group, store.path, dataset
        self.has_default_fill_values = is_netcdf
        # The variables whose references may lack a marker of missing values.
        self.ambiguous_names: set[Hashable] = set()

    def index_variable(self, name: str) -> StoredArray:
        array = index_zarr_array(self._store, self._group[name])
        if name in self.ambiguous_names:
            return replace(array, ambiguity=OMITTED_MARKER_MESSAGE)
        return array

    def check_lost_chunks(self, name: str) -> None:
        listing = ChunkListing(self._store, self._group[name])
        if listing.lost_chunk is not None:
            raise UnsupportedFormatError(str(listing.ambiguity))
        if listing.ambiguity:
            warnings.warn(listing.ambiguity, stacklevel=2)

    def has_implicit_fill_value(self, name: str) -> bool:
        """xarray takes format 2's `fill_value` for `_FillValue`, and its default is 0."""
        array = self._group[name]
        return bool(array.metadata.zarr_format == 2 and array.fill_value == 0)

    def find_unwritten_elements(self, name: str) -> NDArray[np.bool_] | None:
        if name in self.ambiguous_names:
            raise UnsupportedFormatError(OMITTED_MARKER_MESSAGE)
        listing = ChunkListing(self._store, self._group[name])
        raw = self.dataset.variables[name]
        is_dimension = raw.dims == (name,)
        if listing.absent and is_dimension:
            values = raw.to_numpy()
            is_ordered = (values[1:] > values[:-1]).all() or (values[1:] < values[:-1]).all()
            is_nan = values.dtype.kind == "f" and np.isnan(values).any()
            if is_nan or not (is_ordered or values.dtype.kind not in "iuf"):
                raise UnsupportedFormatError(
                    f"{listing.summary}, so the coordinate is not monotonic"
                )
            if len(np.unique(values)) < raw.size:
                raise UnsupportedFormatError(f"{listing.summary}, so the coordinate repeats values")
        # A coordinate in order confirms that its absent chunk held the fill value.
        if listing.ambiguity and (not is_dimension or listing.manifests):
            raise UnsupportedFormatError(listing.ambiguity)
        if not listing.has_missing_chunks:
            return None
        is_unwritten = np.zeros(raw.shape, bool)
        for coordinates in listing.absent:
            pairs = zip(coordinates, listing.chunk_shape, strict=True)
            is_unwritten[tuple(slice(i * step, (i + 1) * step) for i, step in pairs)] = True
        return is_unwritten


@contextlib.contextmanager
def open_zarr(
    file_system: AbstractFileSystem, path: str, options: Mapping[str, Any]
) -> Iterator[ZarrContainer]:
    """`options` are those of xarray's Zarr backend."""
    options = dict(options)
    if has_repository(file_system, path):
        session = open_repository(path, file_system.storage_options).readonly_session("main")
        file_system, path = IcechunkFileSystem.from_store(session.store), ROOT_PATH
    if group_path := (options.pop("group", None) or "").strip("/"):
        path = f"{path}/{group_path}"
    store: Any = SnapshotStore(file_system, path)
    # Consolidated metadata is stale after an append that did not update it.
    try:
        group = zarr.open_group(store, mode="r", use_consolidated=False)
    except zarr.errors.GroupNotFoundError:
        raise FileNotFoundError(
            f"the directory {path} is no Zarr group. For files in it, pass a pattern such as "
            f"{path}/*.nc. Hive-partitioned Parquet is not supported as one dataset: pass "
            f"{path}/**/*.parquet with concat_dim='index'"
        ) from None
    options |= {"consolidated": False, "decode_cf": False, "create_default_indexes": False}
    with xr.open_dataset(store, engine="zarr", **options) as dataset:
        is_netcdf = isinstance(file_system, ReferenceFileSystem) and file_system.has_netcdf_target()
        container = ZarrContainer(store, group, dataset, is_netcdf)
        if isinstance(file_system, ReferenceFileSystem) and is_netcdf:
            for name, item in dataset.variables.items():
                file_system.restore_ranges(f"{path}/{name}", item)
                if item.dims != (name,) and not file_system.restore_markers(f"{path}/{name}", item):
                    container.ambiguous_names.add(name)
        yield container
    store.check_metadata()
