"""Keeps a write of a part of a lost chunk from filling the rest with values that read as data."""

import itertools
import json
from collections.abc import Iterator, Sequence
from typing import Any

import xarray as xr

from hashfold.arrays.compat.zarr_event_loop import collect_aiterator, sync
from hashfold.arrays.input.icechunk_session import is_icechunk_store
from hashfold.arrays.input.zarr_store import MANIFEST_NAME
from hashfold.arrays.output.staged_store import StagedStore, is_manifest, read_bytes
from hashfold.arrays.planning.results import COMPUTATION_ATTRIBUTE
from hashfold.errors import UnsupportedFormatError

# The start and the stop of each axis.
Box = Sequence[Sequence[int]]


def find_written_box(store: Any, array: Any, variable: xr.Variable) -> Box:
    """`store` is xarray's, which is about to write `variable` to the existing Zarr `array`."""
    region = store._write_region or {}
    return [
        (length, length + size)
        if dim == store._append_dim
        else region.get(dim, slice(None)).indices(length)[:2]
        for dim, size, length in zip(variable.dims, variable.shape, array.shape, strict=False)
    ]


def iterate_shared_chunks(array: Any, written: Box) -> Iterator[tuple[tuple[int, ...], Box]]:
    """Yields the coordinates and the box of each stored chunk that `written` covers in part."""
    axes = [
        [
            (index, (index * step, min((index + 1) * step, length)))
            for index in range(start // step, -(-stop // step))
            if index * step < length
        ]
        for (start, stop), step, length in zip(
            written, array.shards or array.chunks, array.shape, strict=False
        )
    ]
    for chunk in itertools.product(*axes):
        box = [extent for _, extent in chunk]
        if not contains_box(written, box):
            yield tuple(index for index, _ in chunk), box


def contains_box(outer: Box, inner: Box) -> bool:
    return all(a[0] <= b[0] and b[1] <= a[1] for a, b in zip(outer, inner, strict=True))


def intersect_boxes(first: Box, second: Box) -> Box | None:
    box = [(max(a[0], b[0]), min(a[1], b[1])) for a, b in zip(first, second, strict=True)]
    return box if all(start < stop for start, stop in box) else None


def list_written_regions(array: Any) -> list[Box]:
    # A listing can take long, so xarray's own writes to other programs' arrays make none.
    if is_icechunk_store(array.store) or not (
        isinstance(array.store, StagedStore)
        or COMPUTATION_ATTRIBUTE in array.attrs
        or sync((array.store_path / MANIFEST_NAME).exists())
    ):
        return []
    names = filter(is_manifest, collect_aiterator(array.store.list_dir(array.path)))
    manifests = filter(None, (read_bytes(array.store, f"{array.path}/{name}") for name in names))
    return [region for item in manifests for region in json.loads(item)["written_regions"]]


def touches_listed_chunk(store: Any, array: Any, variable: xr.Variable) -> bool:
    """The arguments are those of `find_written_box`."""
    if variable.ndim != array.ndim:
        return False
    axes = zip(find_written_box(store, array, variable), array.shards or array.chunks, strict=True)
    chunks = [(start - start % step, stop + -stop % step) for (start, stop), step in axes]
    return any(intersect_boxes(chunks, item) is not None for item in list_written_regions(array))


def check_lost_chunks(store: Any, array: Any, variable: xr.Variable) -> None:
    """The arguments are those of `find_written_box`."""
    # xarray refuses it.
    if variable.ndim != array.ndim:
        return
    written = find_written_box(store, array, variable)
    chunks = list(iterate_shared_chunks(array, written))
    regions = list_written_regions(array) if chunks else []
    for coordinates, box in chunks:
        listed = filter(None, (intersect_boxes(box, region) for region in regions))
        key = array.metadata.encode_chunk_key(coordinates)
        is_needed = not all(contains_box(written, part) for part in listed)
        if is_needed and not sync((array.store_path / key).exists()):
            raise UnsupportedFormatError(
                f"a manifest lists chunk {key} of {array.path!r} as written, so it is lost, and "
                f"this write replaces only a part of it; first write the region {box} again"
            )
