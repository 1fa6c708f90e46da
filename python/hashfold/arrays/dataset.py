"""Opens NetCDF and Zarr files as lazy xarray datasets."""

import contextlib
import functools
import importlib.metadata
import io
import os
import pickle
from collections.abc import Callable, Iterable, Iterator, Mapping
from glob import has_magic
from pathlib import Path
from typing import Any, cast

import fsspec
import pandas as pd
import xarray as xr
from fsspec import AbstractFileSystem

from hashfold import _native
from hashfold.arrays import kernels, xarray_hooks, xclim_hooks  # noqa: F401 (installs its hook)
from hashfold.arrays.cache import FileCache, open_cache
from hashfold.arrays.combining import Combiner, Part
from hashfold.arrays.comparison import Comparer
from hashfold.arrays.decoding import decode_dataset
from hashfold.arrays.indexing import MIN_PARALLEL_FILE_COUNT, index_files
from hashfold.arrays.netcdf import open_netcdf
from hashfold.arrays.remote import add_fingerprint, describe_file, get_content_hash, hash_file
from hashfold.arrays.storage import StoredFile
from hashfold.arrays.zarr_store import open_zarr
from hashfold.errors import InvalidInputError
from hashfold.graph import StrPath

# The other parameters of `xarray.open_mfdataset`, by what uses them.
DECODER_SWITCHES = (
    "concat_characters",
    "decode_coords",
    "decode_timedelta",
    "decode_times",
    "mask_and_scale",
)
DECODING_OPTIONS = (*DECODER_SWITCHES, "drop_variables", "use_cftime")
ZARR_OPTIONS = ("group", "use_zarr_fill_value_as_mask", "zarr_format")
COMBINING_OPTIONS = ("combine_attrs", "compat", "coords", "data_vars", "join")
# These only choose how xarray reads.
IGNORED_OPTIONS = ("cache", "consolidated", "engine", "inline_array", "lock", "parallel")
OPTION_CHOICES = {
    "combine": ("by_coords", "nested"),
    "compat": ("broadcast_equals", "equals", "no_conflicts", "override"),
    "coords": ("all", "different", "minimal"),
    "data_vars": ("all", "different", "minimal"),
    "join": ("exact", "inner", "left", "outer", "override", "right"),
}


class DatasetPickler(pickle.Pickler):
    """Leaves out the file, whose file system may hold credentials."""

    def persistent_id(self, value: Any) -> bool | None:
        return isinstance(value, StoredFile) or None


class DatasetUnpickler(pickle.Unpickler):
    def __init__(self, contents: bytes, file: StoredFile) -> None:
        super().__init__(io.BytesIO(contents))
        self._file = file

    def persistent_load(self, _id: Any) -> StoredFile:
        return self._file


def select_options(options: Mapping[str, Any], names: Iterable[str]) -> dict[str, Any]:
    return {name: options[name] for name in names if options.get(name) is not None}


def normalize_options(options: dict[str, Any]) -> dict[str, Any]:
    options = (options.pop("backend_kwargs", None) or {}) | options
    if options.pop("decode_cf", None) is False:
        options |= dict.fromkeys(DECODER_SWITCHES, False)
    known_names = {
        *DECODING_OPTIONS,
        *ZARR_OPTIONS,
        *COMBINING_OPTIONS,
        *IGNORED_OPTIONS,
        "combine",
    }
    if unknown_names := sorted(options.keys() - known_names):
        raise InvalidInputError(f"open_dataset does not support the options {unknown_names}")
    for name, choices in OPTION_CHOICES.items():
        if isinstance(options.get(name), str) and options[name] not in choices:
            raise InvalidInputError(f"{name}={options[name]!r} is not one of {choices}")
    return options


def normalize_concat_dim(concat_dim: Any) -> Any:
    if isinstance(concat_dim, list | tuple):
        if len(concat_dim) != 1:
            raise InvalidInputError(f"concat_dim has {len(concat_dim)} dimensions, expected 1")
        [concat_dim] = concat_dim
    if isinstance(concat_dim, pd.Index) and concat_dim.name is None:
        return concat_dim.rename("concat_dim")
    return concat_dim


@contextlib.contextmanager
def name_file(path: str) -> Iterator[None]:
    """The libraries' errors do not say which of many files they are about."""
    try:
        yield
    except Exception as error:
        error.add_note(f"while opening {path}")
        raise


def open_file(file: StoredFile, options: Mapping[str, Any], cache: FileCache) -> xr.Dataset:
    """Opening a NetCDF-4 file takes about 15 ms, and loading its cached dataset about 0.5 ms."""
    if contents := cache.find_value(file):
        return cast(xr.Dataset, DatasetUnpickler(contents, file).load())
    with open_netcdf(file, options.get("group", "").strip("/")) as container:
        dataset = decode_dataset(container, select_options(options, DECODING_OPTIONS))
    if (content_hash := get_content_hash(file)) and content_hash != hash_file(file.path):
        raise InvalidInputError(f"{file.path} changed while it was opened; open it again")
    stream = io.BytesIO()
    DatasetPickler(stream).dump(dataset)
    cache.store_value(file, stream.getvalue())
    return dataset


