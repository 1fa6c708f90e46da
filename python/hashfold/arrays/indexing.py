"""Fills the metadata cache for many local files in parallel.

HDF5 has a global lock, so the work needs processes. They are new interpreters: a fork would inherit
the client's threads, and `multiprocessing` would import the user's script again. Their failures are
ignored, because the caller then opens the file itself and reports the error.
"""

import contextlib
import os
import pickle
import subprocess
import sys
import tempfile
from collections.abc import Sequence
from typing import Any

from hashfold.arrays.kernels import get_pinned_hash
from hashfold.arrays.storage import StoredFile

# A process imports its libraries in the time that about this many files take.
MIN_FILES_PER_PROCESS = 32
MIN_PARALLEL_FILE_COUNT = 4 * MIN_FILES_PER_PROCESS
MAX_PROCESS_COUNT = 16
WORKER_CODE = """
import pickle, sys
sys.path, request = pickle.load(sys.stdin.buffer)
from hashfold.arrays.dataset import cache_files
cache_files(*pickle.loads(request))
"""


def count_cores() -> int:
    has_affinity = hasattr(os, "sched_getaffinity")
    return len(os.sched_getaffinity(0)) if has_affinity else os.cpu_count() or 1


def index_files(files: Sequence[StoredFile], options: dict[str, Any], topic: str) -> None:
    process_count = min(len(files) // MIN_FILES_PER_PROCESS, count_cores(), MAX_PROCESS_COUNT)
    # A frozen application's `sys.executable` is the application itself.
    if process_count < 2 or not sys.executable or getattr(sys, "frozen", False):
        return
    with contextlib.suppress(OSError), contextlib.ExitStack() as stack:
        processes = []
        for index in range(process_count):
            request = pickle.dumps((files[index::process_count], options, topic, get_pinned_hash()))
            with tempfile.TemporaryFile() as stream:
                pickle.dump((sys.path, request), stream)
                stream.seek(0)
                command = [sys.executable, "-P", "-c", WORKER_CODE]
                output = subprocess.DEVNULL
                process = subprocess.Popen(command, stdin=stream, stdout=output, stderr=output)
            processes.append(stack.enter_context(process))
            stack.callback(process.kill)
        for process in processes:
            process.wait()
