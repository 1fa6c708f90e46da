"""Stores datasets' files in the cluster, and remembers their hashes."""

import os
import posixpath
import re
import tempfile
import warnings
from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import replace
from typing import Any

import fsspec
from fsspec.implementations.local import LocalFileSystem

from hashfold import _native
from hashfold.arrays.expressions.storage import StoredFile
from hashfold.arrays.input.cache import open_cache
from hashfold.arrays.input.file_systems import (
    BucketFileSystem,
    TreeFileSystem,
    create_bucket_file_system,
    describe_bucket_object,
)
from hashfold.arrays.input.listing import (
    Match,
    convert_read_errors,
    expand_paths,
    find_entry,
    find_local_entry,
    list_files,
)
from hashfold.arrays.input.references import create_storage_error, is_reference_file
from hashfold.arrays.input.sidecars import HIDDEN_PREFIX, TIFF_SIGNATURES, find_sidecars
from hashfold.arrays.input.versions import (
    create_change_error,
    is_version_final,
    read_version,
    select_final_files,
)
from hashfold.arrays.output.legacy_backups import check_templates
from hashfold.arrays.planning.collector import pause_collector
from hashfold.client import Client, get_default_client
from hashfold.errors import ForbiddenError, InvalidInputError
from hashfold.graph import StrPath

# Objects that the nodes cannot read pass through the temporary directory in batches of this size.
BATCH_BYTES = 1 << 30
BATCH_LENGTH = 1024
# Hashes are saved, and credentials renewed, after this many objects.
INGEST_LENGTH = 8192
# Searching beside each file of these formats would cost requests, and permission to list.
OTHER_EXTENSIONS = (".grb2", ".grib", ".grib2", ".h5", ".nc", ".nc3", ".nc4", ".parquet")


def split_into_batches(files: Sequence[StoredFile]) -> Iterator[list[StoredFile]]:
    batch: list[StoredFile] = []
    size = 0
    for file in files:
        if batch and (size + file.size > BATCH_BYTES or len(batch) == BATCH_LENGTH):
            yield batch
            batch, size = [], 0
        batch.append(file)
        size += file.size
    if batch:
        yield batch


def copy_batch(files: list[StoredFile], client: Client, is_input: bool) -> list[str]:
    """`files` are of one remote file system."""
    file_system = files[0].file_system
    assert file_system is not None
    if isinstance(file_system, BucketFileSystem):
        file_system = fsspec.filesystem("s3", **file_system.storage_options)
    with tempfile.TemporaryDirectory(prefix="hashfold-") as directory:
        paths = [os.path.join(directory, str(index)) for index in range(len(files))]
        file_system.get([file.path for file in files], paths)
        file_system.invalidate_cache()
        for file in files:
            current = find_entry(file_system, file.path)
            if current is None or current.version != file.version:
                raise create_change_error(file)
        return client._connection.put_paths(paths, is_input)


def ingest_batch(
    files: Sequence[StoredFile], file_system: BucketFileSystem, client: Client, is_input: bool
) -> list[str]:
    """`files` are of one bucket."""
    buckets, objects = zip(*map(describe_bucket_object, files), strict=True)
    with client._create_progress_bars() as bars:
        connection = file_system.connect_bucket(buckets[0], client._connection)
        return connection.ingest_objects(list(objects), is_input, bars)


def transfer_files(
    files: Sequence[StoredFile], client: Client, is_input: bool
) -> Iterator[tuple[Sequence[StoredFile], list[str]]]:
    """Stores `files` of one bucket or other file system, and yields batches with their hashes."""
    source: Any = files[0].file_system
    is_s3 = isinstance(source.protocol, tuple) and "s3" in source.protocol
    if is_s3 and (file_system := create_bucket_file_system(source.storage_options)):
        try:
            while batch := files[:INGEST_LENGTH]:
                yield batch, ingest_batch(batch, file_system, client, is_input)
                files = files[INGEST_LENGTH:]
        except ForbiddenError as error:
            warnings.warn(f"objects pass through this client, because {error}", stacklevel=2)
    yield from ((batch, copy_batch(batch, client, is_input)) for batch in split_into_batches(files))


@pause_collector()
def find_stored_hashes(
    files: Sequence[StoredFile], client: Client, is_input: bool = True
) -> dict[StoredFile, str]:
    """The hashes of those of `files` that were hashed in this version, and that the tenant has.

    Without `is_input`, it must have them as uploads, which the release of no job removes.
    """
    if not files:
        return {}
    with open_cache("hash") as cache:
        values = cache.find_version_values(files)
    pairs = [(file, value.decode()) for file, value in zip(files, values, strict=True) if value]
    missing_hashes = client.find_missing_objects(
        [hash for _, hash in pairs], counts_inputs=is_input
    )
    return {file: hash for file, hash in pairs if hash not in missing_hashes}


def save_hashes(hashes: Mapping[StoredFile, str]) -> None:
    if hashes:
        with open_cache("hash") as cache:
            cache.store_version_values((file, hash.encode()) for file, hash in hashes.items())


