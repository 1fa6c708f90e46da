"""Keeps the output that a template has replaced, until the template's Dask variables are written.

Whether a program meant to compute its write cannot be told after its end, and other machines may
be about to fill the template. So a crash that leaves the template also leaves this durable backup.
"""

import contextlib
import fcntl
import json
import os
import shutil
import sys
from collections.abc import Collection, Iterable, Iterator
from pathlib import Path
from typing import NamedTuple

from hashfold import _native
from hashfold.arrays.output.enclosing_store import find_group_format
from hashfold.arrays.output.netcdf_variables import hash_variables
from hashfold.arrays.output.staged_store import is_metadata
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

    def save_record(self) -> None:
        root = os.path.relpath(self.root, self.backup)
        _native.retain_backup(self.backup, json.dumps([root, *self[2:]]))

    def is_template_unfilled(self) -> bool:
        if (stamps := read_stamps(self.root, self.unwritten_names)) == self.stamps:
            return True
        if self.variable_hashes:
            # With `mode="a"`, the earlier output may have the same hashes, and may be back.
            return read_stamps(self.backup, [""]) not in ({}, stamps) and self._has_same_variables()
        # New metadata fills nothing, unless it belongs to a new array of fill values.
        has_same_chunks = bool(self.inodes) and omit_metadata(stamps) == omit_metadata(self.stamps)
        return has_same_chunks and read_inodes(self.root, self.unwritten_names) == self.inodes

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
        return (
            f"What it replaced is in {self.backup}. Repeat the write, fill the template, or move "
            f"those files back. To keep the template as it is, delete {self.backup.parents[1]}"
        )


def read_record(backup: Path) -> RetainedOutput | None:
    try:
        root, *fields = json.loads(backup.with_name(RECORD_NAME).read_bytes())
    except (FileNotFoundError, NotADirectoryError, PermissionError):
        return None
    return RetainedOutput(backup, Path(os.path.normpath(backup / root)), *fields)


def list_retained_outputs(directories: Iterable[str | Path]) -> Iterator[RetainedOutput]:
    for directory in directories:
        try:
            names = [name for name in os.listdir(directory) if name.startswith(BACKUP_PREFIX)]
        except OSError:
            continue
        backups = (Path(directory).resolve() / name / BACKUP_NAME for name in names)
        yield from filter(None, map(read_record, backups))


def release_backup(backup: Path) -> None:
    """It is then an ordinary staging directory, which its guard or the next write removes."""
    backup.with_name(RECORD_NAME).unlink(missing_ok=True)


def is_retained(backup: Path) -> bool:
    return backup.with_name(RECORD_NAME).exists()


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
    for item in list_retained_outputs({root.parent for root in roots}):
        tracked_names = item.variable_hashes.keys()
        if item.root in roots and (tracked_names if names is None else tracked_names & names):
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
    for root in {item.root for item in list_retained_outputs(directories)}.intersection(roots):
        # The backup may be another user's, which must not fail the write.
        with contextlib.suppress(OSError):
            with lock_output(root):
                found = list_retained_outputs([root.parent, root])
                outputs = select_obsolete_backups([item for item in found if item.root == root])
                for item in outputs:
                    release_backup(item.backup)
            for item in outputs:
                shutil.rmtree(item.backup.parents[1], ignore_errors=True)


def report_own_backups(is_normal_exit: bool) -> None:
    """Call it when this process ends, after any withdrawal of its templates."""
    backups = [path for path, (_, owner_id) in _own_backups.items() if owner_id == os.getpid()]
    for retained in filter(None, map(read_record, backups)):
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
