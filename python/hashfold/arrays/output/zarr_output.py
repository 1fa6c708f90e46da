"""Writes results to Zarr stores without holding them in the client's memory.

xarray writes the metadata and the coordinates, and hands each lazy variable's encoded expression
to a `ZarrWriter`, which downloads a batch of tiles at a time. No reader sees any of it before the
`StagedStore` commits.
"""

import json
from collections import deque
from collections.abc import Mapping
from concurrent.futures import Future, ThreadPoolExecutor
from contextvars import ContextVar, copy_context
from dataclasses import replace
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
from xarray.backends.zarr import _get_mappers
from xarray.core.utils import is_remote_uri
from zarr.abc.store import Store
from zarr.buffer import default_buffer_prototype
from zarr.storage import FsspecStore, LocalStore, StorePath
from zarr.storage._common import make_store_path

from hashfold import _native
from hashfold.arrays.array import LazyArray
from hashfold.arrays.compat.zarr_event_loop import collect_aiterator, sync
from hashfold.arrays.expressions import blocks
from hashfold.arrays.expressions.nodes import Expression, Reduction, Tiled
from hashfold.arrays.expressions.rechunking import set_boundaries
from hashfold.arrays.input.zarr_store import MANIFEST_NAME
from hashfold.arrays.output.enclosing_store import split_store_path
from hashfold.arrays.output.groups import open_zarr_group
from hashfold.arrays.output.postcondition import check_staged_store
from hashfold.arrays.output.relabeling import LabelCheck
from hashfold.arrays.output.staged_directory import StagedDirectory
from hashfold.arrays.output.staged_memory_store import StagedMemoryStore
from hashfold.arrays.output.staged_store import (
    StagedStore,
    is_manifest,
    read_value,
)
from hashfold.arrays.planning.planner import Plan, Tile, get_tile_slices
from hashfold.arrays.planning.results import COMPUTATION_ATTRIBUTE
from hashfold.client import Client, get_default_client
from hashfold.errors import ConcurrentWriteError, InvalidInputError

# Smaller results are computed into memory, and written by xarray alone.
MIN_STREAMED_BYTES = 64 << 20
# Tiles are compressed while later ones are downloaded.
WRITER_THREAD_COUNT = 4
MAX_PENDING_BYTES = 128 << 20


class Write(NamedTuple):
    expression: Expression
    target: Any
    # The index in `target` of the expression's first element.
    start: list[int]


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


def remove_manifests(target: Any) -> None:
    """For a write that may omit chunks, which would then count as lost."""
    for name in filter(is_manifest, collect_aiterator(target.store.list_dir(target.path))):
        sync((target.store_path / name).delete())


def set_computation(store: Store, path: str, zarr_format: int, hash: str) -> None:
    set_attribute(store, path, zarr_format, COMPUTATION_ATTRIBUTE, hash)


def set_attribute(store: Store, path: str, zarr_format: int, attribute: str, value: str) -> None:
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
            write_json(StorePath(store, name), document)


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


def has_whole_chunks(write: Write, tiles: Tiled) -> bool:
    cuts = cut_axes(write, write.target.shards or write.target.chunks)
    return all(np.isin(*pair).all() for pair in zip(tiles.boundaries, cuts, strict=True))


def plan_client_tiles(write: Write) -> Tiled:
    """Tiles of whole chunks where possible, so that no chunk is read back and written again."""
    expression, target, _ = write
    chunk_shape = target.shards or target.chunks
    is_large = np.prod(chunk_shape, dtype=float) > blocks.MAX_BLOCK_RESULTS * 4
    own = Reduction(expression, (), "copy", expression.dtype)
    own_tiles = expression if isinstance(expression, Tiled) else own
    if is_large or has_whole_chunks(write, own_tiles):
        return own_tiles
    groups = blocks.group_chunks(target.shape, chunk_shape)
    return create_tiles(expression, cut_axes(write, blocks.get_block_shape(groups)))


def locate_tile(root: Tiled, tile: Tile, start: list[int]) -> tuple[slice, ...]:
    """The region of `tile` in an array in which `root` begins at `start`."""
    keys = zip(get_tile_slices(root, tile.coordinates), start, strict=True)
    return tuple(slice(key.start + at, key.stop + at) for key, at in keys)


def open_target(store: Any, storage_options: Mapping[str, Any] | None) -> tuple[Path | Store, str]:
    """The arguments are those of `to_zarr`. Also returns the path in the store that they name."""
    store = _get_mappers(storage_options=storage_options, store=store)[1]
    if isinstance(store, str) and not is_remote_uri(store) and storage_options is None:
        return Path(store), ""
    options = None if storage_options is None else dict(storage_options)
    location = sync(make_store_path(store, storage_options=options))
    location.store._check_writable()
    if type(location.store) is LocalStore:
        return location.store.root, location.path
    if isinstance(location.store, FsspecStore) and location.store.fs.protocol == ("file", "local"):
        return Path(location.store.path), location.path
    sync(location.store._ensure_open())
    return location.store, location.path


