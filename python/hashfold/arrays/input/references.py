"""Presents kerchunk's references as a Zarr store, whose chunks are ranges of the original files."""

import base64
import json
from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path
from typing import Any

import xarray as xr
from fsspec.implementations import reference

from hashfold import _native
from hashfold.arrays.expressions.storage import Chunk, StoredFile
from hashfold.arrays.input.file_systems import NodeFileSystem, TreeFileSystem
from hashfold.arrays.input.listing import LOCAL_FILE_SYSTEM, Matcher, convert_read_errors
from hashfold.arrays.input.netcdf import CLASSIC_SIGNATURES, HDF5_SIGNATURE, open_netcdf
from hashfold.arrays.input.versions import read_version
from hashfold.errors import InvalidInputError

ROOT_PATH = "references"


def is_reference_file(file: StoredFile) -> bool:
    """Whether `file` is named `*.json`, and describes a Zarr group as kerchunk does."""
    if not file.path.lower().endswith(".json"):
        return False
    try:
        match json.loads(read_version(file)):
            case {"version": _, "refs": _} | {".zgroup": _} | {"zarr.json": _}:
                return True
    except ValueError:
        pass
    return False


def create_storage_error(file: StoredFile) -> InvalidInputError:
    return InvalidInputError(
        f"{file.path} holds kerchunk references, whose data would not be part of a stored tree; "
        "store the files that they name, or open the references by their path or URL"
    )


def read_classic_attributes(file: StoredFile) -> dict[Any, Any]:
    """By variable. Empty unless `file` is a NetCDF-3 file."""
    if read_version(file, 0, 4) not in CLASSIC_SIGNATURES:
        return {}
    with open_netcdf(file, "") as container:
        return {name: item.attrs for name, item in container.dataset.variables.items()}


def find_first_url(entries: Iterable[Any]) -> str | None:
    """Returns `None` if all of the references in `entries` are inlined."""
    return next((entry[0] for entry in entries if isinstance(entry, list | tuple)), None)


class ReferenceFileSystem(NodeFileSystem):
    """All files have the same `version`, which is the hash of the references."""

    protocol = "kerchunk"

    def __init__(self, file: StoredFile, storage_options: Mapping[str, Any]) -> None:
        super().__init__()
        # Its URLs would name whatever the reader's machine has at those paths.
        if isinstance(file.file_system, TreeFileSystem):
            raise create_storage_error(file)
        contents = read_version(file)
        self._version = _native.hash_blob(contents)
        # This only expands the templates, and reads no file.
        expander = reference.ReferenceFileSystem(
            json.loads(contents), fs=LOCAL_FILE_SYSTEM, skip_instance_cache=True
        )
        self._references = {f"{ROOT_PATH}/{key}": item for key, item in expander.references.items()}
        self._first_url = find_first_url(self._references.values())
        self._directories: dict[str, dict[str, None]] = {}
        for path in self._references:
            while (parts := path.rpartition("/"))[0]:
                path = parts[0]
                self._directories.setdefault(path, {})[parts[2]] = None
        self._matcher = Matcher([], storage_options)
        self._targets: dict[str, StoredFile] = {}
        self._classic_attributes: dict[str, dict[Any, Any]] = {}

    def _find_target(self, url: str) -> StoredFile:
        if url not in self._targets:
            with convert_read_errors():
                files = [match.file for match in self._matcher.find_matches(url)]
            if len(files) != 1 or files[0] is None:
                raise InvalidInputError(f"the reference {url!r} does not name one file")
            self._targets[url] = files[0]
        return self._targets[url]

    def has_netcdf_target(self) -> bool:
        """Judges by the first original file. References that name none are taken for NetCDF."""
        if self._first_url is None:
            return True
        header = read_version(self._find_target(self._first_url), 0, len(HDF5_SIGNATURE))
        return header.startswith((b"CDF", HDF5_SIGNATURE))

    def restore_markers(self, path: str, variable: xr.Variable) -> None:
        """Of the array at `path`. kerchunk makes NetCDF-3's `missing_value` the only fill value."""
        if "_FillValue" not in variable.attrs or "missing_value" in variable.attrs:
            return
        entries = (self._references.get(f"{path}/{key}") for key in self._directories.get(path, ()))
        array_url = find_first_url(entries)
        original: Mapping[Any, Any] = {}
        is_original_known = False
        # Inlined values name no file, but another array's file usually has the same variable.
        if (url := array_url or self._first_url) is not None:
            if url not in self._classic_attributes:
                self._classic_attributes[url] = read_classic_attributes(self._find_target(url))
            attributes, name = self._classic_attributes[url], path.rpartition("/")[2]
            original = attributes.get(name, {})
            is_original_known = bool(array_url) or not attributes or name in attributes
        # Without the original attributes, the default fill value of floats is taken as missing.
        if "missing_value" in original or (not is_original_known and variable.dtype.kind == "f"):
            variable.attrs["missing_value"] = variable.attrs.pop("_FillValue")
            variable.attrs |= {key: original[key] for key in ("_FillValue",) if key in original}

    def locate_chunk(self, file: StoredFile) -> Chunk:
        """In the original file, unless the references include the contents."""
        if not isinstance(entry := self._references[file.path], list | tuple):
            return Chunk(file, 0, file.size)
        target = self._find_target(entry[0])
        offset, size = entry[1:] or (0, target.size)
        if not 0 <= offset <= offset + size <= target.size:
            raise InvalidInputError(f"the reference {entry} exceeds the file's {target.size} bytes")
        return Chunk(target, offset, size)

    def is_immutable(self, file: StoredFile) -> bool:
        return not isinstance(self._references[file.path], list | tuple)

    def _decode_contents(self, path: str) -> bytes:
        entry = self._references[path]
        text = json.dumps(entry) if isinstance(entry, dict) else entry
        contents: bytes = text.encode() if isinstance(text, str) else text
        return base64.b64decode(contents[7:]) if contents.startswith(b"base64:") else contents

    def find_entry(self, path: str) -> StoredFile | None:
        if path in self._directories:
            return None
        if (entry := self._references.get(path)) is None:
            raise FileNotFoundError(self.unstrip_protocol(path))
        if isinstance(entry, list | tuple):
            size = entry[2] if entry[1:] else self._find_target(entry[0]).size
        else:
            size = len(self._decode_contents(path))
        return StoredFile(path, size, self._version, self)

    def scan_directory(self, path: str, prefix: str = "") -> dict[str, StoredFile | None]:
        names = (name for name in self._directories.get(path, ()) if name.startswith(prefix))
        return {name: self.find_entry(f"{path}/{name}") for name in names}

    def read_range(self, file: StoredFile, start: int, end: int) -> bytes:
        target, offset, _, _ = self.locate_chunk(file)
        if target is file:
            return self._decode_contents(file.path)[start:end]
        assert isinstance(target, StoredFile)
        return read_version(target, offset + start, offset + end)

    def get(self, paths: Sequence[str], local_paths: Sequence[str]) -> None:
        for path, local_path in zip(paths, local_paths, strict=True):
            Path(local_path).write_bytes(self.cat_file(path))
