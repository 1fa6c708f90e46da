"""Detects changes to the array that `.values` returns for a lazy array."""

import weakref
from collections.abc import Callable
from typing import Any

import numpy as np
from numpy.typing import NDArray

from hashfold.arrays.results import hash_values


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
        self._hash = hash_values(owner.values)
        weakref.finalize(owner, self._compare_values, owner.values).atexit = False

    def _compare_values(self, values: NDArray[Any]) -> None:
        if (on_change := self._on_change()) and (hash := hash_values(values)) != self._hash:
            on_change(values)
            self._hash = hash

    def report_changes(self) -> None:
        if owner := self._owner():
            self._compare_values(owner.values)

    def get_array(self) -> NDArray[Any] | None:
        """`None` once no array uses the buffer."""
        owner = self._owner()
        return None if owner is None else np.asarray(owner)
