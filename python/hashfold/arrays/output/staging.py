"""What the writers of local files and directories share. The commit itself is in Rust."""

import contextlib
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


def lock_output(path: Path) -> contextlib.closing[_native.Guard]:
    """Holds a lock file beside `path`, if the permissions and the file system allow one."""
    return contextlib.closing(_native.lock_output(path))
