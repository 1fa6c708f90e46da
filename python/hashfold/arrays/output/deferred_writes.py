"""Writes with `compute=False`, whose Dask variables are stored after the call has returned.

The call must publish a *template*, which is the output without those values, because a program may
fill it by other writes and never compute the result. If it does compute it, and the template is
still unchanged, the earlier output returns until the graph's last task commits the whole new one.
Meanwhile, another write would change the earlier output instead of the template. So it waits for
the graph if it can, and otherwise the last task fails instead of discarding that change.

A program that holds the result may still compute it, so its crash also withdraws an unchanged
template. A template is final once the result is dropped or pickled, or the program ends normally.
Whatever it has replaced stays in a backup until it is filled. See `retained_outputs`.
"""

import contextlib
import fcntl
import functools
import hashlib
import itertools
import json
import os
import sys
import weakref
from collections.abc import Callable, Collection, Iterator, Mapping
from concurrent.futures import CancelledError
from pathlib import Path
from typing import Any

from hashfold import _native
from hashfold.arrays.output.netcdf_variables import hash_variables
from hashfold.arrays.output.pending_templates import get_pending_templates
from hashfold.arrays.output.retained_outputs import (
    RetainedOutput,
    describe_appended_region,
    is_retained,
    read_inodes,
    read_stamps,
    release_backup,
    retain_backup,
)
from hashfold.arrays.output.shared_chunks import Region, SharedChunk, record_commit
from hashfold.arrays.output.staging import (
    INTERNAL_PREFIXES,
    Identity,
    list_file_statuses,
    lock_output,
    read_tree_identities,
)
from hashfold.errors import ConcurrentWriteError, HashfoldError
from hashfold.graph import format_file_version

COMMIT_MARKER_NAME = "commit-started"
REPLACED_PATHS_NAME = "replaced-paths.json"
TEMPLATE_RECORD_NAME = "template.json"

# Tasks in other processes use these directories even after their graph is dropped here.
_exported_directories: dict[Path, _native.Guard] = {}


def create_missing_directory_error(directory: Path) -> HashfoldError:
    return HashfoldError(
        f"the staging directory {directory} is absent: its write has ended, or this Dask worker "
        "does not share the client's file system"
    )


@contextlib.contextmanager
def lock_staging_directory(directory: Path, is_commit: bool) -> Iterator[None]:
    """Keeps a second computation of one graph from changing `directory` during its commit.

    A chunk's write cannot wait, since it would block the event loop that the commit needs.
    """
    try:
        descriptor = os.open(directory, os.O_RDONLY)
    except FileNotFoundError:
        raise create_missing_directory_error(directory) from None
    try:
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX if is_commit else fcntl.LOCK_SH | fcntl.LOCK_NB)
        except BlockingIOError:
            raise HashfoldError("another computation is committing this write") from None
        except OSError:
            # The file system has no locks.
            pass
        yield
    finally:
        # A forked process may have inherited the descriptor.
        with contextlib.suppress(OSError):
            fcntl.flock(descriptor, fcntl.LOCK_UN)
        os.close(descriptor)


@contextlib.contextmanager
def record_commit_attempt(directory: Path) -> Iterator[None]:
    """Dask repeats the last task of a killed worker, whose commit then looks like a conflict."""
    is_repeated = (marker := directory / COMMIT_MARKER_NAME).exists()
    marker.touch()
    try:
        yield
    except ConcurrentWriteError as error:
        if is_repeated:
            raise HashfoldError(
                "an interrupted attempt of this write may have committed it; check the output"
            ) from error
        marker.unlink(missing_ok=True)
        raise


def read_versions(path: Path) -> dict[str, str]:
    return {name: format_file_version(status) for name, status in list_file_statuses(str(path))}


def read_content_versions(path: str) -> dict[str, list[int]]:
    """Without the ctime, which the hard links of another `EarlierOutput` change."""
    statuses = list_file_statuses(path)
    return {name: [item.st_ino, item.st_size, item.st_mtime_ns] for name, item in statuses}


def record_replaced_paths(directory: Path, paths: Collection[Path]) -> None:
    """The record is in the staging `directory`, since another process may run the last task."""
    versions = {path: read_content_versions(path) for path in map(str, paths)}
    (directory / REPLACED_PATHS_NAME).write_text(json.dumps(versions))


def check_replaced_paths(directory: Path) -> tuple[list[Path], dict[Path, Identity]]:
    """Returns the paths, and the identities that their files had before this check."""
    record = directory / REPLACED_PATHS_NAME
    versions = json.loads(record.read_bytes()) if record.exists() else {}
    identities = read_tree_identities(paths := [*map(Path, versions)])
    for path, expected in versions.items():
        if read_content_versions(path) != expected:
            raise ConcurrentWriteError(
                f"another writer changed {path} during this write; repeat the write"
            )
    return paths, identities


