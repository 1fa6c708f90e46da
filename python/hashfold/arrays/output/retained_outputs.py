"""Keeps the output that a template has replaced, until the template's Dask variables are written.

Whether a program meant to compute its write cannot be told after its end, and other machines may
be about to fill the template. So a crash that leaves the template also leaves this durable backup.
A template that replaces no values has an empty one, whose record only shows the crash.
"""

import contextlib
import fcntl
import functools
import json
import os
import shutil
import sys
from collections.abc import Collection, Iterable, Iterator
from pathlib import Path
from typing import Any, NamedTuple

import zarr

from hashfold import _native
from hashfold.arrays.output.enclosing_store import find_group_format
from hashfold.arrays.output.netcdf_variables import hash_variables
from hashfold.arrays.output.shared_chunks import Region
from hashfold.arrays.output.staged_store import is_metadata, is_under
from hashfold.arrays.output.staging import list_file_statuses, lock_output
from hashfold.arrays.output.watchdog import CRASH_MARKER_NAME, LOCK_NAME
from hashfold.errors import HashfoldError, InvalidInputError

# From `crates/client/src/commit/staging.rs`.
BACKUP_PREFIX, BACKUP_NAME, RECORD_NAME = ".hashfold-earlier-", "0/new", "retention.json"
# It exists once the template's program has ended normally.
EXIT_MARKER_NAME = "exited"

# The sizes and modification times of files, by their paths relative to an output.
FileStamps = dict[str, list[int]]

# By backup. Each holds the lock that shows that this process is running, and has its ID.
_own_backups: dict[Path, tuple[_native.Guard, int]] = {}


def read_stamps(root: Path, names: Iterable[str]) -> FileStamps:
    """Of the files at or below `names`. They lack inodes, so that a moved output still matches."""
    return {
        path.removeprefix(str(root)).lstrip("/"): [status.st_size, status.st_mtime_ns]
        for name in names
        for path, status in list_file_statuses(str(root / name))
    }


def read_inodes(root: Path, names: Iterable[str]) -> dict[str, int]:
    """Of the directories among `names`, which are Zarr arrays."""
    return {name: (root / name).stat().st_ino for name in names if (root / name).is_dir()}


def omit_metadata(stamps: FileStamps) -> FileStamps:
    return {key: item for key, item in stamps.items() if not is_metadata(key)}


def describe_appended_region(root: Path, region: Region) -> dict[str, Any]:
    """Its limits, and the hashes of its values in the chunks that have earlier values too."""
    selections = region.select_partial_chunks().items()
    return {
        "limits": [[axis.start, axis.stop] for axis in region.ranges],
        "hashes": {key: region.hash_values(key, selection, root) for key, selection in selections},
    }


def is_region_unfilled(root: Path, path: str, record: Any, changed_keys: Collection[str]) -> bool:
    """`record` is from `describe_appended_region`, for the array `path`."""
    try:
        array = zarr.open_array(root / path, mode="r")
    except (FileNotFoundError, ValueError):
        return False
    ranges = tuple(range(*limits) for limits in record["limits"])
    # The earlier metadata is back.
    if any(axis.stop > length for axis, length in zip(ranges, array.shape, strict=False)):
        return False
    region = Region(path, array.metadata, array.shards or array.chunks, ranges)
    selections = region.select_partial_chunks()
    return all(
        key in selections
        and region.hash_values(key, selections[key], root) == record["hashes"].get(key)
        for key in region.list_chunk_keys()
        if key in changed_keys
    )


