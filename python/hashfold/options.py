"""Options for the operations inside a `with` block."""

import contextlib
from collections.abc import Iterator
from contextvars import ContextVar

from hashfold.errors import InvalidInputError
from hashfold.graph import Limits

# The address space of a WebAssembly module.
MAX_MEMORY_BYTES = 4 << 30

_memory_bytes: ContextVar[int | None] = ContextVar("memory_bytes", default=None)


@contextlib.contextmanager
def set_options(*, memory: int | str) -> Iterator[None]:
    """`memory`, in bytes or as `4GiB`, limits the functions that the block applies or computes."""
    from dask.utils import parse_bytes

    try:
        memory_bytes = parse_bytes(memory)
    except ValueError as error:
        raise InvalidInputError(f"memory={memory!r} is not a size: {error}") from None
    if not 0 < memory_bytes <= MAX_MEMORY_BYTES:
        raise InvalidInputError(f"memory={memory!r} is not between 1 byte and 4 GiB")
    token = _memory_bytes.set(memory_bytes)
    try:
        yield
    finally:
        _memory_bytes.reset(token)


def get_limits() -> Limits:
    memory_bytes = _memory_bytes.get()
    return {} if memory_bytes is None else {"memory_bytes": memory_bytes}
