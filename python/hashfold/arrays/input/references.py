"""Presents kerchunk's references as a Zarr store, whose chunks are ranges of the original files."""

import base64
import functools
import json
import re
from collections.abc import Iterable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import h5py
import numpy as np
import xarray as xr
from fsspec.implementations import reference

from hashfold import _native
from hashfold.arrays.expressions.storage import Chunk, StoredFile
from hashfold.arrays.input.conventions import PACKING_ATTRIBUTES, RANGE_ATTRIBUTES, parse_numbers
from hashfold.arrays.input.file_systems import NodeFileSystem, TreeFileSystem
from hashfold.arrays.input.listing import LOCAL_FILE_SYSTEM, Matcher, convert_read_errors
from hashfold.arrays.input.netcdf import CLASSIC_SIGNATURES, HDF5_SIGNATURE, open_hdf5, open_netcdf
from hashfold.arrays.input.versions import open_version, read_version
from hashfold.errors import InvalidInputError

ROOT_PATH = "references"
LOOKUP_THREAD_COUNT = 64
CLASSIC_NUMBER_DTYPES = ("|i1", ">i2", ">i4", ">f4", ">f8")
# As NumPy prints an integer or an array of them.
INTEGERS_PATTERN = re.compile(r"-?\d+|\[[-\d ]+\]")
OMITTED_MARKER_MESSAGE = (
    "the references inline its values, and only the original file's missing_value and _FillValue "
    "tell which are missing; create them with inline_threshold=0, or pass mask_and_scale=False"
)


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


def read_implicit_markers(file: StoredFile, path: str) -> list[Any] | None:
    """The HDF5 fill value of the dataset `path`, if kerchunk takes it for an absent `_FillValue`.

    Returns `None` unless `file` is an HDF5 file that has the dataset.
    """
    if read_version(file, 0, len(HDF5_SIGNATURE)) != HDF5_SIGNATURE:
        return None
    with open_version(file) as stream, open_hdf5(stream) as hdf5:
        if not isinstance(dataset := hdf5.get(path), h5py.Dataset):
            return None
        has_own_rule = any(key == "_FillValue" or "_Netcdf4" in key for key in dataset.attrs)
        is_time = "since" in str(dataset.attrs.get("units"))
        return [] if has_own_rule or is_time else [dataset.fillvalue]


def find_first_url(entries: Iterable[Any]) -> str | None:
    """Returns `None` if all of the references in `entries` are inlined."""
    return next((entry[0] for entry in entries if isinstance(entry, list | tuple)), None)


