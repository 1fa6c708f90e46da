"""Computes the chunks of a write to a remote store, and leaves their publication to the store.

The nodes write whole chunks to a bucket themselves. The client *streams* the other chunks of lazy
variables: each stays in the staging directory only until it is complete.
"""

import itertools
import json
import math
import tempfile
import warnings
from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any, NamedTuple

import numcodecs
import numpy as np
from zarr.abc.store import Store
from zarr.codecs import GzipCodec

from hashfold import _native
from hashfold.arrays.compat.zarr_event_loop import sync
from hashfold.arrays.expressions import blocks, views
from hashfold.arrays.expressions.nodes import Constant, Tiled
from hashfold.arrays.input.file_systems import create_bucket_file_system
from hashfold.arrays.output.staged_store import StagedStore, apply_to_keys
from hashfold.arrays.output.zarr_output import (
    Write,
    ZarrWriter,
    create_tiles,
    cut_axes,
    locate_tile,
    plan_client_tiles,
    set_computation,
)
from hashfold.arrays.planning.planner import Plan, Tile
from hashfold.client import get_default_client
from hashfold.errors import ForbiddenError, InvalidInputError

# Higher levels take several times as long, and gain little on floating-point data.
GZIP_LEVEL = 1
LITTLE_ENDIAN_CODECS = ({"name": "bytes"}, {"name": "bytes", "configuration": {"endian": "little"}})
# Complete chunks are sent, in parallel, after this many bytes of tiles.
STREAMED_BATCH_BYTES = 32 << 20


class NodeChunk(NamedTuple):
    """A byte range of a stored blob."""

    hash: str
    offset: int
    length: int
    gzip_level: int | None


def find_gzip_levels(target: Any) -> list[int] | None:
    """Returns `None` unless a chunk is its values in a tile's layout, under at most one gzip."""
    metadata = target.metadata.to_dict()
    if target.metadata.zarr_format == 2:
        is_plain = metadata["order"] == "C" and not metadata["filters"]
        is_plain &= not target.dtype.str.startswith(">")
        codecs = [(item["id"], item) for item in filter(None, [metadata["compressor"]])]
    else:
        is_plain = metadata["codecs"][0] in LITTLE_ENDIAN_CODECS
        codecs = [(item["name"], item.get("configuration")) for item in metadata["codecs"][1:]]
    levels = [options["level"] for name, options in codecs if name == "gzip"]
    is_supported = is_plain and len(levels) == len(codecs) <= 1
    return levels if is_supported and all(0 <= level <= 9 for level in levels) else None


def plan_whole_chunks(write: Write) -> Tiled | None:
    """One padded tile for each chunk, or `None` if the nodes cannot write the chunks."""
    expression, target, start = write
    axes = list(zip(start, expression.shape, target.chunks, target.shape, strict=True))
    is_aligned = all(
        index % step == 0 and (length % step == 0 or index + length == end)
        for index, length, step, end in axes
    )
    is_small = np.prod(target.chunks, dtype=float) <= blocks.MAX_BLOCK_RESULTS * 4
    is_same_type = expression.dtype == target.dtype
    if not (is_aligned and is_small and is_same_type) or find_gzip_levels(target) is None:
        return None
    fill_value = np.array(target.fill_value or 0, expression.dtype)
    if Constant(fill_value).has_inexact_integers:
        return None
    for axis, (_, length, step, _) in enumerate(axes):
        shape = (*expression.shape[:axis], -length % step, *expression.shape[axis + 1 :])
        padding = Constant(np.broadcast_to(fill_value, shape))
        expression = views.concatenate_expressions([expression, padding], axis)
    return create_tiles(expression, cut_axes(Write(expression, target, start), target.chunks))


def connect_nodes(
    bucket: str, storage_options: Mapping[str, Any]
) -> _native.BucketConnection | None:
    """Returns `None` if the nodes cannot write to `bucket` with these options of s3fs."""
    if (file_system := create_bucket_file_system(storage_options)) is None:
        return None
    connection = file_system.connect_bucket(bucket)
    try:
        connection.describe_object(_native.CLAIM_DIRECTORY)
    except ForbiddenError as error:
        warnings.warn(f"chunks pass through this client, because {error}", stacklevel=2)
        return None
    except InvalidInputError:
        # The credentials need not allow reading that key.
        pass
    return connection


def format_chunk_key(array: Any, coordinates: Sequence[int]) -> str:
    return f"{array.path}/{array.metadata.encode_chunk_key(tuple(coordinates))}"