def stage_store(options: Mapping[str, Any]) -> tuple[StagedStore, str]:
    """`options` are those of `to_zarr`. Also returns the path in the store that they name."""
    target, path = open_target(options.get("store"), options.get("storage_options"))
    if not isinstance(target, Path):
        return StagedMemoryStore(target), path
    root, group_path = split_store_path(target, options.get("zarr_format"))
    return StagedDirectory(root), f"{group_path}/{path}".strip("/")


class ZarrWriter:
    """Takes the writes of one `to_zarr` call to `store`."""

    def __init__(self, store: StagedStore, records_regions: bool) -> None:
        self.store = store
        # Other stores may refuse a key that Zarr does not define.
        has_files = isinstance(store, StagedDirectory) or isinstance(store.target, FsspecStore)
        self.records_regions = records_regions and has_files
        self._writes: list[Write] = []
        self.writes_region = False
        # The last arguments of the `set_computation` calls that wait for the lock.
        self.attribute_changes: list[tuple[str, int, str]] = []
        # A template omits the values of arrays of this type.
        self.deferred_type: type | None = None
        # The source, the target and the region of each of those.
        self.deferred_writes: list[tuple[Any, Any, Any]] = []
        # The group whose metadata the call consolidates.
        self.consolidated_path: str | None = None
        # Those that have passed, for the groups as this write read them.
        self.label_checks: list[LabelCheck] = []

    def choose_encoding(self, zarr_format: int) -> dict[str, Any]:
        """The defaults of a new lazy array."""
        return {}

    def add_write(self, source: Any, target: Any, region: Any) -> bool:
        """Returns `False` if xarray must write `source`."""
        if self.deferred_type is not None and isinstance(source, self.deferred_type):
            self.deferred_writes.append((source, target, region))
            return True
        keys = zip(region or (), target.shape, strict=True)
        start = [key.indices(length)[0] for key, length in keys]
        axes = zip(start, source.shape, target.shape, target.shards or target.chunks, strict=True)
        # Zarr pads a last chunk without reading it, which would erase a concurrent append.
        if target.path in self.store.overwritten_paths and any(
            index + length > end - end % step for index, length, end, step in axes
        ):
            self.store.fixed_arrays[target.path] = target
        self.store.encodings.setdefault(target.path, None)
        if self.records_regions:
            record_region(target, start, source.shape, self.writes_region)
        elif source.shape == target.shape:
            remove_manifests(target)
        if isinstance(source, LazyArray) and source.size > 0:
            self._writes.append(Write(source.expression, target, start))
        return isinstance(source, LazyArray)

    def finish_writes(self) -> None:
        """Runs the job that encodes the chunks, writes them, and commits the store's changes."""
        if self._writes:
            self._write_tiles(get_default_client())
        if isinstance(self.store, StagedDirectory):
            self.store.load_worker_changes()
        is_newly_locked = self.store.lock_target()
        self.store.record_identities()
        if is_newly_locked:
            self.store.check_created_nodes()
            self._repeat_label_checks()
        self.store.merge_metadata()
        self.store.check_fixed_arrays()
        self.store.check_updated_chunks()
        for path, zarr_format, hash in self.attribute_changes:
            set_computation(self.store, path, zarr_format, hash)
        check_staged_store(self.store)
        self.store.consolidate_metadata(self.consolidated_path)
        self.store.commit_changes()

    def _repeat_label_checks(self) -> None:
        """On the groups as they are under the lock."""
        for check in self.label_checks:
            path = check.group.store.zarr_group.path
            if not self.store.is_cleared(path) and (
                group := open_zarr_group(self.store.target, path)
            ):
                try:
                    replace(check, group=group).check_labels()
                except InvalidInputError as error:
                    raise ConcurrentWriteError(f"after another write, {error}") from None

    def _write_tiles(self, client: Client) -> None:
        roots = list(map(plan_client_tiles, self._writes))
        plan = Plan(roots, client)
        pending: deque[tuple[Future[None], int]] = deque()
        # Tiles that share a chunk must be written one after another.
        is_concurrent = all(map(has_whole_chunks, self._writes, roots))
        with ThreadPoolExecutor(WRITER_THREAD_COUNT if is_concurrent else 1) as pool:
            for tile, values in plan.download_tiles(plan.compute_tiles(client)[0], client):
                _, target, start = self._writes[tile.root_index]
                key = locate_tile(roots[tile.root_index], tile, start)
                future = pool.submit(copy_context().run, target.__setitem__, key, values)
                pending.append((future, values.nbytes))
                while len(pending) > 2 * WRITER_THREAD_COUNT or (
                    len(pending) > 1 and sum(size for _, size in pending) > MAX_PENDING_BYTES
                ):
                    pending.popleft()[0].result()
            for future, _ in pending:
                future.result()


# The writer of the `to_zarr` call that is running, if that call writes results.
current_writer: ContextVar[ZarrWriter | None] = ContextVar("current_writer", default=None)