class RetainedOutput(NamedTuple):
    backup: Path
    root: Path
    # The paths in `root` of the template's Dask variables. That of a NetCDF file is empty.
    unwritten_names: list[str]
    stamps: FileStamps
    # Of the arrays in `unwritten_names`.
    inodes: dict[str, int]
    # Of a NetCDF template's Dask variables, by their paths in the file.
    variable_hashes: dict[str, str] = {}  # noqa: RUF012 (it is never changed)
    # `False` if the template neither replaces nor extends values. The backup then has none.
    has_earlier_values: bool = True
    # From `describe_appended_region`, by the paths of the arrays that the template extends.
    appended_regions: dict[str, Any] = {}  # noqa: RUF012

    def save_record(self) -> None:
        root = os.path.relpath(self.root, self.backup)
        _native.retain_backup(self.backup, json.dumps([root, *self[2:]]))

    def is_template_unfilled(self) -> bool:
        if (stamps := read_stamps(self.root, self.unwritten_names)) == self.stamps:
            return True
        if self.variable_hashes:
            # With `mode="a"`, the earlier output may have the same hashes, and may be back.
            is_restored = self.has_earlier_values and read_stamps(self.backup, [""]) in ({}, stamps)
            return not is_restored and self._has_same_variables()
        # New metadata fills nothing, unless it belongs to a new array of fill values.
        if not self.inodes or read_inodes(self.root, self.unwritten_names) != self.inodes:
            return False
        keys = omit_metadata(stamps | self.stamps)
        changed_keys = {key for key in keys if stamps.get(key) != self.stamps.get(key)}
        return all(is_under(key, self.appended_regions) for key in changed_keys) and all(
            is_region_unfilled(self.root, path, record, changed_keys)
            for path, record in self.appended_regions.items()
        )

    def _has_same_variables(self) -> bool:
        try:
            return hash_variables(self.root, self.variable_hashes) == self.variable_hashes
        except OSError:
            # The backup stays until the file can be read.
            return True

    def is_superseded_by(self, other: "RetainedOutput") -> bool:
        """Whether the unwritten variables of a NetCDF file are those of a later template."""
        names = self.variable_hashes.keys()
        is_covered = bool(names) and other.root == self.root and names <= {*other.variable_hashes}
        return is_covered and other.stamps[""][1] > self.stamps[""][1]

    def has_writer_crashed(self) -> bool:
        if self.backup.with_name(EXIT_MARKER_NAME).exists():
            return False
        try:
            with open(self.backup.parents[1] / LOCK_NAME, "rb") as lock:
                fcntl.flock(lock, fcntl.LOCK_SH | fcntl.LOCK_NB)
        except BlockingIOError:
            return self.backup.with_name(CRASH_MARKER_NAME).exists()
        except OSError:
            # The file system has no locks.
            return self.backup not in _own_backups
        return True

    def describe_choices(self) -> str:
        choices = "Repeat the write, or fill the template"
        if self.has_earlier_values:
            choices = (
                f"What it replaced is in {self.backup}. Repeat the write, fill the template, or "
                "move those files back"
            )
        return f"{choices}. To keep the template as it is, delete {self.backup.parents[1]}"


def read_record(backup: Path) -> RetainedOutput | None:
    try:
        root, *fields = json.loads(backup.with_name(RECORD_NAME).read_bytes())
    except (FileNotFoundError, NotADirectoryError, PermissionError):
        return None
    return RetainedOutput(backup, Path(os.path.normpath(backup / root)), *fields)


@functools.lru_cache(1 << 16)
def read_root(directory: str, name: str) -> Path:
    """Of the backup directory `name`. It raises without a record, so that is not cached."""
    if (retained := read_record(Path(directory, name, BACKUP_NAME))) is None:
        raise FileNotFoundError(name)
    return retained.root


def list_retained_outputs(
    directories: Iterable[str | Path], roots: Collection[Path] | None = None
) -> Iterator[RetainedOutput]:
    """With `roots`, it reads no other record twice, since many writes may share a directory."""
    for directory in map(os.path.realpath, directories):
        try:
            names = [name for name in os.listdir(directory) if name.startswith(BACKUP_PREFIX)]
        except OSError:
            continue
        for name in names:
            try:
                if roots is not None and read_root(directory, name) not in roots:
                    continue
            except FileNotFoundError:
                continue
            if retained := read_record(Path(directory, name, BACKUP_NAME)):
                yield retained


def release_backup(backup: Path) -> None:
    """It is then an ordinary staging directory, which its guard or the next write removes."""
    backup.with_name(RECORD_NAME).unlink(missing_ok=True)


def is_retained(backup: Path) -> bool:
    return os.path.exists(f"{os.path.dirname(backup)}/{RECORD_NAME}")


