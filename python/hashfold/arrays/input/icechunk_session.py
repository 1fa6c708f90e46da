"""Icechunk sessions: their buckets, their copies, and chunks that the nodes have written.

Icechunk has no public call for any of these, so this module alone reads a session's serialized
form. Its virtual references are no substitute: each reader would have to authorize them, and its
garbage collection ignores them. Icechunk is optional, and imported only for a repository.
"""

import base64
import io
import pickle
import sys
from collections.abc import Iterator, Mapping
from typing import Any, NamedTuple

from hashfold.arrays.input.file_systems import create_address_file_system
from hashfold.errors import InvalidInputError, UnsupportedFormatError

# Every repository has one of these: its main branch in format 1, or its first snapshot.
REPOSITORY_KEYS = ("refs/branch.main/ref.json", "snapshots/1CECHNKREP0F1RSTCMT0")
CHUNK_ID_BYTES = 12
CROCKFORD_DIGITS = bytes.maketrans(
    b"ABCDEFGHIJKLMNOPQRSTUVWXYZ234567", b"0123456789ABCDEFGHJKMNPQRSTVWXYZ"
)
# Starts the location of a virtual reference that only marks an entry in a serialized session.
PENDING_LOCATION = "file:///hashfold-pending/"


class RepositoryLocation(NamedTuple):
    bucket: str
    prefix: str
    # Of s3fs.
    storage_options: dict[str, Any]
    # Whether a plain PUT to `format_chunk_key` stores a chunk as Icechunk would.
    takes_plain_chunks: bool

    def format_chunk_key(self, chunk_id: bytes) -> str:
        name = base64.b32encode(chunk_id).translate(CROCKFORD_DIGITS, b"=").decode()
        return f"{self.prefix}/chunks/{name}".removeprefix("/")


class ChunkObject(NamedTuple):
    chunk_id: bytes
    size_bytes: int

    def encode_reference(self) -> tuple[Any, ...]:
        return (self.chunk_id, ()), 0, self.size_bytes


def is_icechunk_store(store: Any) -> bool:
    module = sys.modules.get("icechunk")
    return module is not None and isinstance(store, module.IcechunkStore)


def decode_fields(session: Any) -> Iterator[Any]:
    import msgpack

    stream = io.BytesIO(session._session.as_bytes())
    decoder = msgpack.Unpacker(stream, use_list=False, strict_map_key=False, max_buffer_size=0)
    return (decoder.unpack() for _ in range(decoder.read_array_header()))


def copy_session(session: Any, serialized: bytes | None = None) -> Any:
    """Unlike `Session.fork`, it takes uncommitted changes, and sends no request."""
    from icechunk.session import ForkSession

    native = session._session
    return ForkSession(type(native).from_bytes(serialized or native.as_bytes()))


def copy_without_changes(session: Any) -> Any:
    copy = copy_session(session)
    copy.discard_changes()
    return copy


def describe_storage(session: Any) -> dict[str, Any]:
    fields = decode_fields(session)
    return next((item for item in fields if isinstance(item, dict) and "type" in item), {})


def is_in_memory(session: Any) -> bool:
    """A copy of such a session has an empty repository."""
    return (
        "in_memory_object_store_provider" in describe_storage(session).get("backend", {}).values()
    )


def convert_credentials(credentials: Any) -> dict[str, Any] | None:
    match credentials:
        case ("static", key, secret, token, *_):
            return {"key": key, "secret": secret, "token": token}
        case ("anonymous",):
            return {"anon": True}
        case ("from_env",):
            return {}
        case {"pickled_function": function}:
            # The user's own `get_credentials`, which Icechunk calls in the same way.
            item = pickle.loads(bytes(function))()
            values = item.access_key_id, item.secret_access_key, item.session_token
            return convert_credentials(("static", *values))
    return None


