"""Checks that a deferred write's Zarr arrays are still those for which its call was checked.

Any time may pass between the call and the last task, and the store is not locked meanwhile.
"""

import hashlib
import json
import os
from collections.abc import Callable, Collection, Iterable, Mapping
from pathlib import Path
from typing import Any

import pandas as pd
import xarray as xr
from zarr.abc.store import Store

from hashfold.arrays.output.groups import TIME_KEYS, open_zarr_group
from hashfold.arrays.output.relabeling import list_label_names
from hashfold.arrays.output.shared_chunks import Region, encode_values, read_chunk_version
from hashfold.errors import ConcurrentWriteError

RECORD_NAME = "targets.json"


def hash_labels(labels: xr.Variable) -> str | None:
    """`None` if they are all missing, since another write may yet fill them."""
    if pd.isnull(values := labels.to_numpy()).all():
        return None
    units = [labels.attrs.get(key) for key in TIME_KEYS]
    return hashlib.sha256(repr(units).encode() + encode_values(values)).hexdigest()


def read_label_hashes(store: Store, regions: Mapping[str, Region]) -> dict[str, str | None]:
    """Of the coordinates in `regions`, by their paths, except those that are among the arrays."""
    hashes = {}
    for group_path in {path.rpartition("/")[0] for path in regions}:
        if (group := open_zarr_group(store, group_path)) is None:
            continue
        for name, variable in group.variables.items():
            if (region := regions.get(f"{group_path}/{name}".lstrip("/"))) is None:
                continue
            pairs = zip(variable.dims, region.ranges, strict=False)
            selection = {dim: slice(axis.start, axis.stop) for dim, axis in pairs}
            for label_name in list_label_names(variable, group):
                path = f"{group_path}/{label_name}".lstrip("/")
                is_index = label_name in variable.dims
                labels = (group.find_index if is_index else group.variables.get)(label_name)
                if labels is not None and path not in regions and path not in hashes:
                    hashes[path] = hash_labels(labels.isel(selection, missing_dims="ignore"))
    return hashes


def read_inode(path: Path) -> int | None:
    return os.stat(path).st_ino if path.exists() else None


def read_contents(path: Path) -> bytes | None:
    return path.read_bytes() if path.exists() else None


class DeferredTargets:
    """The Dask variables of a write to `root`. Their record is in its staging `directory`."""

    def __init__(self, root: Path, directory: Path, regions: Mapping[str, Region]) -> None:
        self._root, self._record_path, self._regions = root, directory / RECORD_NAME, regions
        # The arrays that the template has created, and so its withdrawal removes.
        self._created_paths: Collection[str] = ()
        # By key. Other regions may change the rest of these chunks.
        self._partial_chunks = {
            key: (region, selection)
            for region in regions.values()
            for key, selection in region.select_partial_chunks().items()
        }

    def record_template(self, store: Store, is_created: Callable[[str], bool]) -> None:
        """Call it under the lock of the template's commit."""
        self._created_paths = {*filter(is_created, self._regions)}
        regions = (item for item in self._regions.values() if item.path not in self._created_paths)
        keys = (key for region in regions for key in region.list_chunk_keys())
        record = {
            "inodes": {path: read_inode(self._root / path) for path in self._regions},
            "labels": read_label_hashes(store, self._regions),
            "chunks": {key: item for key in keys if (item := read_chunk_version(self._root / key))},
            "partial_chunks": {
                key: self._hash_partial_chunk(key, self._root) for key in self._partial_chunks
            },
        }
        self._record_path.write_text(json.dumps(record))

    def check_arrays(self, store: Store, has_template: bool) -> None:
        """`store` reads as the output would after the commit."""
        record = self._read_record()
        for path, inode in record["inodes"].items():
            is_withdrawn = path in self._created_paths and not has_template
            if not is_withdrawn and read_inode(self._root / path) != inode:
                raise self._create_error("replaced", path)
        hashes = read_label_hashes(store, self._regions)
        for path, expected in record["labels"].items():
            if expected is not None and hashes.get(path) != expected:
                raise self._create_error("changed the coordinate", path)

    def check_chunks(self, staged_root: Path, keys: Iterable[str]) -> None:
        """`keys` are the chunks that the commit replaces."""
        record = self._read_record()
        for key in keys:
            if [*read_chunk_version(path := self._root / key)] == record["chunks"].get(key, []):
                continue
            if key in self._partial_chunks:
                hashes = record["partial_chunks"][key], self._hash_partial_chunk(key, staged_root)
                has_conflict = self._hash_partial_chunk(key, self._root) not in hashes
            else:
                has_conflict = read_contents(path) != read_contents(staged_root / key)
            if has_conflict:
                raise self._create_error("changed", key)

    def _hash_partial_chunk(self, key: str, root: Path) -> str:
        region, selection = self._partial_chunks[key]
        return region.hash_values(key, selection, root)

    def _read_record(self) -> Any:
        return json.loads(self._record_path.read_bytes())

    def _create_error(self, change: str, key: str) -> ConcurrentWriteError:
        return ConcurrentWriteError(
            f"another writer {change} {self._root / key} after the call with compute=False; "
            "repeat the write"
        )
