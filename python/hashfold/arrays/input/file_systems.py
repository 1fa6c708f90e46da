"""Read-only fsspec file systems whose requests go through the default client's nodes.

The client reads only listings and metadata through them. Neither holds a connection, so a dataset
outlives the client that opened it.
"""

import functools
import importlib.util
import json
import os
from collections.abc import Mapping, Sequence
from typing import Any

import fsspec
from fsspec import AbstractFileSystem
from fsspec.spec import AbstractBufferedFile

from hashfold import _native
from hashfold.arrays.expressions.storage import StoredFile
from hashfold.client import get_default_client
from hashfold.errors import InvalidInputError

# HDF5 reads its metadata in many small pieces.
BLOCK_BYTES = 256 << 10
# The options of s3fs and of its `client_kwargs` that say which server to use, and as whom.
CREDENTIAL_OPTIONS = (
    ("key", "aws_access_key_id", "AWS_ACCESS_KEY_ID"),
    ("secret", "aws_secret_access_key", "AWS_SECRET_ACCESS_KEY"),
    ("token", "aws_session_token", "AWS_SESSION_TOKEN"),
)
BUCKET_OPTIONS = {"anon", "client_kwargs", "endpoint_url", "key", "profile", "secret", "token"}
CLIENT_OPTIONS = {"endpoint_url", "region_name", *(names[1] for names in CREDENTIAL_OPTIONS)}


class NodeFile(AbstractBufferedFile):  # type: ignore[misc]
    def _fetch_range(self, start: int, end: int) -> Any:
        return self.fs.read_range(self.details["file"], start, end)


class NodeFileSystem(AbstractFileSystem):  # type: ignore[misc]
    cachable = False

    def scan_directory(self, path: str, prefix: str = "") -> dict[str, StoredFile | None]:
        """The entries whose names start with `prefix`, by name. `None` is a directory."""
        raise NotImplementedError

    def find_entry(self, path: str) -> StoredFile | None:
        """Returns `None` for a directory, and raises `FileNotFoundError` if there is neither."""
        raise NotImplementedError

    def read_range(self, file: StoredFile, start: int, end: int) -> bytes:
        raise NotImplementedError

    def is_immutable(self, file: StoredFile) -> bool:
        """Whether every read of the version `file` gives the same bytes, or fails."""
        return False

    def _describe_entry(self, path: str, file: StoredFile | None) -> dict[str, Any]:
        if file is None:
            return {"name": path, "type": "directory", "size": 0}
        return {"name": path, "type": "file", "size": file.size, "file": file}

    def info(self, path: str, **_: Any) -> dict[str, Any]:
        path = self._strip_protocol(path)
        return self._describe_entry(path, self.find_entry(path))

    def exists(self, path: str, **_: Any) -> bool:
        """fsspec's own would take any error for absence."""
        try:
            return bool(self.info(path))
        except FileNotFoundError:
            return False

    def ls(self, path: str, detail: bool = True, **_: Any) -> list[Any]:
        path = self._strip_protocol(path)
        entries = {f"{path}/{name}": file for name, file in self.scan_directory(path).items()}
        return [self._describe_entry(*item) for item in entries.items()] if detail else [*entries]

    def cat_file(self, path: str, start: int | None = None, end: int | None = None) -> bytes:
        if (file := self.find_entry(self._strip_protocol(path))) is None:
            raise IsADirectoryError(path)
        return self.read_range(file, *slice(start, end).indices(file.size)[:2])

    def open_file(self, file: StoredFile) -> Any:
        """Reads the version `file`, or fails."""
        stream = NodeFile(
            self, file.path, "rb", BLOCK_BYTES, size=file.size, cache_type="blockcache"
        )
        stream.details = self._describe_entry(file.path, file)
        return stream


def find_variable(*names: str) -> str | None:
    return next(filter(None, (os.getenv(name, "").strip() for name in names)), None)


@functools.lru_cache(maxsize=16)
def create_session(profile: str | None) -> Any:
    return importlib.import_module("botocore.session").Session(profile=profile)


