"""Writes results to Zarr stores without holding them in the client's memory.

xarray writes the metadata and the coordinates, and hands each lazy variable's encoded expression
to a `ZarrWriter`. The nodes write whole chunks to a bucket themselves. Other chunks pass through
the client, a batch of tiles at a time. No reader sees any of it before the `StagedStore` commits.
"""

import itertools
import json
import warnings
from collections.abc import Collection, Iterator, Mapping
from contextvars import ContextVar
from pathlib import Path
from typing import Any, NamedTuple

import numcodecs
import numpy as np
import zarr
from xarray.backends.zarr import _get_mappers
from xarray.core.utils import is_remote_uri
from zarr.abc.store import Store
from zarr.codecs import GzipCodec
from zarr.core.buffer import Buffer, default_buffer_prototype
from zarr.core.sync import collect_aiterator, sync
from zarr.storage import FsspecStore, LocalStore, StorePath
from zarr.storage._common import make_store_path

from hashfold import _native
from hashfold.arrays import blocks, views
from hashfold.arrays.array import LazyArray
from hashfold.arrays.expressions import Constant, Expression, Reduction, Tiled
from hashfold.arrays.file_systems import create_bucket_file_system, has_outdated_endpoint
from hashfold.arrays.output.staged_directory import StagedDirectory
from hashfold.arrays.output.staged_object_store import StagedObjectStore
from hashfold.arrays.output.staged_store import (
    StagedStore,
    is_manifest,
    read_bytes,
    read_value,
)
from hashfold.arrays.output.staging import defer_termination
from hashfold.arrays.planner import Plan, Tile, get_tile_slices
from hashfold.arrays.rechunking import set_boundaries
from hashfold.arrays.results import COMPUTATION_ATTRIBUTE
from hashfold.arrays.zarr_store import MANIFEST_NAME
from hashfold.client import Client, get_default_client
from hashfold.errors import ForbiddenError, InvalidInputError

# Smaller results are computed into memory, and written by xarray alone.
MIN_STREAMED_BYTES = 64 << 20
# Higher levels take several times as long, and gain little on floating-point data.
GZIP_LEVEL = 1
LITTLE_ENDIAN_CODECS = ({"name": "bytes"}, {"name": "bytes", "configuration": {"endian": "little"}})


class Write(NamedTuple):
    expression: Expression
    target: Any
    # The index in `target` of the expression's first element.
    start: list[int]


class Backup(NamedTuple):
    """The earlier value of a metadata object, and the JSON document that replaces it."""

    key: str
    value: Buffer
    replacement: Any


def write_json(path: StorePath, value: Any) -> None:
    sync(path.set(default_buffer_prototype().buffer.from_bytes(json.dumps(value).encode())))


def read_json(path: StorePath) -> Any:
    stored = sync(path.get())
    return None if stored is None else json.loads(stored.to_bytes())


def record_region(target: Any, start: list[int], shape: tuple[int, ...], is_shared: bool) -> None:
    """Notes that each chunk of a region is about to be written, so that none may be absent.

    With `is_shared`, other writers may be writing other regions of `target`.
    """
    path = target.store_path / MANIFEST_NAME
    regions = (read_json(path) or {}).get("written_regions", [])
    region = [[index, index + length] for index, length in zip(start, shape, strict=True)]
    for other in regions:
        if all(
            low <= own[0] and own[1] <= high for (low, high), own in zip(other, region, strict=True)
        ):
            return
    if is_shared:
        digest = _native.hash_blob(json.dumps(region).encode())[:16]
        path, regions = target.store_path / f"hashfold.{digest}.json", []
    write_json(path, {"written_regions": [*regions, region]})


def has_manifest(target: Any) -> bool:
    return bool(sync((target.store_path / MANIFEST_NAME).exists()))


def remove_manifests(target: Any) -> None:
    """For a write of the whole array that may omit chunks, which would then count as lost."""
    for name in filter(is_manifest, collect_aiterator(target.store.list_dir(target.path))):
        sync((target.store_path / name).delete())


def set_computation(
    store: Store, path: str, zarr_format: int, hash: str, backups: list[Backup] | None = None
) -> None:
    set_attribute(store, path, zarr_format, COMPUTATION_ATTRIBUTE, hash, backups)


def set_attribute(
    store: Store,
    path: str,
    zarr_format: int,
    attribute: str,
    value: str,
    backups: list[Backup] | None = None,
) -> None:
    """Sets `attribute` of the array `path`, also in the consolidated metadata.

    Zarr would save all the metadata that it has read earlier, and so undo an append.
    """
    if zarr_format == 2:
        edits = {f"{path}/.zattrs": [], ".zmetadata": ["metadata", f"{path}/.zattrs"]}
    else:
        consolidated_keys = ["consolidated_metadata", "metadata", path, "attributes"]
        edits = {f"{path}/zarr.json": ["attributes"], "zarr.json": consolidated_keys}
    for name, keys in edits.items():
        stored = read_value(store, name)
        attributes = document = None if stored is None else json.loads(stored.to_bytes())
        for key in keys:
            attributes = (attributes or {}).get(key)
        if attributes is not None and attributes.get(attribute, "") != value:
            attributes[attribute] = value
            if backups is not None and stored is not None:
                backups.append(Backup(name, stored, document))
            write_json(StorePath(store, name), document)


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


