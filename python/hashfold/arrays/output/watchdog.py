"""A process that withdraws its parent's pending templates if the parent is killed.

Its standard input is the NUL-terminated paths of their records, and ends when the parent does. It
imports the package only then, so that it costs little in a program that ends normally.
"""

import contextlib
import fcntl
import os
import sys
from pathlib import Path

# From `LOCK_NAME` in `crates/client/src/commit/locks.rs`.
LOCK_NAME = "lock"
# Beside a record. It tells readers that the holder of the lock is not the template's program.
CRASH_MARKER_NAME = "crashed"


def lock_staging_directories(records: list[Path]) -> None:
    """Until this process ends, so that no other writer removes them as abandoned."""
    locked_inodes = set()
    for record in records:
        with contextlib.suppress(OSError):
            record.with_name(CRASH_MARKER_NAME).touch()
        # The directory was removed, or its file system has no locks.
        with contextlib.suppress(OSError):
            path = record.parents[1] / LOCK_NAME
            # The directories of one process share a lock file.
            if (inode := ((status := path.stat()).st_dev, status.st_ino)) not in locked_inodes:
                fcntl.flock(os.open(path, os.O_WRONLY), fcntl.LOCK_EX)
                locked_inodes.add(inode)


def main() -> None:
    paths = (Path(os.fsdecode(item)) for item in sys.stdin.buffer.read().split(b"\0")[:-1])
    if records := [path for path in paths if path.exists()]:
        lock_staging_directories(records)
        from hashfold.arrays.output.deferred_writes import withdraw_recorded_templates

        withdraw_recorded_templates(records)


if __name__ == "__main__":
    main()