def list_relative_links(entry: Path | os.DirEntry[str]) -> Iterator[tuple[Path, str]]:
    """Yields the path and target of each relative symbolic link at or below `entry`."""
    if entry.is_symlink():
        if not os.path.isabs(link_target := os.readlink(entry)):
            yield Path(entry), link_target
    elif entry.is_dir():
        with os.scandir(entry) as children:
            for child in children:
                if not child.name.startswith(INTERNAL_PREFIXES):
                    yield from list_relative_links(child)


def restore_relative_links(link_targets: Mapping[Path, str]) -> None:
    """Replaces the absolute links of a committed backup by the equivalent `link_targets`.

    They must be absolute during the commit, in which readers follow them from another directory.
    """
    paths = sorted(link_targets, key=lambda path: path.parent)
    for parent, links in itertools.groupby(paths, lambda path: path.parent):
        # After an error, the absolute link still resolves to the same file.
        with contextlib.suppress(OSError, HashfoldError):
            # Each directory may be on another file system.
            staged_link, guard = _native.create_staging_directory(parent)
            with contextlib.closing(guard):
                for index, path in enumerate(filter(Path.is_symlink, links)):
                    if os.readlink(path) == os.path.join(parent, link_targets[path]):
                        # ext4 would clear the replaced inode while a reader follows it.
                        os.link(path, staged_link.with_name(str(index)), follow_symlinks=False)
                        os.symlink(link_targets[path], staged_link)
                        staged_link.replace(path)


def restore_copies(
    root: Path,
    copy: Path,
    copies: list[Path],
    link_targets: Mapping[Path, str],
    prepare_restore: Callable[[], bool],
) -> bool:
    """Commits `copies` from the backup `copy` of `root`. Call it under the output's lock.

    Returns `False` if `prepare_restore` does, or if another program has changed their paths since.
    """
    paths = [root / path.relative_to(copy) for path in copies]
    identities = read_tree_identities(paths)
    if not prepare_restore():
        return False
    if copies:
        try:
            retired_entries = _native.commit_outputs([(copy, root)], copies, [], identities, paths)
        except ConcurrentWriteError:
            return False
        with contextlib.closing(retired_entries):
            release_backup(copy)
            restore_relative_links(link_targets)
    return True


def has_content_versions(versions: Mapping[str, Any]) -> bool:
    return all(read_content_versions(path) == expected for path, expected in versions.items())


def withdraw_recorded_templates(records: list[Path]) -> None:
    """`records` are in the order of their publication, since a template may build on another."""
    for path in filter(Path.exists, reversed(records)):
        record = json.loads(path.read_bytes())
        root, copies = Path(record["root"]), [*map(Path, record["copies"])]
        is_unchanged = functools.partial(has_content_versions, record["versions"])
        link_targets = {Path(link): target for link, target in record["link_targets"].items()}
        try:
            with lock_output(root):
                restore_copies(root, Path(record["copy"]), copies, link_targets, is_unchanged)
        except (OSError, HashfoldError) as error:
            print(f"hashfold: cannot restore the earlier {root}: {error}", file=sys.stderr)


