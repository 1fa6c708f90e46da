"""Gives the import of local packages the files and the date that it has in a step.

Only the new process of `package_state` uses this. A variable that depends on another file or on the
date then differs from the client's. This is no security boundary.
"""

import contextlib
import ctypes
import datetime
import errno
import gc
import importlib.util
import os
import stat
import sys
import sysconfig
import time
import zoneinfo
from collections.abc import Callable, Collection, Iterator
from pathlib import Path
from types import FrameType, FunctionType, MethodType
from typing import Any

from hashfold.functions import packages

# The start of the sandbox's real-time clock.
START_SECONDS = 946_684_800
# Libraries read these for themselves.
SYSTEM_DIRECTORIES = ("/proc", "/sys", sysconfig.get_path("stdlib"), *zoneinfo.TZPATH)
LIBRARY_DIRECTORY_NAMES = {"__pycache__", "dist-packages", "site-packages"}

# By each replacement, the function that it replaced.
_originals: dict[FunctionType, Any] = {}


def find_original(value: Any) -> Any:
    """A package may have kept a replacement, as with `from time import time`."""
    if type(value) is MethodType and find_original(value.__func__) is not value.__func__:
        return _originals[value.__func__].__get__(None, value.__self__)  # type: ignore[index]
    return _originals.get(value, value) if type(value) is FunctionType else value


@contextlib.contextmanager
def replace_function(owner: Any, name: str, function: Any) -> Iterator[None]:
    """In a built-in class, `function` becomes a class method."""
    is_class = isinstance(owner, type)
    members = gc.get_referents(vars(owner))[0] if is_class else vars(owner)

    def assign_member(member: Any) -> None:
        members[name] = member
        if is_class:
            ctypes.pythonapi.PyType_Modified(ctypes.py_object(owner))

    _originals[function] = members[name]
    assign_member(classmethod(function) if is_class else function)
    try:
        yield
    finally:
        assign_member(_originals[function])


def list_clock_replacements() -> list[tuple[Any, str, Callable[..., Any]]]:
    offset = START_SECONDS - time.monotonic()

    def read_clock() -> float:
        return time.monotonic() + offset

    def wrap_conversion(original: Any) -> Callable[..., Any]:
        return lambda seconds=None: original(read_clock() if seconds is None else seconds)

    return [
        (time, "time", read_clock),
        (time, "time_ns", lambda: int(read_clock() * 1e9)),
        (time, "gmtime", wrap_conversion(time.gmtime)),
        (time, "localtime", wrap_conversion(time.localtime)),
        (datetime.date, "today", lambda cls: cls.fromtimestamp(read_clock())),
        (datetime.datetime, "now", lambda cls, tz=None: cls.fromtimestamp(read_clock(), tz)),
        (datetime.datetime, "utcnow", lambda cls: cls.now(datetime.UTC).replace(tzinfo=None)),
    ]


class FileFilter:
    """Makes the files that a step lacks absent for the packages' code, and for what that calls."""

    def __init__(self, package_names: Collection[str]) -> None:
        self._package_names, self._stat = package_names, os.stat
        self._written_paths: set[str] = set()
        self._roots: list[str] = []
        for spec in filter(None, map(importlib.util.find_spec, package_names)):
            for root in spec.submodule_search_locations or [str(spec.origin)]:
                self._roots += [os.path.abspath(root), os.path.realpath(root)]
        self.is_active = True

    def _is_called_by_package(self) -> bool:
        """The import of another library is not the package's own code."""
        frame: FrameType | None = sys._getframe()
        while frame and not frame.f_code.co_filename.startswith("<frozen importlib"):
            if str(frame.f_globals.get("__name__")).partition(".")[0] in self._package_names:
                return True
            frame = frame.f_back
        return False

    def _is_hidden(self, name: Any) -> bool:
        if not self.is_active or isinstance(name, int) or not self._is_called_by_package():
            return False
        path = Path(os.path.normpath(os.fsdecode(name or ".")))
        if str(path) in self._written_paths or LIBRARY_DIRECTORY_NAMES & set(path.parts):
            return False
        return not any(map(path.is_relative_to, SYSTEM_DIRECTORIES)) and all(
            not path.is_relative_to(root) or packages.is_skipped(path.relative_to(root))
            for root in self._roots
        )

    def _require_visible(self, name: Any) -> None:
        if self._is_hidden(name):
            raise FileNotFoundError(errno.ENOENT, "a step has only the package's own files", name)

    def get_status(self, path: Any, **options: Any) -> os.stat_result:
        """Replaces `os.stat`. Directories stay visible, since a path is resolved through them."""
        status = self._stat(path, **options)
        if stat.S_ISREG(status.st_mode):
            self._require_visible(path)
        return status

    def check_event(self, event: str, arguments: tuple[Any, ...]) -> None:
        """An audit hook."""
        if event in ("os.listdir", "os.scandir"):
            self._require_visible(arguments[0])
        elif event == "open" and not isinstance(name := arguments[0], int):
            if arguments[2] & (os.O_WRONLY | os.O_CREAT):
                self._written_paths.add(os.path.normpath(os.fsdecode(name)))
            else:
                self.get_status(name)


@contextlib.contextmanager
def emulate_step(package_names: Collection[str]) -> Iterator[None]:
    file_filter = FileFilter(package_names)
    sys.addaudithook(file_filter.check_event)
    get_status = (os, "stat", lambda path, **options: file_filter.get_status(path, **options))
    with contextlib.ExitStack() as stack:
        for replacement in [*list_clock_replacements(), get_status]:
            stack.enter_context(replace_function(*replacement))
        stack.callback(setattr, file_filter, "is_active", False)
        yield