class BucketFileSystem(NodeFileSystem):
    """Takes the options of s3fs that `create_bucket_file_system` accepts."""

    protocol = ("s3", "s3a")

    def _get_option(self, name: str, client_name: str) -> Any:
        client_options = self.storage_options.get("client_kwargs") or {}
        return self.storage_options.get(name) or client_options.get(client_name)

    def find_session(self) -> Any:
        """The AWS configuration files are read only for what the options and variables lack."""
        has_botocore = importlib.util.find_spec("botocore") is not None
        profile = self.storage_options.get("profile") or find_variable("AWS_PROFILE")
        if profile and not has_botocore:
            raise InvalidInputError(f"the AWS profile {profile!r} needs the package's s3 extra")
        return create_session(profile) if has_botocore else None

    @functools.cached_property
    def address(self) -> dict[str, Any]:
        endpoint = self._get_option("endpoint_url", "endpoint_url")
        endpoint = endpoint or find_variable("AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL")
        region = self._get_option("region_name", "region_name")
        region = region or find_variable("AWS_REGION", "AWS_DEFAULT_REGION")
        if not (endpoint and region) and (session := self.find_session()):
            configuration = session.get_scoped_config()
            services = session.full_config.get("services", {}).get(
                configuration.get("services"), {}
            )
            endpoint = endpoint or services.get("s3", {}).get("endpoint_url")
            endpoint = endpoint or configuration.get("endpoint_url")
            region = region or configuration.get("region")
        return {"endpoint": endpoint, "region": region}

    def find_credentials(self) -> dict[str, Any] | None:
        """Called for each request, since temporary credentials are renewed."""
        if self.storage_options.get("anon"):
            return None
        values = [self._get_option(*names[:2]) for names in CREDENTIAL_OPTIONS]
        if not any(values) and not self.storage_options.get("profile"):
            values = [find_variable(names[2]) for names in CREDENTIAL_OPTIONS]
        if not any(values) and (session := self.find_session()):
            credentials = session.get_credentials()
            values = credentials.get_frozen_credentials()[:3] if credentials else values
        if bool(values[0]) != bool(values[1]):
            raise InvalidInputError("the S3 credentials have only one of the key and the secret")
        names = ("access_key_id", "secret_access_key", "session_token")
        return dict(zip(names, values, strict=True)) if values[0] else None

    def connect_bucket(
        self, name: str, connection: _native.Connection | None = None
    ) -> _native.BucketConnection:
        bucket = {"name": name, "credentials": self.find_credentials(), **self.address}
        connection = connection or get_default_client()._connection
        return _native.BucketConnection(connection, json.dumps(bucket))

    def _convert_objects(self, bucket: str, objects: Sequence[Any]) -> list[StoredFile]:
        return [
            StoredFile(f"{bucket}/{key}", size, f"{size}:{tag}", self) for key, size, tag in objects
        ]

    def _list_objects(
        self, path: str, name_prefix: str, is_recursive: bool
    ) -> tuple[list[StoredFile], list[str]]:
        bucket, _, prefix = f"{path}/".partition("/")
        connection = self.connect_bucket(bucket)
        objects, directories = connection.list_objects(prefix + name_prefix, is_recursive)
        # The object that represents a directory is listed without its slash.
        objects = [item for item in objects if item[0].startswith(prefix)]
        return self._convert_objects(bucket, objects), directories

    def list_files(self, path: str) -> list[StoredFile]:
        return self._list_objects(path, "", True)[0]

    def scan_directory(self, path: str, prefix: str = "") -> dict[str, StoredFile | None]:
        files, directories = self._list_objects(path, prefix, False)
        entries: dict[str, StoredFile | None] = {file.path[len(path) + 1 :]: file for file in files}
        return entries | {name.rpartition("/")[2]: None for name in directories}

    def find_entry(self, path: str) -> StoredFile | None:
        bucket, _, key = path.partition("/")
        if key and (found := self.connect_bucket(bucket).describe_object(key)):
            return self._convert_objects(bucket, [found])[0]
        if key and not self.scan_directory(path):
            raise FileNotFoundError(self.unstrip_protocol(path))
        return None

    def read_range(self, file: StoredFile, start: int, end: int) -> bytes:
        bucket, item = describe_bucket_object(file)
        return self.connect_bucket(bucket).read_range(item, start, end)

    def is_immutable(self, file: StoredFile) -> bool:
        return True


