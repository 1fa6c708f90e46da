"""Withdraws templates if this program is killed or raises an exception before their computation.

A template is *pending* while its record exists. See `deferred_writes`.
"""

import atexit
import contextlib
import functools
import multiprocessing.util
import os
import subprocess
import sys
from collections.abc import Callable
from pathlib import Path

from hashfold.arrays.output.retained_outputs import report_own_backups

WATCHDOG_PATH = Path(__file__).with_name("watchdog.py")


def has_uncaught_exception() -> bool:
    # A worker of `multiprocessing` runs its finalizers while the exception propagates.
    if not isinstance(sys.exception(), SystemExit | None):
        return True
    # An interactive session continues after an exception.
    return hasattr(sys, "last_value") and not hasattr(sys, "ps1")


class PendingTemplates:
    def __init__(self, withdraw_templates: Callable[[list[Path]], None]) -> None:
        self._withdraw_templates = withdraw_templates
        self._process_id = os.getpid()
        self._records: dict[Path, None] = {}
        # Its own session keeps it from the signals to this program's process group.
        self._watchdog = subprocess.Popen(
            [sys.executable, "-P", WATCHDOG_PATH],
            bufsize=0,
            stdin=subprocess.PIPE,
            env=os.environ | {"PYTHONPATH": os.pathsep.join(map(os.path.abspath, sys.path))},
            cwd="/",
            start_new_session=True,
        )
        self._has_exited = False
        atexit.register(self._handle_exit)
        # A forked worker ends by `os._exit`, which runs no `atexit` handler.
        if multiprocessing.parent_process() is not None:
            multiprocessing.util.Finalize(None, self._handle_exit, exitpriority=0)

    def add_record(self, record: Path) -> None:
        self._records[record] = None
        assert self._watchdog.stdin is not None
        # The template is published, so the write must not fail if the watchdog was killed.
        with contextlib.suppress(BrokenPipeError):
            self._watchdog.stdin.write(os.fsencode(record) + b"\0")

    def remove_record(self, record: Path) -> None:
        if self._process_id == os.getpid():
            self._records.pop(record, None)
            record.unlink(missing_ok=True)

    def _handle_exit(self) -> None:
        if self._process_id != os.getpid() or self._has_exited:
            return
        self._has_exited = True
        self._watchdog.kill()
        self._watchdog.communicate()
        if has_crashed := has_uncaught_exception():
            self._withdraw_templates([*self._records])
        report_own_backups(is_normal_exit=not has_crashed)


@functools.cache
def get_pending_templates(
    _process_id: int, withdraw_templates: Callable[[list[Path]], None]
) -> PendingTemplates:
    """A forked process gets its own."""
    return PendingTemplates(withdraw_templates)
