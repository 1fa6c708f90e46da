"""Publishes a graph file and its blobs through the commit routine of local outputs."""

import contextlib
from collections.abc import Mapping
from pathlib import Path

from hashfold import _native


def commit_blobs(directory: Path, blobs: Mapping[str, bytes]) -> None:
    """Adds `blobs`, by file name, to `directory`. Its other files stay."""
    changed_blobs = {
        name: contents
        for name, contents in blobs.items()
        if not (path := directory / name).is_file() or path.read_bytes() != contents
    }
    if not changed_blobs:
        return
    staged_path, guard = _native.create_staging_directory(directory)
    with contextlib.closing(guard):
        staged_path.mkdir()
        for name, contents in changed_blobs.items():
            (staged_path / name).write_bytes(contents)
        with contextlib.closing(_native.lock_output(directory)):
            # One rename publishes a new directory.
            replaced_paths = [] if directory.exists() else [staged_path]
            retired_entries = _native.commit_outputs(
                [(staged_path, directory)], replaced_paths, [], {}
            )
        retired_entries.close()


def commit_graph_file(
    path: Path, contents: bytes, blob_directory: Path, blobs: Mapping[str, bytes]
) -> None:
    """`blobs` are named by their hashes, so committing them first changes no earlier graph."""
    # That package imports `hashfold.graph`, which imports this module.
    from hashfold.arrays.output.staged_files import stage_files

    # A pipe, a device or an unlinked file has no directory entry to replace.
    is_stream = path.exists() and not (path.is_file() and path.stat().st_nlink > 0)
    with (
        contextlib.nullcontext([path]) if is_stream else stage_files([path], keeps_contents=False)
    ) as [output_path]:
        commit_blobs(blob_directory, blobs)
        output_path.write_bytes(contents)