def upload_remote_files(
    files: Sequence[StoredFile], client: Client | None, is_input: bool = True
) -> dict[StoredFile, str]:
    """Stores those of `files` that the tenant lacks, and returns the hashes of all.

    With `is_input`, the release of the last job that reads them removes them.
    """
    hashes = {file: file.version for file in files if type(file.file_system) is TreeFileSystem}
    files = [file for file in files if type(file.file_system) is not TreeFileSystem]
    if not files:
        return hashes
    client = client or get_default_client()
    hashes |= find_stored_hashes(files, client, is_input)
    groups: dict[object, list[StoredFile]] = {}
    for file in files:
        if file not in hashes:
            groups.setdefault((file.file_system, file.path.partition("/")[0]), []).append(file)
    for group in groups.values():
        for batch, new_hashes in transfer_files(group, client, is_input):
            hashes.update(zip(batch, new_hashes, strict=True))
            save_hashes({file: hashes[file] for file in batch if is_version_final(file)})
    return hashes


def name_remote_files(
    files: Sequence[StoredFile], client: Client
) -> tuple[dict[StoredFile, str], dict[str, int]]:
    """Like `upload_remote_files`, but gives a placeholder hash to a file that it would store.

    Also returns the size for each placeholder.
    """
    hashes = {file: file.version for file in files if type(file.file_system) is TreeFileSystem}
    hashes |= find_stored_hashes([file for file in files if file not in hashes], client)
    new_files = [file for file in files if file not in hashes]
    hashes |= {file: _native.hash_blob(os.urandom(32)) for file in new_files}
    return hashes, {hashes[file]: file.size for file in new_files}


def upload_local_files(files: Sequence[StoredFile], client: Client) -> dict[StoredFile, str]:
    hashes = find_stored_hashes(files, client, is_input=False)
    new_files = [file for file in files if file not in hashes]
    final_files = select_final_files(new_files)
    hashes.update(zip(new_files, client.put_paths(file.path for file in new_files), strict=True))
    for file in files:
        if find_local_entry(file.path) != file:
            raise create_change_error(file)
    save_hashes({file: hashes[file] for file in final_files})
    return hashes


def normalize_path(path: str) -> str:
    return posixpath.normpath("/" + path.lstrip("/"))


@convert_read_errors()
def list_matched_files(matches: Sequence[Match], root: str) -> dict[str, StoredFile]:
    """By their paths relative to `root`."""
    files: dict[str, StoredFile] = {}
    for file_system, path, match in matches:
        for file in [match] if match else list_files(file_system, path):
            name = posixpath.relpath(normalize_path(file.path), root)
            if posixpath.basename(posixpath.dirname(name)) == _native.CLAIM_DIRECTORY:
                continue
            if posixpath.basename(name).startswith(_native.PENDING_NAME_PREFIX):
                continue
            if replace(files.setdefault(name, file), path=file.path) != file:
                raise InvalidInputError(f"two different files have the path {file.path}")
    return files


@convert_read_errors()
def collect_sidecars(files: Iterable[StoredFile]) -> dict[str, StoredFile]:
    """The other files that a stored copy of `files` needs, by the hidden paths that they get.

    Kerchunk references are refused, since they need files in any location.
    """
    sidecars = {}
    for file in files:
        if is_reference_file(file):
            raise create_storage_error(file)
        directory, name = posixpath.split(file.path)
        stem, extension = posixpath.splitext(name)
        if (
            extension.lower() not in OTHER_EXTENSIONS
            and read_version(file, 0, 4) in TIFF_SIGNATURES
        ):
            for suffix, sidecar in find_sidecars(file).items():
                sidecars[posixpath.join(directory, HIDDEN_PREFIX + stem + suffix)] = sidecar
    return sidecars


def store_dataset(
    paths: StrPath | Iterable[StrPath], *, storage_options: Mapping[str, Any] | None = None
) -> str:
    """Stores the files that `open_dataset(paths)` would open, and returns the hash of their tree.

    `open_dataset(hash)` then needs only the cluster. The tree has the paths of the files and Zarr
    stores below their common directory, so its hash does not depend on where they were.
    """
    matches, client = expand_paths(paths, storage_options), get_default_client()
    local_matches = [item for item in matches if isinstance(item.file_system, LocalFileSystem)]
    check_templates(
        [item.path for item in local_matches if item.file],
        [item.path for item in local_matches if not item.file],
        includes_subgroups=True,
    )
    sidecars = collect_sidecars(match.file for match in matches if match.file)
    root = posixpath.commonpath([posixpath.dirname(normalize_path(item.path)) for item in matches])
    # The directories of partitions hold the values of columns.
    if any(match.path.lower().endswith((".parq", ".parquet", ".pq")) for match in matches):
        root = re.sub("/[^/=]+=.*", "", root) or "/"
    files = list_matched_files(matches, root)
    files |= {posixpath.relpath(normalize_path(path), root): x for path, x in sidecars.items()}
    hashes = upload_local_files([file for file in files.values() if not file.file_system], client)
    # A directory that was replaced during its listing may have files that the listing lacks.
    for name, file in list_matched_files(local_matches, root).items():
        if name not in files:
            raise create_change_error(file)
    remote_files = [file for file in files.values() if file.file_system]
    hashes |= upload_remote_files(remote_files, client, is_input=False)
    entries = [(name, file.size, hashes[file]) for name, file in files.items()]
    return _native.TreeConnection(client._connection).put_tree(entries)
