"""Named locks between the threads of this process."""

import contextlib
import threading
import weakref
from collections.abc import Iterator
from typing import Any

_locks: weakref.WeakValueDictionary[str, Any] = weakref.WeakValueDictionary()
_table_lock = threading.Lock()


@contextlib.contextmanager
def lock_name(name: str) -> Iterator[None]:
    with _table_lock:
        lock = _locks.setdefault(name, threading.RLock())
    with lock:
        yield