def cut_axes(write: Write, lengths: Any) -> blocks.Boundaries:
    """Cuts the expression wherever its index in the target is a multiple of `lengths`."""
    axes = zip(write.start, write.expression.shape, lengths, strict=True)
    return tuple(
        np.unique([0, *range(-start % step, length, step), length]) for start, length, step in axes
    )


def create_tiles(expression: Expression, boundaries: blocks.Boundaries) -> Tiled:
    if isinstance(expression, Tiled) and all(
        map(np.array_equal, expression.boundaries, boundaries)
    ):
        return expression
    return Reduction(
        set_boundaries(expression, boundaries), (), "copy", expression.dtype, boundaries
    )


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


def plan_client_tiles(write: Write) -> Tiled:
    """Tiles of whole chunks where possible, so that no chunk is read back and written again."""
    expression, target, _ = write
    chunk_shape = target.shards or target.chunks
    is_large = np.prod(chunk_shape, dtype=float) > blocks.MAX_BLOCK_RESULTS * 4
    own = Reduction(expression, (), "copy", expression.dtype)
    own_tiles = expression if isinstance(expression, Tiled) else own
    pairs = zip(own_tiles.boundaries, cut_axes(write, chunk_shape), strict=True)
    if is_large or all(np.isin(*pair).all() for pair in pairs):
        return own_tiles
    groups = blocks.group_chunks(target.shape, chunk_shape)
    return create_tiles(expression, cut_axes(write, blocks.get_block_shape(groups)))


def has_equal_values(staged: Any, store: Store) -> bool:
    """Compares `staged` with its earlier version in `store`. Equal chunks may differ in bytes."""
    earlier = zarr.Array(zarr.AsyncArray(staged.metadata, StorePath(store, staged.path)))
    boundaries = blocks.group_chunks(staged.shape, staged.shards or staged.chunks)
    for ranges in itertools.product(*map(itertools.pairwise, boundaries)):
        key = tuple(slice(int(start), int(stop)) for start, stop in ranges)
        try:
            values, new_values = np.asarray(earlier[key]), staged[key]
        except Exception:
            # Each codec raises its own error type for a placeholder.
            return False
        if not np.array_equal(values, new_values, equal_nan=values.dtype.kind in "fcmM"):
            return False
    return True


def stage_store(store: Any, storage_options: Mapping[str, Any] | None) -> tuple[StagedStore, str]:
    """The arguments are those of `to_zarr`. Also returns the path in the store that they name."""
    store = _get_mappers(storage_options=storage_options, store=store)[1]
    if isinstance(store, str) and not is_remote_uri(store) and storage_options is None:
        return StagedDirectory(Path(store)), ""
    options = None if storage_options is None else dict(storage_options)
    location = sync(make_store_path(store, storage_options=options))
    is_bucket_url = isinstance(store, str) and store.startswith("s3://")
    if (
        is_bucket_url
        and isinstance(location.store, FsspecStore)
        and has_outdated_endpoint(location.store.fs)
    ):
        # The nodes would write the chunks to one server, and s3fs the metadata to another.
        location.store.fs.clear_instance_cache()
        location = sync(make_store_path(store, storage_options=options))
    location.store._check_writable()
    if type(location.store) is LocalStore:
        return StagedDirectory(location.store.root), location.path
    if isinstance(location.store, FsspecStore) and location.store.fs.protocol == ("file", "local"):
        return StagedDirectory(Path(location.store.path)), location.path
    sync(location.store._ensure_open())
    return StagedObjectStore(location.store), location.path


