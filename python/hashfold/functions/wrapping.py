"""Replaces NumPy's functions and methods in the sandbox. Any edit changes users' hashes."""

import functools
from collections.abc import Callable
from types import SimpleNamespace
from typing import Any

import numpy as np

# Of `tp_flags` in the runtime's `PyTypeObject`, in 32-bit words.
TYPE_FLAGS_INDEX = 21
IMMUTABLE_TYPE_FLAG = 1 << 8


def wrap_attribute(owner: Any, name: str, wrapper: Callable[..., Any]) -> None:
    """`wrapper` maps the original to its replacement. Operators need a mutable type."""
    if isinstance(owner, type) and owner.__flags__ & IMMUTABLE_TYPE_FLAG:
        interface = {"data": (id(owner), False), "shape": (TYPE_FLAGS_INDEX + 1,), "typestr": "<u4"}
        words = np.asarray(SimpleNamespace(__array_interface__=interface)).data
        if words[TYPE_FLAGS_INDEX] != owner.__flags__:
            raise RuntimeError(f"{owner} has an unexpected layout")
        words[TYPE_FLAGS_INDEX] &= ~IMMUTABLE_TYPE_FLAG
    original = getattr(owner, name)
    replacement = functools.update_wrapper(wrapper(original), original)
    # `pickle` finds a function by its module, and a compiled method has none to copy.
    if isinstance(owner, type):
        replacement.__module__ = owner.__module__
    setattr(owner, name, replacement)