@contextlib.contextmanager
def retain_backup(retained: RetainedOutput, guard: _native.Guard) -> Iterator[None]:
    """The block commits the template whose `stamps` are predicted. Hold the output's lock."""
    retained.save_record()
    try:
        yield
    finally:
        # An error may be a `KeyboardInterrupt` after the commit.
        if not retained.is_template_unfilled() and sys.exception() is not None:
            release_backup(retained.backup)
        for backup in [item for item in [*_own_backups] if not is_retained(item)]:
            _own_backups.pop(backup, None)
        _own_backups[retained.backup] = guard, os.getpid()
    # A commit that has to copy the files changes their times.
    stamps = read_stamps(retained.root, retained.unwritten_names)
    inodes = read_inodes(retained.root, retained.unwritten_names)
    if (actual := retained._replace(stamps=stamps, inodes=inodes)) != retained:
        actual.save_record()


def record_written_variables(roots: Collection[Path], names: Collection[str] | None) -> None:
    """A commit has stored the NetCDF variables `names`, or with `None` the whole of `roots`.

    That fills a template even if its bytes stay equal. Call it under the lock of that commit.
    """
    for item in list_retained_outputs({root.parent for root in roots}, {*roots}):
        tracked_names = item.variable_hashes.keys()
        if tracked_names if names is None else tracked_names & names:
            # The backup may be another user's, which must not fail the write.
            with contextlib.suppress(OSError, HashfoldError):
                item._replace(variable_hashes={}).save_record()


def select_obsolete_backups(outputs: Collection[RetainedOutput]) -> list[RetainedOutput]:
    """`outputs` have one root. A needed backup may hold a template, whose backup is needed too."""
    needed = [item for item in outputs if item.is_template_unfilled()]
    for successor in needed:
        others = [item for item in outputs if item not in needed]
        needed += [item for item in others if read_stamps(successor.backup, item.unwritten_names)]
    return [item for item in outputs if item not in needed]


def remove_obsolete_backups(roots: Collection[Path]) -> None:
    """Call it before a template of `roots` or after another write, and without their locks."""
    directories = {*roots, *(root.parent for root in roots)}
    for root in {item.root for item in list_retained_outputs(directories, {*roots})}:
        # The backup may be another user's, which must not fail the write.
        with contextlib.suppress(OSError):
            with lock_output(root):
                found = list_retained_outputs([root.parent, root], {root})
                outputs = select_obsolete_backups([*found])
                for item in outputs:
                    release_backup(item.backup)
            for item in outputs:
                shutil.rmtree(item.backup.parents[1], ignore_errors=True)


def report_own_backups(is_normal_exit: bool) -> None:
    """Call it when this process ends, after any withdrawal of its templates."""
    backups = [path for path, (_, owner_id) in _own_backups.items() if owner_id == os.getpid()]
    for retained in filter(None, map(read_record, backups)):
        if is_normal_exit and not retained.has_earlier_values:
            release_backup(retained.backup)
            del _own_backups[retained.backup]
            continue
        if is_normal_exit:
            retained.backup.with_name(EXIT_MARKER_NAME).touch()
        if retained.is_template_unfilled():
            message = f"{retained.root} is a template whose Dask variables are not written"
            print(f"hashfold: {message}. {retained.describe_choices()}", file=sys.stderr)
        elif retained.root.is_dir():
            remove_obsolete_backups([retained.root])


def check_templates(
    files: Iterable[str], groups: Collection[str], includes_subgroups: bool = False
) -> None:
    """Refuses the local NetCDF `files` and Zarr `groups` that are a crashed write's template."""
    paths = {os.path.realpath(path) if os.path.islink(path) else path for path in files}
    directories = {os.path.dirname(path) for path in paths}
    for path in (Path(group).resolve() for group in groups):
        paths.add(str(path))
        directories.add(str(path))
        while path != path.parent and find_group_format(path):
            directories.add(str(path := path.parent))
    if not (outputs := [*list_retained_outputs(directories)]):
        return
    resolved_paths = {Path(path).resolve() for path in paths}
    for item in outputs:
        parents = {item.root / os.path.dirname(name) for name in item.unwritten_names}
        if includes_subgroups:
            parents |= {ancestor for parent in parents for ancestor in parent.parents}
        if parents & resolved_paths and item.has_writer_crashed() and item.is_template_unfilled():
            successors = filter(item.is_superseded_by, outputs)
            if any(other.is_template_unfilled() for other in successors):
                continue
            raise InvalidInputError(
                f"{item.root} is the template of a write with compute=False whose program ended "
                f"abnormally, so its Dask variables are not written. {item.describe_choices()}"
            )
