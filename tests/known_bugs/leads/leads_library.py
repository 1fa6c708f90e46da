"""Adds small nodes, clean stops, restores and client variables to `cluster_library.Cluster`."""

import json
import os
import random
import re
import shutil
import signal
import subprocess
import sys
from collections import Counter
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster_library import API_PORT, BINARY, Cluster, wait_until

FINISHED_STATES = ("succeeded", "failed", "cancelled")


class LeadsCluster(Cluster):
    def __init__(self, node_count=5, slot_count=1, node_arguments=(), binary=BINARY, **options):
        defaults = {"--memory": "1GiB", "--memory-cache": "32MiB", "--disk-cache": "64MiB"}
        arguments = [*node_arguments]
        for name, value in defaults.items():
            if name not in arguments:
                arguments += [name, value]
        super().__init__(node_count, slot_count, arguments, **options)
        self.binary = binary

    def start_node(self, index, binary=None, **options):
        super().start_node(index, binary or self.binary, **options)

    def upgrade_nodes(self):
        self.stop_nodes(self.members)
        self.binary = BINARY
        self.start_all_nodes()
        self.wait_until_ok_to_stop()

    def wait_for_loss_report(self):
        def has_only_losses():
            reasons = self.get_stop_verdict()["reasons"]
            return reasons and all(
                "acknowledge-loss" in reason or "missing" in reason for reason in reasons
            )

        wait_until(has_only_losses, 60, 1)

    def acknowledge_loss(self):
        self.wait_for_loss_report()
        status, _, error = self.run_command("cluster", "acknowledge-loss")
        assert status == 0, error

    def lose_disks(self, indexes):
        """Empties the disks at once, starts their nodes again, and waits for the repair."""
        self.kill_nodes(indexes)
        for index in indexes:
            self.erase_disk(index)
        self.start_all_nodes()
        self.wait_for_loss_report()

    def get_object_code(self, object_hash):
        """Returns `ok`, or the code of the error."""
        status, data = self.retry_request("GET", f"/v1/objects/{object_hash}", retry_timeout_s=20)
        return "ok" if status == 200 else json.loads(data)["code"]

    def run_echo_steps(self, prefix, step_count):
        """Runs `step_count` steps whose arguments start with `prefix`, and returns the job's status."""
        lines = [{"name": "toolbox", "hash": self.put_module("toolbox")}]
        for index in range(step_count):
            lines.append(
                {
                    "name": f"step-{index}",
                    "procedure": "toolbox",
                    "args": ["echo", f"{prefix}-{index}"],
                }
            )
        status = self.submit_graph(lines, timeout_ms=120_000)
        assert status["state"] == "succeeded", {**status, "outputs": None}
        return status

    def export_client_variables(self):
        endpoints = [f"http://{self.get_host(index)}:{API_PORT}" for index in self.members]
        os.environ.pop("HASHFOLD_CLUSTER", None)
        os.environ.update(
            HASHFOLD_ENDPOINT=",".join(endpoints),
            HASHFOLD_TOKEN=self.operator_token,
            XDG_CACHE_HOME=str(self.directory / "client-cache"),
            AWS_EC2_METADATA_DISABLED="true",
        )

    def stop_nodes(self, indexes):
        processes = [
            self.processes.pop(index) for index in list(indexes) if index in self.processes
        ]
        for process in processes:
            process.send_signal(signal.SIGTERM)
        for process in processes:
            process.wait()

    def wait_until_ok_to_stop(self, index=None, timeout_s=120):
        arguments = [] if index is None else [index]
        status, records, error = self.run_command(
            "cluster", "ok-to-stop", *arguments, "--wait", timeout_s, timeout_s=timeout_s + 60
        )
        assert status == 0, f"ok-to-stop exited with {status}: {records} {error}"

    def copy_to_backup(self, index):
        source, target = self.get_data_directory(index), self.directory / f"backup-{index}"
        subprocess.run(["cp", "-a", source, target], check=True)

    def roll_back_disk(self, index):
        shutil.rmtree(self.get_data_directory(index))
        (self.directory / f"backup-{index}").rename(self.get_data_directory(index))

    def start_only(self, indexes):
        self.members = list(indexes)
        self.start_all_nodes()

    def restore_backup(self, indexes, absent_nodes=()):
        """Destroys the cluster, and starts marked copies of `indexes` at new addresses."""
        self.kill_nodes(list(self.processes))
        for index in self.members:
            shutil.rmtree(self.get_data_directory(index))
        options = ["--without", ",".join(map(str, absent_nodes))] if absent_nodes else []
        for index in indexes:
            path = self.get_data_directory(index)
            (self.directory / f"backup-{index}").rename(path)
            command = [BINARY, "cluster", "restore", "--data-directory", path, *options]
            subprocess.run(command, check=True, capture_output=True)
        generator = random.SystemRandom()
        self.address_prefix = f"127.{generator.randrange(100, 250)}.{generator.randrange(256)}"
        self.members = [index for index in self.members if index not in absent_nodes]
        self.start_all_nodes()

    def get_job(self, job, token=None):
        """Returns an empty dictionary if the request fails."""
        status, data = self.send_request("GET", f"/v1/jobs/{job}", token=token, timeout_s=5)
        return json.loads(data) if status == 200 else {}

    def wait_for_job_end(self, job, timeout_s, token=None):
        def find_finished_job():
            status = self.get_job(job, token)
            return status if status.get("state") in FINISHED_STATES else None

        return wait_until(find_finished_job, timeout_s, 0.3)

    def write_graph(self, lines):
        path = self.directory / f"graph-{os.urandom(4).hex()}.jsonl"
        path.write_text("".join(json.dumps(line) + "\n" for line in lines))
        return path

    def count_peer_requests(self):
        counts = Counter()
        for index in self.list_live_nodes():
            text = self.send_request("GET", "/metrics", node=index)[1].decode()
            for labels, value in re.findall(r"peer_requests_total\{([^}]*)\} (\d+)", text):
                counts[labels.split('"')[1]] += int(value)
        return counts
