"""Detects changes to the array that `.values` returns for a lazy array."""

import threading
import weakref
from collections.abc import Callable
from typing import Any

from numpy.typing import NDArray

from hashfold.arrays.planning.results import hash_values

# Guards all exports. It is reentrant, since a finalizer may run in a thread that holds it.
EXPORT_LOCK = threading.RLock()


class BufferOwner:
    """The base of an exported array and of all its views, so it lives as long as any of them."""

    def __init__(self, values: NDArray[Any]) -> None:
        self.values = values
        self.__array_interface__ = values.__array_interface__


class ExportedValues:
    """Passes changed values to the method `on_change`, on request and when their last user ends.

    It keeps neither the values nor the object of `on_change` alive.
    """

    def __init__(self, owner: BufferOwner, on_change: Callable[[NDArray[Any]], None]) -> None:
        self._owner = weakref.ref(owner)
        self._on_change = weakref.WeakMethod(on_change)
        # `_owner` is cleared before the finalizer runs, so another thread needs this until then.
        self._values: NDArray[Any] | None = owner.values
        self._hash = hash_values(owner.values)
        weakref.finalize(owner, self._release_values).atexit = False

    def _release_values(self) -> None:
        self.report_changes()
        self._values = None

    def report_changes(self) -> None:
        if (values := self._values) is not None and (on_change := self._on_change()):
            with EXPORT_LOCK:
                if (hash := hash_values(values)) != self._hash:
                    on_change(values)
                    self._hash = hash

    def get_owner(self) -> BufferOwner | None:
        """`None` once no array uses the buffer."""
        return self._owner()