def cache_files(
    files: Iterable[StoredFile], options: dict[str, Any], topic: str, kernels_hash: str
) -> None:
    """The work of one process of `index_files`."""
    kernels.pin_kernels(kernels_hash)
    with open_cache(topic) as cache:
        for file in files:
            open_file(file, options, cache)


def open_parts(
    matches: list[tuple[AbstractFileSystem, str]], options: dict[str, Any]
) -> Iterator[Part]:
    options_hash = _native.hash_blob(pickle.dumps(options))
    topic = f"{describe_libraries()} {kernels.get_pinned_hash()} {options_hash}"
    with open_cache(topic) as cache:
        files = [
            None if system.isdir(path) else add_fingerprint(describe_file(system, path), cache)
            for system, path in matches
        ]
        uncached_files = [
            file
            for file in files
            if file and file.file_system is None and file.fingerprint and not cache.find_value(file)
        ]
        # The first file shows whether the cache takes entries of this kind.
        if len(uncached_files) > MIN_PARALLEL_FILE_COUNT:
            with name_file(uncached_files[0].path):
                open_file(uncached_files[0], options, cache)
            if cache.find_value(uncached_files[0]):
                index_files(uncached_files[1:], options, topic)
        for (file_system, path), file in zip(matches, files, strict=True):
            with name_file(path):
                if file is not None:
                    dataset = open_file(file, options, cache)
                else:
                    with open_zarr(
                        file_system, path, select_options(options, ZARR_OPTIONS)
                    ) as store:
                        dataset = decode_dataset(store, select_options(options, DECODING_OPTIONS))
            is_local = "local" in file_system.protocol
            dataset.encoding["source"] = path if is_local else file_system.unstrip_protocol(path)
            yield Part(path, dataset)


@functools.cache
def describe_libraries() -> str:
    """Identifies the code that a cached dataset depends on, including edits to this package."""
    versions = [
        importlib.metadata.version(name) for name in ("cftime", "numpy", "pandas", "xarray")
    ]
    sources = b"".join(path.read_bytes() for path in sorted(Path(__file__).parent.glob("*.py")))
    return " ".join([*versions, _native.hash_blob(sources)])


def expand_paths(
    paths: Iterable[StrPath], storage_options: Mapping[str, Any]
) -> Iterator[tuple[AbstractFileSystem, str]]:
    for pattern in (os.fspath(path) for path in paths):
        file_system, path = fsspec.url_to_fs(pattern, **storage_options)
        file_system.invalidate_cache()
        is_pattern = has_magic(path) and not file_system.exists(path)
        matches = sorted(file_system.glob(path)) if is_pattern else [path.rstrip("/")]
        if not matches:
            raise FileNotFoundError(f"no file matches {pattern!r}")
        yield from ((file_system, match) for match in matches)


def open_dataset(
    paths: StrPath | Iterable[StrPath],
    *,
    chunks: Mapping[Any, Any] | int | str | None = None,
    concat_dim: Any = None,
    preprocess: Callable[[xr.Dataset], xr.Dataset] | None = None,
    storage_options: Mapping[str, Any] | None = None,
    **options: Any,
) -> xr.Dataset:
    """Opens NetCDF-3, NetCDF-4, Zarr v2 or Zarr v3 data, given as paths, URLs or glob patterns.

    It contacts no cluster. Each file is decoded by its own CF attributes and passed to
    `preprocess`. Files are then combined by their coordinates, or stacked in order along
    `concat_dim`. A variable without the combined dimension gains it if it differs between files.

    `chunks` overrides the block that one step handles. `storage_options` go to fsspec, and
    `options`, such as `drop_variables` and `decode_times`, are those of `xarray.open_mfdataset`.
    """
    options = normalize_options(options)
    concat_dim = normalize_concat_dim(concat_dim)
    patterns = [paths] if isinstance(paths, str | os.PathLike) else paths
    matches = list(expand_paths(patterns, storage_options or {}))
    if not matches:
        raise FileNotFoundError("paths is empty")
    file_options = select_options(options, (*DECODING_OPTIONS, *ZARR_OPTIONS))
    parts = []
    for path, dataset in open_parts(matches, file_options):
        if chunks and xarray_hooks.is_lazy(dataset):
            requests = (
                chunks if isinstance(chunks, Mapping) else dict.fromkeys(dataset.dims, chunks)
            )
            dataset = dataset.chunk({dim: requests[dim] for dim in dataset.dims if dim in requests})
        with name_file(path):
            result: Any = preprocess(dataset) if preprocess else dataset
        parts.append(
            Part(path, result.to_dataset() if isinstance(result, xr.DataArray) else result)
        )
    with open_cache("chunks") as cache:
        combiner = Combiner(Comparer(cache), **select_options(options, COMBINING_OPTIONS))
        return combiner.combine_parts(parts, concat_dim, options.get("combine") == "nested")
