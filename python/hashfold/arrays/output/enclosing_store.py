"""Finds the root of a local Zarr store, so that all writers of a group lock and read that."""

import json
import os
from pathlib import Path

from hashfold import _native


def find_group_format(directory: Path) -> int | None:
    """`None` if `directory` is no Zarr group."""
    try:
        document = json.loads((directory / "zarr.json").read_bytes())
    except (OSError, ValueError):
        return 2 if os.path.exists(directory / ".zgroup") else None
    return 3 if isinstance(document, dict) and document.get("node_type") == "group" else None


def split_store_path(path: Path, zarr_format: int | None = None) -> tuple[Path, str]:
    """Returns the outermost store that has `path` as a group, and the group's path in it.

    `zarr_format` is that of the write. A store that has another one, or that this user cannot
    change, only happens to contain the directory.
    """
    root = resolved = _native.resolve_output(path)
    zarr_format = zarr_format or find_group_format(resolved)
    for parent in resolved.parents:
        if not parent.exists():
            continue
        parent_format = find_group_format(parent)
        if parent_format is None or zarr_format not in (None, parent_format):
            break
        if not os.access(parent, os.W_OK):
            break
        root, zarr_format = parent, parent_format
    return (path, "") if root == resolved else (root, str(resolved.relative_to(root)))