class ZarrWriter:
    """Takes the writes of one `to_zarr` call to `store`. `url` is that of a bucket."""

    def __init__(
        self,
        store: StagedStore,
        url: str | None,
        storage_options: Mapping[str, Any],
        records_regions: bool,
    ) -> None:
        self.store = store
        # Other stores may refuse a key that Zarr does not define.
        has_files = isinstance(store, StagedDirectory) or isinstance(store.target, FsspecStore)
        self._records_regions = records_regions and has_files
        self._writes: list[Write] = []
        self._static_arrays: list[Any] = []
        self.writes_region = False
        # The last arguments of the `set_computation` calls that bypass the staging.
        self.attribute_changes: list[tuple[str, int, str]] = []
        self._backups: list[Backup] = []
        self._bucket, _, self._prefix = (url or "").removeprefix("s3://").partition("/")
        self._file_system = create_bucket_file_system(storage_options) if url else None
        try:
            if self._file_system is not None:
                self._connect_bucket().describe_object(MANIFEST_NAME)
        except ForbiddenError as error:
            warnings.warn(f"chunks pass through this client, because {error}", stacklevel=2)
            self._file_system = None
        except InvalidInputError:
            # The credentials need not allow reading that key.
            pass

    def _connect_bucket(self) -> Any:
        assert self._file_system is not None
        return self._file_system.connect_bucket(self._bucket)

    def choose_encoding(self, zarr_format: int) -> dict[str, Any]:
        """The defaults of a new lazy array."""
        if self._file_system is None:
            return {}
        gzip = GzipCodec if zarr_format == 3 else numcodecs.GZip
        return {"compressors": (gzip(level=GZIP_LEVEL),)}

    def add_write(self, source: Any, target: Any, region: Any) -> bool:
        """Returns whether `finish_writes` will write `source`."""
        keys = zip(region or (), target.shape, strict=True)
        start = [key.indices(length)[0] for key, length in keys]
        self.store.prepare_array(target.path)
        if target.path in self.store.static_paths and source.size > 0:
            self._static_arrays.append(target)
        axes = zip(start, source.shape, target.shape, target.shards or target.chunks, strict=True)
        # Zarr pads a last chunk without reading it, which would erase a concurrent append.
        if target.path in self.store.overwritten_paths and any(
            index + length > end - end % step for index, length, end, step in axes
        ):
            self.store.fixed_arrays[target.path] = target
        if self._records_regions:
            record_region(target, start, source.shape, self.writes_region)
        elif source.shape == target.shape:
            remove_manifests(target)
        if isinstance(source, LazyArray) and source.size > 0:
            self._writes.append(Write(source.expression, target, start))
        return isinstance(source, LazyArray)

    def _list_chunk_writes(self, tiles: list[Tile], is_direct: list[bool]) -> Iterator[Any]:
        levels = [find_gzip_levels(write.target) or [] for write in self._writes]
        for index, coordinates, hash, offset, size in tiles:
            if is_direct[index]:
                _, target, start = self._writes[index]
                axes = zip(coordinates, start, target.chunks, strict=True)
                name = target.metadata.encode_chunk_key(tuple(i + at // n for i, at, n in axes))
                yield f"{target.path}/{name}", hash, offset, size, next(iter(levels[index]), None)

    def finish_writes(self) -> None:
        """Runs the job that encodes the chunks, writes them, and commits the store's changes."""
        chunk_writes = self._write_tiles(get_default_client()) if self._writes else {}

        def write_keys(keys: Collection[str]) -> None:
            prefix = f"{self._prefix.strip('/')}/".lstrip("/")
            if keys:
                objects = [(prefix + key, *chunk_writes[key]) for key in sorted(keys)]
                connection = self._connect_bucket()
                try:
                    connection.write_objects(objects)
                except BaseException:
                    # An empty write waits for the abandoned leases, which must end before the undo.
                    with defer_termination():
                        connection.write_objects([])
                    raise

        if isinstance(self.store, StagedDirectory) or self.store.has_shared_changes():
            self.store.lock_target()
        self.store.merge_metadata()
        self.store.check_fixed_arrays()
        self.store.check_updated_chunks()
        self.store.changed_static_paths.update(
            item.path
            for item in self._static_arrays
            if not has_equal_values(item, self.store.target)
        )
        for path, zarr_format, _ in self.attribute_changes:
            set_computation(self.store.target, path, zarr_format, "", self._backups)
        self.store.commit_changes(chunk_writes, write_keys)
        self._backups.clear()
        for change in self.attribute_changes:
            set_computation(self.store.target, *change)

    def restore_attributes(self) -> None:
        """After the store's changes were undone. Another writer's newer metadata stays."""
        for key, value, replacement in reversed(self._backups):
            if read_bytes(self.store.target, key) == json.dumps(replacement).encode():
                sync(self.store.target.set(key, value))

    def _write_tiles(self, client: Client) -> dict[str, Any]:
        """Returns the chunks that are left for the nodes to write, by key."""
        # A static array is staged, so that `has_equal_values` can read it.
        chunk_roots = [
            plan_whole_chunks(write)
            if self._file_system and write.target.path not in self.store.static_paths
            else None
            for write in self._writes
        ]
        is_direct = [root is not None for root in chunk_roots]
        pairs = zip(chunk_roots, self._writes, strict=True)
        roots = [root or plan_client_tiles(write) for root, write in pairs]
        plan = Plan(roots, client)
        tiles, _ = plan.compute_tiles(client)
        self.store.publish_manifests()
        client_tiles = [tile for tile in tiles if not is_direct[tile.root_index]]
        for tile, values in plan.download_tiles(client_tiles, client):
            _, target, start = self._writes[tile.root_index]
            keys = zip(
                get_tile_slices(roots[tile.root_index], tile.coordinates), start, strict=True
            )
            target[tuple(slice(key.start + at, key.stop + at) for key, at in keys)] = values
        return {key: item for key, *item in self._list_chunk_writes(tiles, is_direct)}


# The writer of the `to_zarr` call that is running, if that call writes results.
current_writer: ContextVar[ZarrWriter | None] = ContextVar("current_writer", default=None)