def list_chunk_keys(array: Any, region: Sequence[slice]) -> Iterator[str]:
    axes = zip(region, array.shards or array.chunks, strict=True)
    ranges = [range(key.start // step, math.ceil(key.stop / step)) for key, step in axes]
    return (format_chunk_key(array, coordinates) for coordinates in itertools.product(*ranges))


class LazyChunks:
    """The chunks of `writes`. Creating it runs the job that encodes them."""

    def __init__(self, writes: Sequence[Write], uses_nodes: bool) -> None:
        self.node_chunks: dict[str, NodeChunk] = {}
        # For each streamed chunk, the tiles that it consists of.
        self.streamed_chunks: dict[str, list[Tile]] = {}
        self._writes = writes
        if not writes:
            return
        chunk_roots = [plan_whole_chunks(write) if uses_nodes else None for write in writes]
        pairs = zip(chunk_roots, writes, strict=True)
        self._roots = [root or plan_client_tiles(write) for root, write in pairs]
        self._client = get_default_client()
        self._plan = Plan(self._roots, self._client)
        levels = [next(iter(find_gzip_levels(write.target) or []), None) for write in writes]
        for tile in self._plan.compute_tiles(self._client)[0]:
            index, coordinates, hash, offset, size = tile
            _, target, start = writes[index]
            if chunk_roots[index] is None:
                for key in list_chunk_keys(target, locate_tile(self._roots[index], tile, start)):
                    self.streamed_chunks.setdefault(key, []).append(tile)
            else:
                axes = zip(coordinates, start, target.chunks, strict=True)
                key = format_chunk_key(target, [i + at // step for i, at, step in axes])
                self.node_chunks[key] = NodeChunk(hash, offset, size, levels[index])

    def identify_chunks(self) -> dict[str, str]:
        """For each key, a text that determines the chunk together with its array's metadata."""
        streamed = {
            key: [[*map(int, tile.coordinates), *tile[2:]] for tile in sorted(tiles)]
            for key, tiles in self.streamed_chunks.items()
        }
        return {key: json.dumps(item) for key, item in (self.node_chunks | streamed).items()}

    def stream_chunks(self, keys: Collection[str], send_chunk: Callable[[str], None]) -> None:
        """Stages the streamed chunks among `keys`, and calls `send_chunk` once each is complete.

        It also does so for other chunks that share a tile with them, which may be incomplete.
        """
        tiles = sorted({tile for key in keys for tile in self.streamed_chunks.get(key, ())})
        if not tiles:
            return
        selected_tiles = set(tiles)
        pending_counts = {
            key: len(selected_tiles.intersection(items))
            for key, items in self.streamed_chunks.items()
        }
        complete_keys: list[str] = []
        byte_count = 0
        for tile, values in self._plan.download_tiles(tiles, self._client):
            _, target, start = self._writes[tile.root_index]
            region = locate_tile(self._roots[tile.root_index], tile, start)
            target[region] = values
            for key in list_chunk_keys(target, region):
                pending_counts[key] -= 1
                if pending_counts[key] == 0:
                    complete_keys.append(key)
            byte_count += values.nbytes
            if byte_count >= STREAMED_BATCH_BYTES:
                apply_to_keys(send_chunk, complete_keys)
                complete_keys, byte_count = [], 0
        apply_to_keys(send_chunk, complete_keys)


class RemoteStore(StagedStore):
    """No reader sees a part of its changes, so a failure leaves nothing to undo."""

    # Whether it takes keys that Zarr does not define.
    takes_manifests = False

    def __init__(self, target: Store) -> None:
        super().__init__(target, Path(tempfile.mkdtemp(prefix="hashfold-")))

    def connect_nodes(self) -> _native.BucketConnection | None:
        """Called for each use, since temporary credentials are renewed."""
        raise NotImplementedError

    def publish_changes(self, chunks: LazyChunks) -> None:
        raise NotImplementedError

    def _create_objects(self, chunks: Mapping[str, NodeChunk]) -> list[int]:
        """`chunks` are by their keys in the bucket. Returns the objects' sizes."""
        if not chunks:
            return []
        if (connection := self.connect_nodes()) is None:
            raise ForbiddenError(f"the nodes may no longer write to {self}")
        return connection.create_objects([(key, *chunk) for key, chunk in chunks.items()])

    def _release_chunk(self, key: str) -> None:
        sync(self._staged.delete(key))

    def _undo_changes(self) -> None:
        pass


class RemoteWriter(ZarrWriter):
    store: RemoteStore

    def __init__(self, store: RemoteStore, records_regions: bool, has_lazy_arrays: bool) -> None:
        super().__init__(store, records_regions)
        self.records_regions = records_regions and store.takes_manifests
        self._uses_nodes = has_lazy_arrays and store.connect_nodes() is not None

    def choose_encoding(self, zarr_format: int) -> dict[str, Any]:
        gzip = GzipCodec if zarr_format == 3 else numcodecs.GZip
        return {"compressors": (gzip(level=GZIP_LEVEL),)} if self._uses_nodes else {}

    def finish_writes(self) -> None:
        for change in self.attribute_changes:
            set_computation(self.store, *change)
        self.store.publish_changes(LazyChunks(self._writes, self._uses_nodes))
