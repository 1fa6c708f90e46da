"""Finds the files beside a GeoTIFF from which GDAL reads its coordinates, `nodata` and mask."""

import contextlib
import posixpath

from hashfold.arrays.expressions.storage import StoredFile
from hashfold.arrays.input.file_systems import NodeFileSystem, TreeFileSystem
from hashfold.arrays.input.listing import LOCAL_FILE_SYSTEM, find_entry

TIFF_SIGNATURES = (b"II*\0", b"MM\0*", b"II+\0", b"MM\0+")
# `store_dataset` hides a sidecar by this prefix, so that it is not opened as a dataset.
HIDDEN_PREFIX = "."


def list_suffixes(extension: str) -> list[str]:
    """Each replaces the image's `extension`, such as `.tif`."""
    added = [extension + item for item in (".aux.xml", ".aux", ".msk")]
    world_files = [f".{extension[1]}{extension[-1]}w", f"{extension}w"] if extension[1:] else []
    replacing = [*world_files, ".wld", ".tab", ".aux", ".xml"]
    return list(dict.fromkeys([*added, *map(str.lower, replacing), *map(str.upper, replacing)]))


def find_sidecars(image: StoredFile) -> dict[str, StoredFile]:
    """By the suffix that replaces the image's extension."""
    file_system = image.file_system or LOCAL_FILE_SYSTEM
    directory, name = posixpath.split(image.path)
    stem, extension = posixpath.splitext(name)
    is_tree = isinstance(file_system, TreeFileSystem)
    # A blob has no directory, and the query of a URL is valid for one file.
    if (is_tree and not directory) or ("://" in directory and "?" in image.path):
        return {}
    sidecars: dict[str, StoredFile] = {}
    if isinstance(file_system, NodeFileSystem):
        suffixes = set(map(str.lower, list_suffixes(extension)))
        for prefix in [HIDDEN_PREFIX + stem, stem] if is_tree else [stem]:
            for entry_name, file in file_system.scan_directory(directory, prefix).items():
                if file and (suffix := entry_name.removeprefix(prefix)).lower() in suffixes:
                    sidecars[suffix] = file
        return sidecars
    for suffix in list_suffixes(extension):
        with contextlib.suppress(FileNotFoundError):
            if file := find_entry(file_system, posixpath.join(directory, stem + suffix)):
                sidecars[suffix] = file
    return sidecars