def find_targets(
    entries: Iterable[Any], storage_options: Mapping[str, Any]
) -> dict[str, StoredFile | Exception]:
    """The present version of each file that `entries` name. An error fails only that file's use.

    A later lookup could not detect a change, since a replacement may have an older timestamp.
    """
    urls = [*dict.fromkeys(entry[0] for entry in entries if isinstance(entry, list | tuple))]
    matcher = Matcher(urls, storage_options)

    def find_target(url: str) -> StoredFile | Exception:
        try:
            with convert_read_errors():
                files = [match.file for match in matcher.find_matches(url)]
        except Exception as error:
            return error
        if len(files) != 1 or files[0] is None:
            return InvalidInputError(f"the reference {url!r} does not name one file")
        return files[0]

    # The first lookup selects the way to a bucket, and lists the directory for the others.
    targets = [*map(find_target, urls[:1])]
    with ThreadPoolExecutor(LOOKUP_THREAD_COUNT) as pool:
        targets += pool.map(find_target, urls[1:])
    return dict(zip(urls, targets, strict=True))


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
        self._targets = find_targets(self._references.values(), storage_options)
        self._classic_attributes: dict[str, dict[Any, Any]] = {}

    def _find_target(self, url: str) -> StoredFile:
        if isinstance(target := self._targets[url], Exception):
            raise target
        return target

    def has_netcdf_target(self) -> bool:
        """Judges by the first original file. References that name none are taken for NetCDF."""
        if self._first_url is None:
            return True
        header = read_version(self._find_target(self._first_url), 0, len(HDF5_SIGNATURE))
        return header.startswith((b"CDF", HDF5_SIGNATURE))

    def _may_be_classic(self, path: str) -> bool:
        """Whether the array at `path` has numbers as NetCDF-3 stores them."""
        if f"{path}/.zarray" not in self._references:
            return False
        metadata = json.loads(self._decode_contents(f"{path}/.zarray"))
        return metadata["dtype"] in CLASSIC_NUMBER_DTYPES

    def _find_array_url(self, path: str) -> str | None:
        keys = self._directories.get(path, ())
        return find_first_url(self._references.get(f"{path}/{key}") for key in keys)

    @functools.cached_property
    def _array_urls(self) -> list[str]:
        """The first file of each array. Merged references have arrays of several files."""
        urls = (self._first_url, *map(self._find_array_url, self._directories))
        return [*dict.fromkeys(filter(None, urls))]

    def _list_source_urls(self, path: str) -> list[str]:
        """Inlined values name no file, but another array's file usually has the same variable."""
        return [url] if (url := self._find_array_url(path)) else self._array_urls

    def _find_original_attributes(self, path: str) -> Mapping[Any, Any] | None:
        """Of the array at `path`. Empty unless its file is NetCDF-3, and `None` if it has none."""
        name, urls = path.rpartition("/")[2], self._list_source_urls(path)
        urls = urls if self._may_be_classic(path) else urls[:1]
        for url in urls:
            if url not in self._classic_attributes:
                self._classic_attributes[url] = read_classic_attributes(self._find_target(url))
            if name in (attributes := self._classic_attributes[url]):
                return attributes[name]  # type: ignore[no-any-return]
        has_other_format = not all(self._classic_attributes[url] for url in urls)
        return {} if has_other_format or self._find_array_url(path) else None

    def _has_hdf5_metadata(self, path: str, variable: xr.Variable) -> bool:
        """kerchunk gives an array of NetCDF-3 no filters, and writes other attributes as text."""
        keys = variable.attrs.keys() - {"_FillValue", *PACKING_ATTRIBUTES, *RANGE_ATTRIBUTES}
        filters = json.loads(self._decode_contents(f"{path}/.zarray")).get("filters")
        return bool(filters) or not all(isinstance(variable.attrs[key], str) for key in keys)

    def restore_ranges(self, path: str, variable: xr.Variable) -> None:
        """kerchunk writes NetCDF-3's attributes as text, but a range's type decides its unit."""
        for key in RANGE_ATTRIBUTES:
            if isinstance(text := variable.attrs.get(key), str) and self._may_be_classic(path):
                if (original := self._find_original_attributes(path)) is not None:
                    variable.attrs[key] = original.get(key, text)
                elif INTEGERS_PATTERN.fullmatch(text):
                    variable.attrs[key] = np.array(parse_numbers(text), np.int64)

    def _restore_classic_markers(self, path: str, variable: xr.Variable) -> bool:
        """kerchunk makes NetCDF-3's `missing_value` the only fill value."""
        if "_FillValue" not in variable.attrs or "missing_value" in variable.attrs:
            return True
        original = self._find_original_attributes(path)
        if original is not None and "missing_value" in original:
            variable.attrs["missing_value"] = variable.attrs.pop("_FillValue")
            variable.attrs |= {key: original[key] for key in ("_FillValue",) if key in original}
        if original is not None or not self._may_be_classic(path):
            return True
        if self._has_hdf5_metadata(path, variable):
            return True
        values, marker = variable.to_numpy(), variable.attrs["_FillValue"]
        return bool(((values == marker) | (values != values)).all())

    def _remove_hdf5_default(self, path: str, variable: xr.Variable) -> bool:
        """kerchunk makes HDF5's fill value a marker, unless netCDF wrote the variable."""
        marker = variable.attrs.get("_FillValue")
        # This spares NetCDF-4 files, whose dimensions have names, the requests for their headers.
        is_plain = any(str(dim).startswith("phony_dim_") for dim in variable.dims)
        if variable.dtype.kind not in "iuf" or marker is None or not (marker == 0 or is_plain):
            return True
        files = map(self._find_target, self._list_source_urls(path))
        results = (read_implicit_markers(file, path.removeprefix(ROOT_PATH)) for file in files)
        if (markers := next((item for item in results if item is not None), None)) is None:
            # An array that names a file keeps its marker, although it was renamed.
            if marker != 0 or self._find_array_url(path) or self._find_original_attributes(path):
                return True
            return bool(variable.to_numpy().all())
        if marker in markers:
            del variable.attrs["_FillValue"]
        return True

    def restore_markers(self, path: str, variable: xr.Variable) -> bool:
        """Of the array at `path`. Returns `False` if it needs an original file, and has none."""
        is_known = self._restore_classic_markers(path, variable)
        is_known &= self._remove_hdf5_default(path, variable)
        # JSON has no `float`, whose markers `describe_masking` also takes in decimal notation.
        markers = np.asarray(variable.attrs.get("missing_value", ""))
        if variable.dtype.name == markers.dtype.name == "float64":
            with np.errstate(over="ignore"):
                if ((narrow := markers.astype(np.float32)) == markers).all():
                    variable.attrs["missing_value"] = narrow[()]
        return is_known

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
