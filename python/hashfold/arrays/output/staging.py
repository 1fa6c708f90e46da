"""What the writers of local files and directories share. The commit itself is in Rust."""

import contextlib
import os
import shutil
from collections.abc import Iterable, Iterator
from pathlib import Path

from hashfold import _native

# Of the entries that a local commit creates, which are no part of the output.
INTERNAL_PREFIXES = (".hashfold-", "hashfold-commit-")

# The inode, the size, and the modification time in seconds and nanoseconds. `None` if it is absent.
Identity = tuple[int, int, tuple[int, int]] | None


def read_file_identity(path: Path) -> Identity:
    try:
        status = path.stat()
    except (FileNotFoundError, NotADirectoryError):
        return None
    return status.st_ino, status.st_size, divmod(status.st_mtime_ns, 10**9)


def list_file_statuses(path: str) -> Iterator[tuple[str, os.stat_result]]:
    """Of the file `path`, or of the files below it."""
    with contextlib.suppress(FileNotFoundError):
        if not os.path.isdir(path):
            yield path, os.lstat(path)
            return
        for name in os.listdir(path):
            if not name.startswith(INTERNAL_PREFIXES):
                yield from list_file_statuses(f"{path}/{name}")


def read_tree_identities(paths: Iterable[Path]) -> dict[Path, Identity]:
    """Of the files at or below `paths`. A commit replaces nothing behind a link in a directory."""
    identities: dict[Path, Identity] = {}
    for path in paths:
        if not path.is_dir():
            identities[path] = read_file_identity(path)
        elif not path.is_symlink():
            with contextlib.suppress(FileNotFoundError):
                entries = (path / name for name in _native.list_output_names(str(path)))
                identities |= read_tree_identities(
                    entry for entry in entries if not entry.is_symlink()
                )
    return identities


def lock_output(path: Path) -> contextlib.closing[_native.Guard]:
    """Holds a lock file beside `path`, if the permissions and the file system allow one."""
    return contextlib.closing(_native.lock_output(path))


def remove_staging_directory(staged_path: Path, guard: _native.Guard | None) -> None:
    """The arguments are from `_native.create_staging_directory`. A Dask worker has no `guard`."""
    if guard is None:
        shutil.rmtree(staged_path.parents[1], ignore_errors=True)
    else:
        guard.close()
