"""Fills the metadata cache for many files in parallel.

HDF5 has a global lock, so the work needs processes. They are new interpreters: a fork would inherit
the client's threads, and `multiprocessing` would import the user's script again. Their failures are
ignored, because the caller then opens the file itself and reports the error.
"""

import contextlib
import os
import pickle
import subprocess
import sys
from collections.abc import Sequence
from typing import Any

from hashfold.arrays.expressions.storage import StoredFile
from hashfold.arrays.planning.kernels import get_pinned_hash
from hashfold.client import get_default_client

# A process imports its libraries in the time that about this many files take.
MIN_FILES_PER_PROCESS = 32
MIN_PARALLEL_FILE_COUNT = 4 * MIN_FILES_PER_PROCESS
MAX_PROCESS_COUNT = 16
WORKER_CODE = """
import pickle, sys
sys.path, request = pickle.load(sys.stdin.buffer)
from hashfold.arrays.input.dataset import cache_files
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
        is_remote = any(file.file_system is not None for file in files)
        client_arguments = get_default_client()._arguments if is_remote else None
        for index in range(process_count):
            arguments = (options, topic, get_pinned_hash(), client_arguments)
            request = pickle.dumps((files[index::process_count], *arguments))
            command, output = [sys.executable, "-P", "-c", WORKER_CODE], subprocess.DEVNULL
            # A pipe keeps the request's credentials off the disk.
            process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=output, stderr=output)
            processes.append(stack.enter_context(process))
            stack.callback(process.kill)
            assert process.stdin is not None
            with process.stdin:
                pickle.dump((sys.path, request), process.stdin)
        for process in processes:
            process.wait()
