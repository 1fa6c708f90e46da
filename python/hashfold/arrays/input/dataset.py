"""Opens NetCDF, Zarr, GRIB2, GeoTIFF and Parquet files as lazy xarray datasets."""

import contextlib
import pickle
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from typing import Any, cast

import numpy as np
import pandas as pd
import xarray as xr
from fsspec.implementations.local import LocalFileSystem
from zarr.abc.store import Store

from hashfold import _native
from hashfold.arrays.compat import xarray_hooks
from hashfold.arrays.expressions.storage import StoredFile
from hashfold.arrays.input import references, series
from hashfold.arrays.input.cache import FileCache, describe_libraries, open_cache
from hashfold.arrays.input.combining import Combiner, Part
from hashfold.arrays.input.comparison import Comparer
from hashfold.arrays.input.decoding import decode_dataset
from hashfold.arrays.input.file_systems import NodeFileSystem
from hashfold.arrays.input.geotiff import TIFF_SIGNATURES, open_geotiff
from hashfold.arrays.input.grib import GRIB_OPTIONS, open_grib
from hashfold.arrays.input.indexing import MIN_PARALLEL_FILE_COUNT, index_files
from hashfold.arrays.input.listing import Match, convert_read_errors, expand_paths, is_result_tree
from hashfold.arrays.input.netcdf import HDF5_SIGNATURE, open_netcdf
from hashfold.arrays.input.parquet import TABLE_KEY, open_parquet
from hashfold.arrays.input.tables import complete_tables, parse_partitions
from hashfold.arrays.input.versions import add_fingerprints, check_content_hash, read_version
from hashfold.arrays.input.zarr_store import open_zarr
from hashfold.arrays.output import hooks  # noqa: F401 (it installs its hooks)
from hashfold.arrays.output.encodings import widen_encodings
from hashfold.arrays.output.legacy_backups import check_templates
from hashfold.arrays.planning import kernels
from hashfold.client import Client
from hashfold.errors import InvalidInputError
from hashfold.graph import StrPath
from hashfold.published import open_result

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
IGNORED_OPTIONS = (
    "cache",
    "consolidated",
    "engine",
    "indexpath",
    "inline_array",
    "lock",
    "parallel",
)
OPTION_CHOICES = {
    "combine": ("by_coords", "nested"),
    "compat": ("broadcast_equals", "equals", "no_conflicts", "override"),
    "coords": ("all", "different", "minimal"),
    "data_vars": ("all", "different", "minimal"),
    "join": ("exact", "inner", "left", "outer", "override", "right"),
}
# A bulletin's heading may precede the first GRIB message.
HEADER_BYTES = 256


def select_options(options: Mapping[str, Any], names: Iterable[str]) -> dict[str, Any]:
    return {name: options[name] for name in names if options.get(name) is not None}


