"""Refuses the unfilled templates beside the `.hashfold-earlier-*` directories of earlier releases.

Those releases let `compute=False` replace existing data, and kept that data in such a directory,
with a record of the template. This module only reads them.
"""

import contextlib
import hashlib
import json
import math
import os
from collections.abc import Collection, Iterable, Iterator
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np

from hashfold.arrays.expressions.storage import StoredArray, StoredFile
from hashfold.arrays.input.netcdf import open_netcdf
from hashfold.arrays.output.enclosing_store import find_group_format
from hashfold.arrays.output.staged_store import is_metadata
from hashfold.arrays.output.staging import INTERNAL_PREFIXES
from hashfold.errors import InvalidInputError
from hashfold.graph import format_file_version

BACKUP_PREFIX, BACKUP_NAME, RECORD_NAME = ".hashfold-earlier-", "0/new", "retention.json"
# From the readers, for an absent variable or for a type such as text, which has no stored array.
FORMAT_ERRORS = (AttributeError, LookupError, RuntimeError, TypeError, ValueError)

# The sizes and modification times of files, by their paths relative to an output.
FileStamps = dict[str, list[int]]


def list_file_statuses(path: str) -> Iterator[tuple[str, os.stat_result]]:
    """Of the file `path`, or of the files below it."""
    with contextlib.suppress(FileNotFoundError):
        if not os.path.isdir(path):
            yield path, os.lstat(path)
            return
        for name in os.listdir(path):
            if not name.startswith(INTERNAL_PREFIXES):
                yield from list_file_statuses(f"{path}/{name}")


def read_stamps(root: Path, names: Iterable[str]) -> FileStamps:
    return {
        path.removeprefix(str(root)).lstrip("/"): [status.st_size, status.st_mtime_ns]
        for name in names
        for path, status in list_file_statuses(str(root / name))
    }


def omit_metadata(stamps: FileStamps) -> FileStamps:
    return {key: item for key, item in stamps.items() if not is_metadata(key)}


def hash_chunks(descriptor: int, array: StoredArray) -> str:
    """Reads only the allocated chunks, of which a NetCDF-4 template has none."""
    digest, shape, steps = hashlib.sha256(), array.shape, array.chunk_shape
    for coordinates in np.ndindex(*(-(-n // step) for n, step in zip(shape, steps, strict=True))):
        if chunk := array.find_chunk(coordinates):
            axes = zip(coordinates, shape, steps, strict=True)
            element_count = math.prod(min(step, n - index * step) for index, n, step in axes)
            # The full size of a last uncompressed chunk may extend into another variable.
            raw_size = min(chunk.size, element_count * array.encoding.dtype.itemsize)
            size = chunk.size if array.encoding.codecs else raw_size
            digest.update(os.pread(descriptor, size, chunk.offset))
    return digest.hexdigest()


def hash_variable(path: Path, variable_path: str) -> str | None:
    """`None` if the NetCDF file `path` lacks the variable, or has it in an unsupported format."""
    group, _, name = variable_path.rpartition("/")
    with contextlib.suppress(*FORMAT_ERRORS), path.open("rb") as stream:
        status = os.fstat(stream.fileno())
        file = StoredFile(str(path), status.st_size, format_file_version(status))
        with open_netcdf(file, group) as container:
            if array := container.index_variable(name):
                return hash_chunks(stream.fileno(), array)
    return None


class BackupRecord(NamedTuple):
    backup: Path
    root: Path
    # The paths in `root` of the template's Dask variables. That of a NetCDF file is empty.
    unwritten_names: list[str]
    stamps: FileStamps
    # Of the Zarr arrays in `unwritten_names`.
    inodes: dict[str, int]
    # Of a NetCDF template's Dask variables, by their paths in the file.
    variable_hashes: dict[str, str] = {}  # noqa: RUF012 (it is never changed)
    # `False` if the template neither replaces nor extends values. The backup then has none.
    has_earlier_values: bool = True
    # By the paths of the Zarr arrays that the template extends.
    appended_regions: dict[str, Any] = {}  # noqa: RUF012

    def is_template_unfilled(self) -> bool:
        if (stamps := read_stamps(self.root, self.unwritten_names)) == self.stamps:
            return True
        if self.variable_hashes:
            # With `mode="a"`, the earlier output may have the same hashes, and may be back.
            is_restored = self.has_earlier_values and read_stamps(self.backup, [""]) in ({}, stamps)
            hashes = self.variable_hashes.items()
            return not is_restored and all(hash_variable(self.root, x) == y for x, y in hashes)
        arrays = ((self.root / name, inode) for name, inode in self.inodes.items())
        if not self.inodes or not all(x.is_dir() and x.stat().st_ino == y for x, y in arrays):
            return False
        # A changed chunk of an extended array may hold only earlier steps.
        return bool(self.appended_regions) or omit_metadata(stamps) == omit_metadata(self.stamps)

    def create_refusal(self) -> InvalidInputError:
        origin = f" What it replaced is in {self.backup}." if self.has_earlier_values else ""
        return InvalidInputError(
            f"{self.root} is the template of an earlier release's write with compute=False, and "
            f"its Dask variables may be unwritten.{origin} Repeat the write without compute=False. "
            f"To read the output as it is, move or delete {self.backup.parents[1]}"
        )


def list_records(directories: Iterable[str]) -> Iterator[BackupRecord]:
    for directory in map(os.path.realpath, directories):
        try:
            names = [name for name in os.listdir(directory) if name.startswith(BACKUP_PREFIX)]
        except OSError:
            continue
        for backup in (Path(directory, name, BACKUP_NAME) for name in names):
            with contextlib.suppress(FileNotFoundError, NotADirectoryError, PermissionError):
                root, *fields = json.loads(backup.with_name(RECORD_NAME).read_bytes())
                yield BackupRecord(backup, Path(os.path.normpath(backup / root)), *fields)


def check_templates(
    files: Iterable[str], groups: Collection[str], includes_subgroups: bool = False
) -> None:
    """Refuses the local NetCDF `files` and Zarr `groups` that are such a template."""
    paths = {os.path.realpath(path) if os.path.islink(path) else path for path in files}
    directories = {os.path.dirname(path) for path in paths}
    for path in (Path(group).resolve() for group in groups):
        paths.add(str(path))
        directories.add(str(path))
        while path != path.parent and find_group_format(path):
            directories.add(str(path := path.parent))
    if not (records := [*list_records(directories)]):
        return
    resolved_paths = {Path(path).resolve() for path in paths}
    for record in records:
        parents = {record.root / os.path.dirname(name) for name in record.unwritten_names}
        if includes_subgroups:
            parents |= {ancestor for parent in parents for ancestor in parent.parents}
        if parents & resolved_paths and record.is_template_unfilled():
            raise record.create_refusal()
