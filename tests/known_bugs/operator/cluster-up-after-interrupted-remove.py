"""After an interrupted `cluster remove`, `cluster up` fails and stops the healthy nodes of a local cluster.

With --control, `cluster remove` is not interrupted.
"""

import json
import os
import shutil
import signal
import subprocess
import tempfile
import time
from pathlib import Path

from cluster_library import BINARY, IS_CONTROL, print_log, run_main


def run_case():
    directory = Path(tempfile.mkdtemp(prefix="local-", dir=os.environ.get("STRESS_DIRECTORY")))
    environment = {**os.environ, "HASHFOLD_MEMORY_CACHE": "64MiB", "HASHFOLD_DISK_CACHE": "128MiB"}
    command = [BINARY, "--cluster", directory / "cluster"]
    run_command = lambda *arguments: subprocess.run(
        [*command, *arguments], env=environment, capture_output=True, text=True, timeout=170
    )
    try:
        run_command("cluster", "up", "--nodes", "6", "--slots", "1").check_returncode()
        (directory / "data").mkdir()
        for index in range(100):
            (directory / "data" / str(index)).write_bytes(os.urandom(1000))
        run_command("put", directory / "data").check_returncode()

        removal = subprocess.Popen(
            [*command, "cluster", "remove", "5"], env=environment, stderr=subprocess.PIPE, text=True
        )
        assert "Waiting" in removal.stderr.readline(), "the removal did not start"
        if not IS_CONTROL:
            removal.send_signal(signal.SIGTERM)
        removal.wait()
        time.sleep(10)
        run_command("cluster", "down").check_returncode()

        start = run_command("cluster", "up")
        states = [
            json.loads(line)["state"]
            for line in run_command("cluster", "status", "--json").stdout.splitlines()
        ]
        print_log(
            f"cluster up exited with {start.returncode}: {start.stderr.splitlines()[-1]}; states: {states}"
        )
        return states[:5] == ["up"] * 5
    finally:
        run_command("cluster", "down")
        shutil.rmtree(directory, ignore_errors=True)


run_main(run_case)