def normalize_options(options: dict[str, Any]) -> dict[str, Any]:
    options = (options.pop("backend_kwargs", None) or {}) | options
    if options.pop("decode_cf", None) is False:
        options |= dict.fromkeys(DECODER_SWITCHES, False)
    known_names = {
        *DECODING_OPTIONS,
        *ZARR_OPTIONS,
        *GRIB_OPTIONS,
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


@convert_read_errors()
def open_file(file: StoredFile, options: Mapping[str, Any], cache: FileCache) -> xr.Dataset:
    """Opening a NetCDF-4 file takes about 15 ms, and loading its cached dataset about 0.5 ms."""
    if contents := cache.find_value(file):
        return cast(xr.Dataset, series.decode_value(contents, [file]))
    header = read_version(file, 0, HEADER_BYTES)
    if header.startswith(TIFF_SIGNATURES):
        # It is not cached, since files beside it may describe it too.
        return open_geotiff(file, options)
    if header.startswith(b"PAR1"):
        dataset = open_parquet(file, options)
    elif b"GRIB" in header and not header.startswith((b"CDF", HDF5_SIGNATURE)):
        dataset = open_grib(file, options)
    else:
        with open_netcdf(file, options.get("group", "").strip("/")) as container:
            dataset = decode_dataset(container, select_options(options, DECODING_OPTIONS))
    check_content_hash(file)
    cache.store_value(file, series.encode_value(dataset, [file]))
    return dataset


@convert_read_errors()
def open_references(file: StoredFile, storage_options: Mapping[str, Any] | None) -> Match:
    with name_file(file.path):
        file_system = references.ReferenceFileSystem(file, storage_options or {})
    return Match(file_system, references.ROOT_PATH, None)


def cache_files(
    files: Iterable[StoredFile],
    options: dict[str, Any],
    topic: str,
    kernels_hash: str,
    client_arguments: dict[str, Any] | None,
) -> None:
    """The work of one process of `index_files`."""
    kernels.pin_kernels(kernels_hash)
    if client_arguments is not None:
        Client(**client_arguments)
    with open_cache(topic) as cache:
        for file in files:
            open_file(file, options, cache)


@dataclass(frozen=True)
class Opener:
    """Opens single files and Zarr stores. The topic of `cache` covers `options`."""

    options: dict[str, Any]
    cache: FileCache
    chunks: Any
    concat_dim: Any
    preprocess: Callable[[xr.Dataset], xr.Dataset] | None

    def index_files(self, files: Sequence[StoredFile]) -> list[StoredFile]:
        """Returns `files` with their fingerprints. If many are new, it caches them in parallel."""
        files = add_fingerprints(files, self.cache)
        uncached_files = [
            file
            for file in (files if len(files) > MIN_PARALLEL_FILE_COUNT else ())
            if isinstance(file.file_system, NodeFileSystem | None)
            and file.fingerprint
            and not self.cache.find_value(file)
        ]
        # The first file shows whether the cache takes entries of this kind.
        if len(uncached_files) > MIN_PARALLEL_FILE_COUNT:
            with name_file(uncached_files[0].path):
                open_file(uncached_files[0], self.options, self.cache)
            if self.cache.find_value(uncached_files[0]):
                index_files(uncached_files[1:], self.options, self.cache.topic)
        return files

    def _prepare_part(self, file_system: Any, path: str, dataset: xr.Dataset) -> Part:
        is_local = file_system is None or "local" in file_system.protocol
        dataset.encoding["source"] = path if is_local else file_system.unstrip_protocol(path)
        if (chunks := self.chunks) and xarray_hooks.is_lazy(dataset):
            requests = (
                chunks if isinstance(chunks, Mapping) else dict.fromkeys(dataset.dims, chunks)
            )
            dataset = dataset.chunk({dim: requests[dim] for dim in dataset.dims if dim in requests})
        result: Any = self.preprocess(dataset) if self.preprocess else dataset
        return Part(path, result.to_dataset() if isinstance(result, xr.DataArray) else result)

    def _open_file(self, file: StoredFile) -> xr.Dataset:
        with name_file(file.path):
            return open_file(file, self.options, self.cache)

    def _open_file_parts(self, files: Sequence[StoredFile]) -> Iterator[Part]:
        dropped_names = np.ravel(self.options.get("drop_variables", [])).tolist()
        datasets = complete_tables(
            files, map(self._open_file, files), dropped_names, self.concat_dim
        )
        for file, dataset in zip(files, datasets, strict=True):
            with name_file(file.path):
                part = self._prepare_part(file.file_system, file.path, dataset)
            yield part

    def open_series_part(self, file: StoredFile) -> Part:
        with name_file(file.path), convert_read_errors():
            is_uncached = not self.cache.find_value(file)
            has_sidecars = is_uncached and read_version(file, 0, 4).startswith(TIFF_SIGNATURES)
        if has_sidecars:
            raise series.IrregularFilesError
        dataset = self._open_file(file)
        table = dataset.encoding.pop(TABLE_KEY, None)
        # The types of such columns depend on the other files.
        if table and (table.untyped_names or parse_partitions(file.path)):
            raise series.IrregularFilesError
        with name_file(file.path):
            return self._prepare_part(file.file_system, file.path, dataset)

    def open_zarr_part(self, match: Match) -> Part:
        file_system, path, _ = match
        with name_file(path):
            if is_result_tree(file_system, path):
                dropped_names = self.options.get("drop_variables", [])
                dataset = open_result(file_system, path).drop_vars(dropped_names, errors="ignore")
                return self._prepare_part(file_system, path, dataset)
            with (
                convert_read_errors(),
                open_zarr(file_system, path, select_options(self.options, ZARR_OPTIONS)) as store,
            ):
                dataset = decode_dataset(store, select_options(self.options, DECODING_OPTIONS))
            return self._prepare_part(file_system, path, dataset)

    def open_parts(self, matches: list[Match]) -> list[Part]:
        files = self.index_files([match.file for match in matches if match.file])
        parts = self._open_file_parts(files)
        return [next(parts) if match.file else self.open_zarr_part(match) for match in matches]


def open_dataset(
    paths: StrPath | Iterable[StrPath] | Store,
    *,
    chunks: Mapping[Any, Any] | int | str | None = None,
    concat_dim: Any = None,
    preprocess: Callable[[xr.Dataset], xr.Dataset] | None = None,
    storage_options: Mapping[str, Any] | None = None,
    **options: Any,
) -> xr.Dataset:
    """Opens the formats that `docs/python.md` lists, given as paths, URLs or glob patterns.

    An Icechunk session's `store`, or the `s3://` URL of a repository, opens its present version.
    A hash, or `hashfold://HASH/PATTERN`, names stored files or results, and `hashfold://NAME@VERSION`
    or `@DATE` names a ref. Local files are opened without a cluster.
    Each file is decoded by its own CF attributes and passed to
    `preprocess`. Files are then combined by their coordinates, or stacked in order along
    `concat_dim`. A variable without the combined dimension gains it if it differs between files.

    `chunks` overrides the block that one step handles. `storage_options` go to fsspec, and
    `options`, such as `drop_variables` and `decode_times`, are those of `xarray.open_mfdataset`.
    """
    options = normalize_options(options)
    concat_dim = normalize_concat_dim(concat_dim)
    matches = [
        open_references(match.file, storage_options)
        if match.file
        and (match.path.lower().endswith(".json") or options.get("engine") == "kerchunk")
        else match
        for match in expand_paths(paths, storage_options)
    ]
    local_matches = [item for item in matches if isinstance(item.file_system, LocalFileSystem)]
    check_templates(
        [item.path for item in local_matches if item.file],
        [f"{item.path}/{options.get('group') or ''}" for item in local_matches if not item.file],
    )
    file_options = select_options(options, (*DECODING_OPTIONS, *GRIB_OPTIONS, *ZARR_OPTIONS))
    combining_options = select_options(options, COMBINING_OPTIONS)
    options_hash = _native.hash_blob(pickle.dumps(file_options))
    topic = _native.hash_blob(
        f"{describe_libraries()} {kernels.get_pinned_hash()} {options_hash}".encode()
    )
    is_nested = options.get("combine") == "nested"
    with open_cache(topic) as cache, open_cache("chunks") as chunk_cache:
        opener = Opener(file_options, cache, chunks, concat_dim, preprocess)
        combiner = Combiner(Comparer(chunk_cache), **combining_options)

        def combine_parts(parts: list[Part]) -> xr.Dataset:
            combined = combiner.combine_parts(parts, concat_dim, is_nested)
            return widen_encodings(combined, [part.dataset for part in parts])

        files = [match.file for match in matches if match.file]
        # Other arguments have no description that a cache could compare, or depend on all files.
        is_cacheable = (
            len(files) == len(matches) >= series.MIN_FILE_COUNT
            and preprocess is None
            and isinstance(concat_dim, str | None)
            and combiner.combine_attrs in ("drop", "override")
        )
        if is_cacheable:
            arguments = pickle.dumps((chunks, concat_dim, is_nested, combining_options))
            segment_cache = cache.select_subtopic(_native.hash_blob(arguments))
            keeps_order = concat_dim is not None
            combined = series.open_series(files, opener, combine_parts, segment_cache, keeps_order)
            if combined is not None:
                return combined
        return combine_parts(opener.open_parts(matches))
