"""Writes with `compute=False`, whose Dask variables are stored after the call has returned.

The call must publish a *template*, which is the output without those values, because a program may
fill it by other writes and never compute the result. If it does compute it, and the template is
still unchanged, the earlier output returns until the graph's last task commits the whole new one.
"""

import contextlib
import os
from collections.abc import Callable, Collection, Iterator
from pathlib import Path
from typing import Any

from hashfold import _native
from hashfold.arrays.output.staging import INTERNAL_PREFIXES
from hashfold.errors import HashfoldError
from hashfold.graph import format_file_version

# Tasks in other processes use these directories even after their graph is dropped here.
_exported_directories: dict[Path, _native.Guard] = {}


def create_missing_directory_error(directory: Path) -> HashfoldError:
    return HashfoldError(
        f"the staging directory {directory} is absent: its write has ended, or this Dask worker "
        "does not share the client's file system"
    )


def list_versions(path: str) -> Iterator[tuple[str, str]]:
    """Of the file `path`, or of the files below it."""
    with contextlib.suppress(FileNotFoundError):
        if not os.path.isdir(path):
            yield path, format_file_version(os.lstat(path))
            return
        for name in os.listdir(path):
            if not name.startswith(INTERNAL_PREFIXES):
                yield from list_versions(f"{path}/{name}")


class EarlierOutput:
    """Keeps the `changed_paths` of the output `root`, which a template is about to replace.

    Its callers hold the output's lock.
    """

    def __init__(self, root: Path, changed_paths: Collection[Path]) -> None:
        self._root = root
        self._copy, self._guard = _native.create_staging_directory(root)
        self._copies = [self._copy / path.relative_to(root) for path in changed_paths]
        for path, copy in zip(changed_paths, self._copies, strict=True):
            copy.parent.mkdir(parents=True, exist_ok=True)
            if os.path.lexists(path):
                _native.link_tree(path, copy)
        self._versions: dict[Path, dict[str, str]] = {}

    def record_template(self, paths: Collection[Path]) -> None:
        """Any later change under `paths` means that the template is in use."""
        self._versions = {path: dict(list_versions(str(path))) for path in paths}

    def withdraw_template(self) -> bool:
        """Returns whether the earlier output has replaced the template."""
        with contextlib.closing(self._guard):
            versions = self._versions.items()
            if any(dict(list_versions(str(path))) != expected for path, expected in versions):
                return False
            if self._copies:
                _native.commit_outputs([(self._copy, self._root)], self._copies, []).close()
            return True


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


def defer_commit(writes: Any, begin_writes: Callable[[], None], task: CommitTask) -> Any:
    """A `Delayed` that runs `begin_writes` in this process, and then `writes` and `task`."""
    # Importing Dask takes half a second.
    from hashfold.arrays.output.delayed_commit import DelayedCommit

    return DelayedCommit.create_graph(writes, begin_writes, task)