def find_location(session: Any) -> RepositoryLocation | None:
    """Returns `None` unless the repository was opened with Icechunk's own S3 client."""
    storage = describe_storage(session)
    options = convert_credentials(storage.get("credentials"))
    if storage.get("type") != "S3Storage" or options is None:
        return None
    region, endpoint, *_, requester_pays = storage["config"][:7]
    options |= {"endpoint_url": endpoint, "client_kwargs": {"region_name": region}}
    options |= {"requester_pays": True} if requester_pays is True else {}
    prefix = storage["prefix"].rstrip("/")
    has_plain_keys = storage.get("key_layout", prefix and "Standard") == "Standard"
    has_plain_keys &= not prefix.startswith("/") and "//" not in prefix
    takes_plain_chunks = has_plain_keys and not storage.get("extra_write_headers")
    if settings := session.config.storage:
        takes_plain_chunks &= not (settings.chunks_storage_class or settings.storage_class)
    return RepositoryLocation(storage["bucket"], prefix, options, takes_plain_chunks)


def list_references(item: Any) -> Iterator[Any]:
    """The encoded references to chunk objects in a part of a serialized session."""
    match item:
        case {"Ref": tuple() as reference}:
            yield reference
        case dict() | tuple():
            for child in item.values() if isinstance(item, dict) else item:
                if isinstance(child, dict | tuple):
                    yield from list_references(child)


def register_chunks(session: Any, chunks: Mapping[str, ChunkObject]) -> None:
    """Makes each Zarr key refer to an object in the repository, as if `session` had written it."""
    import msgpack

    copy, unregistered = copy_session(session), {}
    for index, (key, chunk) in enumerate(chunks.items()):
        location = f"{PENDING_LOCATION}{index}"
        unregistered[location] = chunk
        copy.store.set_virtual_ref(key, location, offset=0, length=1, validate_container=False)

    def select_references(item: Any, empty: Any) -> Any:
        """`empty` with the converted references under `item`, or `None` if there are none."""
        match item, empty:
            case {"Virtual": (location, *_)}, _ if location in unregistered:
                return {"Ref": unregistered[location].encode_reference()}
            case dict(), _:
                parts = {key: select_references(item[key], (empty or {}).get(key)) for key in item}
                return {key: part for key, part in parts.items() if part} or None
            case tuple(), tuple() if any(fields := list(map(select_references, item, empty))):
                return [field or default for field, default in zip(fields, empty, strict=True)]
        return None

    # Icechunk would take the session's own changes, if they were merged again, for a conflict.
    empty_copy = copy_without_changes(copy)
    fields = select_references(tuple(decode_fields(copy)), tuple(decode_fields(empty_copy)))
    if fields is not None:
        session.merge(copy_session(session, msgpack.packb(fields)))
    references = set(list_references(tuple(decode_fields(session))))
    if not references.issuperset(chunk.encode_reference() for chunk in chunks.values()):
        version = sys.modules["icechunk"].__version__
        raise UnsupportedFormatError(f"the sessions of Icechunk {version} are not supported")


def has_repository(file_system: Any, path: str) -> bool:
    """Whether `path` is an Icechunk repository in an S3 bucket."""
    is_s3 = isinstance(file_system.protocol, tuple) and "s3" in file_system.protocol
    return is_s3 and any(file_system.exists(f"{path}/{key}") for key in REPOSITORY_KEYS)


def open_repository(path: str, storage_options: Mapping[str, Any]) -> Any:
    """`path` starts with the bucket's name, and `storage_options` are those of s3fs."""
    try:
        import icechunk
    except ModuleNotFoundError as error:
        raise InvalidInputError(
            f"s3://{path} is an Icechunk repository, which needs the package's icechunk extra"
        ) from error
    file_system = create_address_file_system(storage_options)
    credentials, endpoint = file_system.find_credentials(), file_system.address["endpoint"]
    bucket, _, prefix = path.partition("/")
    options: dict[str, Any] = credentials or {"anonymous": True}
    storage = icechunk.s3_storage(
        bucket=bucket,
        prefix=prefix,
        region=file_system.address["region"] or "us-east-1",
        endpoint_url=endpoint,
        allow_http=str(endpoint).startswith("http://"),
        force_path_style=True,
        requester_pays=bool(storage_options.get("requester_pays")),
        **options,
    )
    return icechunk.Repository.open(storage)