class EarlierOutput:
    """Keeps the `changed_paths` of the output `root`, which a template is about to replace.

    Its callers hold the output's lock. With `unwritten_names`, which are those of a
    `RetainedOutput`, the copy outlasts a crash. With `has_values`, it also outlasts a normal exit.
    """

    def __init__(
        self,
        root: Path,
        changed_paths: Collection[Path],
        unwritten_names: Collection[str],
        has_values: bool,
    ) -> None:
        self._has_values = has_values
        self._root, self._unwritten_names = root, sorted(unwritten_names)
        self._pending_templates = get_pending_templates(os.getpid(), withdraw_recorded_templates)
        self._has_successor: bool = False
        # This template builds on the previous one, even after it has been withdrawn again.
        if previous := _latest_outputs.get(root):
            previous._has_successor = True
        _latest_outputs[root] = self
        self._copy, self._guard = (
            _native.create_backup_directory if unwritten_names else _native.create_staging_directory
        )(root)
        self._copies = [self._copy / path.relative_to(root) for path in changed_paths]
        for path, copy in zip(changed_paths, self._copies, strict=True):
            copy.parent.mkdir(parents=True, exist_ok=True)
            if os.path.lexists(path):
                _native.link_tree(path, copy)
        self._link_targets = dict(
            link for path in changed_paths for link in list_relative_links(path)
        )
        self._versions: dict[Path, dict[str, str]] = {}
        # By key. Other regions may change these chunks without using the template.
        self.shared_chunks: dict[str, SharedChunk] = {}

    def retain_copy(
        self,
        template: Path,
        variable_paths: Collection[str] = (),
        appended_regions: Collection[Region] = (),
    ) -> contextlib.AbstractContextManager[None]:
        """Encloses the commit of `template`. `variable_paths` are a file's Dask variables."""
        if not (names := self._unwritten_names):
            return contextlib.nullcontext()
        replaced_stamps = read_stamps(self._copy, names)
        stamps = read_stamps(self._root, names).items()
        kept_stamps = {name: item for name, item in stamps if name not in replaced_stamps}
        expected = kept_stamps | read_stamps(template, names)
        inodes, hashes = read_inodes(template, names), {}
        # If h5py cannot read the template, only its stamp identifies it.
        with contextlib.suppress(OSError):
            hashes = hash_variables(template, variable_paths)
        regions = {
            item.path: describe_appended_region(self._root, item) for item in appended_regions
        }
        retained = RetainedOutput(
            self._copy, self._root, names, expected, inodes, hashes, self._has_values, regions
        )
        return retain_backup(retained, self._guard)

    def record_template(self, paths: Collection[Path]) -> None:
        """Any later change under `paths` means that the template is in use."""
        self._versions = {path: read_versions(path) for path in paths}

    def register_template(self) -> Callable[[], None]:
        """After `record_template`. A crash withdraws the template until the result is called."""
        paths = map(str, [*self._versions, *(self._root / key for key in self.shared_chunks)])
        record = {
            "root": str(self._root),
            "copy": str(self._copy),
            "copies": [*map(str, self._copies)],
            "link_targets": {str(link): target for link, target in self._link_targets.items()},
            "versions": {path: read_content_versions(path) for path in paths},
        }
        (path := self._copy.with_name(TEMPLATE_RECORD_NAME)).write_text(json.dumps(record))
        self._pending_templates.add_record(path)
        return functools.partial(self._pending_templates.remove_record, path)

    def withdraw_template(self) -> bool:
        """Returns whether the earlier output has replaced the template."""
        # After a kill during this method, the copy may be incomplete.
        self._pending_templates.remove_record(self._copy.with_name(TEMPLATE_RECORD_NAME))
        try:
            return restore_copies(
                self._root, self._copy, self._copies, self._link_targets, self._prepare_withdrawal
            )
        finally:
            if not is_retained(self._copy):
                self._guard.close()

    def _prepare_withdrawal(self) -> bool:
        if self._has_successor and self._root in self._versions:
            return False
        if any(read_versions(path) != expected for path, expected in self._versions.items()):
            return False
        if not all(chunk.is_region_unchanged() for chunk in self.shared_chunks.values()):
            return False
        for key, chunk in self.shared_chunks.items():
            if chunk.has_later_commits():
                chunk.region.merge_chunk(key, self._root, self._copy, self._root)
            record_commit(self._root, self._copy, [key], {chunk.region.path: chunk.region})
        return True


_latest_outputs: weakref.WeakValueDictionary[Path, EarlierOutput] = weakref.WeakValueDictionary()


class CommitTask:
    """The last task of a graph. `guard` owns the staging `directory`."""

    def __init__(
        self, commit_output: Callable[[], None], directory: Path, guard: _native.Guard | None
    ) -> None:
        self._commit_output, self._directory, self._guard = commit_output, directory, guard

    def __call__(self, _: object) -> None:
        self._commit_output()

    def __reduce__(self) -> tuple[Any, ...]:
        for directory in [item for item in [*_exported_directories] if not item.exists()]:
            if guard := _exported_directories.pop(directory, None):
                guard.close()
        if self._guard is not None:
            _exported_directories[self._directory] = self._guard
        return CommitTask, (self._commit_output, self._directory, None)


def format_key_prefix(output: Path | None) -> str:
    return f"commit-output-{hashlib.sha256(os.fsencode(output or '')).hexdigest()[:16]}"


def wait_for_submitted_writes(output: Path) -> None:
    """Waits for the graphs that this process has submitted to `distributed` to write `output`."""
    if (distributed := sys.modules.get("distributed")) is None:
        return
    try:
        client = distributed.default_client()
    except ValueError:
        return
    prefix = format_key_prefix(output)
    keys = [key for key in [*client.futures] if isinstance(key, str) and key.startswith(prefix)]
    for key in () if client.asynchronous else keys:
        # The caller's own future reports a cancellation.
        with contextlib.suppress(CancelledError):
            distributed.wait(distributed.Future(key, client))


def defer_commit(
    writes: Any,
    begin_writes: Callable[[], None],
    keep_template: Callable[[], None],
    task: CommitTask,
    output: Path | None,
) -> Any:
    """A `Delayed` that runs `begin_writes` in this process, and then `writes` and `task`.

    Later writes of `output` wait for it once it is submitted. It calls `keep_template` when it is
    dropped or pickled.
    """
    # Importing Dask takes half a second.
    from hashfold.arrays.output.delayed_commit import DelayedCommit

    prefix = format_key_prefix(output)
    return DelayedCommit.create_graph(prefix, writes, begin_writes, keep_template, task)