def describe_bucket_object(file: StoredFile) -> tuple[str, tuple[str, int, str]]:
    bucket, _, key = file.path.partition("/")
    return bucket, (key, file.size, file.version.partition(":")[2])


def create_bucket_file_system(storage_options: Mapping[str, Any]) -> BucketFileSystem | None:
    """Returns `None` if an option, such as `requester_pays`, needs s3fs."""
    options = {**fsspec.config.conf.get("s3", {}), **storage_options}
    client_names = (options.get("client_kwargs") or {}).keys()
    is_supported = options.keys() <= BUCKET_OPTIONS and client_names <= CLIENT_OPTIONS
    return BucketFileSystem(**options) if is_supported else None


def create_address_file_system(storage_options: Mapping[str, Any]) -> BucketFileSystem:
    """It has the server and the credentials that any options of s3fs now stand for."""
    names = storage_options.keys() & BUCKET_OPTIONS
    return BucketFileSystem(**{name: storage_options[name] for name in names})


def has_outdated_endpoint(file_system: AbstractFileSystem) -> bool:
    """Whether an s3fs instance connected before the environment named another endpoint."""
    if (client := getattr(file_system, "_s3", None)) is None:
        return False
    actual = str(client.meta.endpoint_url)
    expected = create_address_file_system(file_system.storage_options).address["endpoint"]
    return actual != expected if expected else ".amazonaws.com" not in actual


def wait_for_interrupted_writes(bucket_name: str, storage_options: Mapping[str, Any]) -> None:
    """Returns once no node continues a write to the bucket that was interrupted on this machine."""
    address = create_address_file_system(storage_options).address
    bucket = {"name": bucket_name, "credentials": None, **address}
    _native.BucketConnection.wait_for_interrupted_writes(json.dumps(bucket))


class TreeFileSystem(NodeFileSystem):
    """A path is the hash of a stored object, then names. A file's version is its hash."""

    protocol = "hashfold"

    def __init__(self) -> None:
        super().__init__()
        # By a tree's hash and an entry's name: whether it is a tree, its size and its hash.
        self._trees: dict[str, dict[str, tuple[bool, int, str]]] = {}

    def __eq__(self, other: object) -> bool:
        return isinstance(other, TreeFileSystem)

    def __hash__(self) -> int:
        return 0

    def _connect(self) -> _native.TreeConnection:
        return _native.TreeConnection(get_default_client()._connection)

    def _load_object(self, hash: str) -> tuple[bool, int, str]:
        if hash not in self._trees:
            if isinstance(description := self._connect().describe_object(hash), int):
                return False, description, hash
            self._trees[hash] = {entry[0]: entry[1:] for entry in description}
        return True, 0, hash

    def _list_entries(self, entry: tuple[bool, int, str]) -> dict[str, tuple[bool, int, str]]:
        return self._trees[self._load_object(entry[2])[2]] if entry[0] else {}

    def _resolve_path(self, path: str) -> tuple[bool, int, str]:
        hash, *names = path.split("/")
        entry = self._load_object(hash.lower())
        for name in names:
            if name not in (entries := self._list_entries(entry)):
                raise FileNotFoundError(self.unstrip_protocol(path))
            entry = entries[name]
        return entry

    def find_entry(self, path: str) -> StoredFile | None:
        is_tree, size, hash = self._resolve_path(path)
        return None if is_tree else StoredFile(path, size, hash, self)

    def scan_directory(self, path: str, prefix: str = "") -> dict[str, StoredFile | None]:
        return {
            name: None if is_tree else StoredFile(f"{path}/{name}", size, hash, self)
            for name, (is_tree, size, hash) in self._list_entries(self._resolve_path(path)).items()
            if name.startswith(prefix)
        }

    def read_range(self, file: StoredFile, start: int, end: int) -> bytes:
        return self._connect().read_range(file.version, start, max(0, end - start))

    def is_immutable(self, file: StoredFile) -> bool:
        return True
