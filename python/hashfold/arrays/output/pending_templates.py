"""Withdraws templates if this program is killed or raises an exception before their computation.

A template is *pending* while its record exists. See `deferred_writes`.
"""

import atexit
import contextlib
import functools
import os
import subprocess
import sys
from collections.abc import Callable
from pathlib import Path

from hashfold.arrays.output.retained_outputs import has_uncaught_exception

WATCHDOG_PATH = Path(__file__).with_name("watchdog.py")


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
        atexit.register(self._handle_exit)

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
        if self._process_id != os.getpid():
            return
        self._watchdog.kill()
        self._watchdog.communicate()
        if has_uncaught_exception():
            self._withdraw_templates([*self._records])


@functools.cache
def get_pending_templates(
    _process_id: int, withdraw_templates: Callable[[list[Path]], None]
) -> PendingTemplates:
    """A forked process gets its own."""
    return PendingTemplates(withdraw_templates)
