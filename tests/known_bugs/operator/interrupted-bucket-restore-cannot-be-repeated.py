"""After Ctrl-C, repeating `cluster up --restore-from` with the same options is refused."""

import os
import shutil
import signal
import subprocess
import sys
import threading
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from backup_library import BACKUP_URL, BackupCluster, Bucket
from cluster_library import BINARY, print_log, run_main


def main(is_control):
    bucket = Bucket()
    with BackupCluster(5) as cluster:
        cluster.put_random_blobs(10, 1000)
        cluster.start_backup()
        cluster.wait_until_current()
        cluster.kill_nodes(cluster.members)
        directory = cluster.directory / "restored"
        shutil.copytree(cluster.directory / "credentials", directory / "credentials")
        up_command = [
            BINARY,
            "cluster",
            "up",
            "--cluster",
            directory,
            "--slots",
            "1",
            "--restore-from",
            BACKUP_URL,
        ]
        is_loading, may_load = threading.Event(), threading.Event()

        def intercept_request(method, key):
            if "/objects/" in key:
                is_loading.set()
                may_load.wait(10)

        bucket.intercept_request = intercept_request
        try:
            if not is_control:
                process = subprocess.Popen(up_command, start_new_session=True)
                assert is_loading.wait(30), "the restore read no object"
                os.killpg(process.pid, signal.SIGINT)
                process.wait()
            threading.Timer(2, may_load.set).start()
            result = subprocess.run(up_command, capture_output=True, text=True, timeout=120)
            print_log(f"cluster up exited with {result.returncode}: {result.stderr}")
            return result.returncode != 0
        finally:
            subprocess.run([BINARY, "cluster", "down", "--cluster", directory], capture_output=True)


run_main(main)
