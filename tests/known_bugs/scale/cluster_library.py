"""Starts local Hashfold nodes on private loopback addresses, and calls their HTTP API and CLI."""

import fcntl
import http.client
import json
import os
import random
import shutil
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

FIRST_GROUP_ID = 20000
BINARY = os.environ["HASHFOLD_BINARY"]
MODULE_DIRECTORY = Path(os.environ.get("HASHFOLD_MODULES", "procedures/modules")).resolve()
PEER_PORT, API_PORT = 29460, 29461
START_TIME = time.monotonic()


def print_log(*values):
    print(f"[{time.monotonic() - START_TIME:6.1f}]", *values, flush=True)


def enter_network_namespace():
    """Executes the script again in a new network namespace, which `Cluster.cut_links` requires."""
    if os.environ.get("STRESS_NAMESPACE") != "1":
        os.execvpe(
            "unshare",
            ["unshare", "-n", sys.executable, *sys.argv],
            {**os.environ, "STRESS_NAMESPACE": "1"},
        )
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def run_main(main):
    """Exits with 1 if `main(is_control)` returns true, with 0 if it returns false, and with 2 if it raises."""
    try:
        has_bug = main("--control" in sys.argv)
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    sys.exit(1 if has_bug else 0)


def wait_until(predicate, timeout_s, interval_s=0.2):
    deadline = time.monotonic() + timeout_s
    while time.monotonic() < deadline:
        if result := predicate():
            return result
        time.sleep(interval_s)
    return None


def encode_graph(lines):
    return "".join(json.dumps(line) + "\n" for line in lines).encode()


def create_job_id():
    return os.urandom(16).hex()


class Cluster:
    """Owns its node processes. Node i listens on 127.A.B.(i + 1), with random A and B."""

    def __init__(self, node_count, slot_count=2, node_arguments=(), should_start=True):
        self.directory = Path(
            tempfile.mkdtemp(prefix="cluster-", dir=os.environ.get("STRESS_DIRECTORY"))
        )
        generator = random.SystemRandom()
        self.address_prefix = f"127.{generator.randrange(100, 250)}.{generator.randrange(256)}"
        self.slot_count, self.node_arguments = slot_count, list(node_arguments)
        self.members, self.seeds = list(range(node_count)), list(range(node_count))
        self.processes, self.paused, self.frozen, self.mounts = {}, set(), set(), []
        self.should_start, self.corruption_rates = should_start, {}
        subprocess.run(
            [BINARY, "cluster", "create-credentials", self.directory / "credentials"],
            check=True,
            capture_output=True,
        )
        self.operator_token = (self.directory / "credentials/admin-token").read_text().strip()

    def __enter__(self):
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
        try:
            if self.should_start:
                self.start_all_nodes()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        self.thaw_disks()
        self.kill_nodes(list(self.processes))
        for mount in self.mounts:
            wait_until(
                lambda: subprocess.run(["umount", mount], capture_output=True).returncode == 0, 20
            )
        if log_directory := os.environ.get("STRESS_LOG_DIRECTORY"):
            Path(log_directory).mkdir(parents=True, exist_ok=True)
            for path in [*self.directory.glob("*.log"), *self.directory.glob("history.jsonl")]:
                shutil.copy(path, log_directory)
        shutil.rmtree(self.directory, ignore_errors=True)

    def get_host(self, index):
        return f"{self.address_prefix}.{index + 1}"

    def get_data_directory(self, index):
        return self.directory / f"node-{index}"

    def mount_tmpfs(self, index, size):
        path = self.get_data_directory(index)
        path.mkdir(exist_ok=True)
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size}", "tmpfs", path], check=True)
        self.mounts.append(path)

    def mount_ext4(self, index, size_bytes=1 << 30):
        """Gives the node its own file system, for `freeze_disks` and `fail_disks`."""
        path, image = self.get_data_directory(index), self.directory / f"disk-{index}.image"
        if not image.exists():
            path.mkdir(exist_ok=True)
            with open(image, "wb") as file:
                file.truncate(size_bytes)
            subprocess.run(["mkfs.ext4", "-q", "-m", "0", image], check=True)
            self.mounts.append(path)
        subprocess.run(["mount", "-o", "loop,discard", image, path], check=True)
        shutil.rmtree(path / "lost+found", ignore_errors=True)

    def freeze_disks(self, indexes):
        for index in indexes:
            assert self.get_data_directory(index) in self.mounts, (
                f"node {index} has no file system of its own"
            )
            self.frozen.add(index)
            subprocess.run(["fsfreeze", "-f", self.get_data_directory(index)], check=True)

    def thaw_disks(self):
        while self.frozen:
            subprocess.run(["fsfreeze", "-u", self.get_data_directory(self.frozen.pop())])

    def fail_disks(self, indexes):
        """Shuts the file systems down without a flush: unsynced writes are lost, and later calls fail."""
        ext4_ioc_shutdown, no_log_flush = 0x8004587D, 2
        for index in indexes:
            path = self.get_data_directory(index)
            assert path in self.mounts and path.is_mount(), (
                f"node {index} has no file system of its own"
            )
            descriptor = os.open(path, os.O_RDONLY)
            fcntl.ioctl(descriptor, ext4_ioc_shutdown, struct.pack("I", no_log_flush))
            os.close(descriptor)

    def remount_disks(self, indexes):
        for index in indexes:
            is_unmounted = lambda: (
                subprocess.run(
                    ["umount", self.get_data_directory(index)], capture_output=True
                ).returncode
                == 0
            )
            assert wait_until(is_unmounted, 60), f"the file system of node {index} is busy"
            self.mount_ext4(index)

    def start_node(self, index, binary=BINARY, environment=None):
        if index in self.corruption_rates:
            binary, environment = (
                os.environ["HASHFOLD_FAULT_BINARY"],
                {"HASHFOLD_FAULT": f"corrupt-output={self.corruption_rates[index]}"},
            )
        seeds = ",".join(f"{seed}={self.get_host(seed)}:{PEER_PORT}" for seed in self.seeds)
        command = [
            binary,
            "node",
            "--index",
            index,
            "--data-directory",
            self.get_data_directory(index),
            "--credentials",
            self.directory / "credentials",
            "--host",
            self.get_host(index),
            "--listen",
            self.get_host(index),
            "--peer-port",
            PEER_PORT,
            "--api-port",
            API_PORT,
            "--slots",
            self.slot_count,
            "--seeds",
            seeds,
            *self.node_arguments,
        ]
        if "--memory-cache" not in self.node_arguments:
            command += ["--memory-cache", "64MiB"]
        if "--disk-cache" not in self.node_arguments:
            command += ["--disk-cache", "128MiB"]
        # The group identifies the node's sockets in `cut_links`.
        group = FIRST_GROUP_ID + index if os.environ.get("STRESS_NAMESPACE") == "1" else None
        with open(self.directory / f"node-{index}.log", "ab") as log:
            self.processes[index] = subprocess.Popen(
                list(map(str, command)),
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=True,
                group=group,
                env={**os.environ, **(environment or {})},
            )

    def start_all_nodes(self):
        if os.environ.get("STRESS_NAMESPACE") == "1":
            self.cut_links()
        for index in self.members:
            if index not in self.processes:
                self.start_node(index)
        assert self.wait_until_ready(self.members, 120), "nodes are not ready after 120 s"

    def kill_nodes(self, indexes):
        processes = [self.processes.pop(index) for index in indexes if index in self.processes]
        for process in processes:
            process.kill()
        for process in processes:
            process.wait()
        self.paused -= set(indexes)

    def pause_nodes(self, indexes):
        for index in indexes:
            self.paused.add(index)
            self.processes[index].send_signal(signal.SIGSTOP)

    def resume_nodes(self, indexes):
        for index in indexes:
            self.processes[index].send_signal(signal.SIGCONT)
            self.paused.discard(index)

    def erase_disk(self, index):
        for path in self.get_data_directory(index).iterdir():
            shutil.rmtree(path) if path.is_dir() else path.unlink()

    def cut_links(self, packet_pairs=(), connection_pairs=()):
        """Replaces the filter rules. Drops the packets from `source` to `target` for each of `packet_pairs`,
        and the connections that `source` opens to `target` for each of `connection_pairs`."""
        assert os.environ.get("STRESS_NAMESPACE") == "1", (
            "cut_links requires enter_network_namespace()"
        )
        rules = [
            f"ct state new meta skgid {FIRST_GROUP_ID + index} ct mark set {index + 1}"
            for index in self.members
        ]
        for source, target in [*packet_pairs, *connection_pairs]:
            rules.append(
                f"ct mark {source + 1} ct direction original ip daddr {self.get_host(target)} drop"
            )
        for source, target in packet_pairs:
            rules.append(
                f"ct mark {target + 1} ct direction reply ip saddr {self.get_host(source)} drop"
            )
        lines = [
            "table ip links",
            "delete table ip links",
            "table ip links {",
            "chain output {",
            "type filter hook output priority 0",
            *rules,
            "}",
            "}",
            "",
        ]
        subprocess.run(["nft", "-f", "-"], input="\n".join(lines), text=True, check=True)

    def get_leader(self):
        status, data = self.send_request("GET", "/v1/cluster", timeout_s=2)
        return json.loads(data)["leader"] if status == 200 else None

    def get_stop_verdict(self):
        status, data = self.send_request("GET", "/v1/cluster/ok-to-stop", timeout_s=15)
        return (
            json.loads(data)
            if status == 200
            else {"is_ok": False, "reasons": [f"status {status}: {data[:200]}"]}
        )

    def wait_until_repaired(self, timeout_s):
        return wait_until(lambda: self.get_stop_verdict()["is_ok"], timeout_s, 0.5)

    def list_exited_nodes(self):
        return {
            index: process.returncode
            for index, process in list(self.processes.items())
            if process.poll() is not None
        }

    def list_live_nodes(self):
        return [
            index
            for index in list(self.members)
            if index in self.processes and index not in self.paused
        ]

    def is_ready(self, index):
        return self.send_request("GET", "/v1/ready", node=index, timeout_s=2)[0] == 200

    def wait_until_ready(self, indexes, timeout_s):
        return wait_until(lambda: all(self.is_ready(index) for index in indexes), timeout_s)

    def send_request(
        self, method, path, body=None, token=None, node=None, timeout_s=30, headers=None
    ):
        """Returns (status, body). Status 0 is a connection error or a timeout."""
        if node is None:
            node = random.choice(self.list_live_nodes() or self.members)
        connection = http.client.HTTPConnection(self.get_host(node), API_PORT, timeout=timeout_s)
        headers = {"Authorization": f"Bearer {token or self.operator_token}", **(headers or {})}
        if isinstance(body, (dict, list)):
            body, headers["Content-Type"] = json.dumps(body).encode(), "application/json"
        try:
            connection.request(method, path, body, headers)
            response = connection.getresponse()
            return response.status, response.read()
        except (OSError, http.client.HTTPException) as error:
            return 0, repr(error).encode()
        finally:
            connection.close()

    def retry_request(self, method, path, body=None, token=None, retry_timeout_s=60, **options):
        """Repeats the request on random live nodes while its status is 0, 429 or 503."""
        deadline = time.monotonic() + retry_timeout_s
        while True:
            status, data = self.send_request(method, path, body, token, **options)
            if status not in (0, 429, 503) or time.monotonic() > deadline:
                return status, data
            time.sleep(0.2)

    def request_json(self, method, path, body=None, token=None, **options):
        status, data = self.retry_request(method, path, body, token, **options)
        assert 200 <= status < 300, f"{method} {path}: status {status}: {data[:300]}"
        return json.loads(data) if data else None

    def run_command(self, *arguments, token=None, timeout_s=120, nodes=None):
        """Returns (exit status, JSON records, standard error). Exit status 124 is a timeout."""
        endpoints = ",".join(
            f"http://{self.get_host(index)}:{API_PORT}" for index in nodes or self.list_live_nodes()
        )
        environment = {
            **os.environ,
            "HASHFOLD_ENDPOINT": endpoints,
            "HASHFOLD_TOKEN": token or self.operator_token,
        }
        environment.pop("HASHFOLD_CLUSTER", None)
        try:
            process = subprocess.run(
                [BINARY, *map(str, arguments), "--json"],
                env=environment,
                capture_output=True,
                text=True,
                timeout=timeout_s,
                stdin=subprocess.DEVNULL,
            )
        except subprocess.TimeoutExpired as error:
            return 124, [], (error.stderr or b"").decode()[-400:]
        return (
            process.returncode,
            [json.loads(line) for line in process.stdout.splitlines() if line.startswith("{")],
            process.stderr[-400:],
        )

    def create_token(self, tenant, role="submitter"):
        status, records, error = self.run_command(
            "token", "create", "--tenant", tenant, "--role", role
        )
        assert status == 0, error
        return records[0]["token"]

    def put_blob(self, data, token=None):
        return self.request_json("PUT", "/v1/objects", data, token)["hash"]

    def put_module(self, name, token=None):
        return self.put_blob((MODULE_DIRECTORY / f"{name}.wasm").read_bytes(), token)

    def submit_graph(
        self, lines, token=None, wait="finished", timeout_ms=60_000, query="", **options
    ):
        path = f"/v1/jobs?job={create_job_id()}&wait={wait}&timeout_ms={timeout_ms}{query}"
        return self.request_json(
            "POST", path, encode_graph(lines), token, timeout_s=timeout_ms / 1000 + 30, **options
        )

    def get_members(self):
        """Asks every node, since `cluster status --endpoint` has the counters of only one."""
        records = []
        for index in self.list_live_nodes():
            status, data = self.send_request("GET", "/v1/cluster", node=index, timeout_s=5)
            if status == 200:
                body = json.loads(data)
                member = next(
                    (member for member in body["members"] if member["index"] == index), {}
                )
                records.append(
                    {
                        "index": index,
                        "state": "up" if member.get("is_up") else "down",
                        "role": str(member.get("role")).lower(),
                        "health": body["health"],
                    }
                )
        return records

    def is_repaired(self):
        """The runbook's condition for replacing another disk."""
        members = self.get_members()
        counters = [
            "under_replicated_object_count",
            "under_replicated_record_segment_count",
            "pending_repair_count",
        ]
        return len(members) >= len(self.members) and all(
            member.get("state") == "up"
            and member.get("role") == "voter"
            and member.get("health")
            and not any(member["health"][name] for name in counters)
            for member in members
            if member["index"] in self.members
        )

    def measure_resources(self, index):
        pid = self.processes[index].pid
        fields = dict(
            line.split(":", 1) for line in Path(f"/proc/{pid}/status").read_text().splitlines()
        )
        disk_bytes = 0
        for path in self.get_data_directory(index).rglob("*"):
            try:
                disk_bytes += path.stat().st_blocks * 512
            except OSError:
                pass
        return {
            "anonymous_mib": int(fields["RssAnon"].split()[0]) // 1024,
            "thread_count": int(fields["Threads"]),
            "descriptor_count": len(os.listdir(f"/proc/{pid}/fd")),
            "disk_mib": disk_bytes >> 20,
        }

    def list_panics(self):
        return [
            f"{path.name}: {line[:300]}"
            for path in self.directory.glob("*.log")
            for line in path.read_text(errors="replace").splitlines()
            if "panicked" in line
        ]

    def read_peak_memory_mib(self, index):
        lines = Path(f"/proc/{self.processes[index].pid}/status").read_text().splitlines()
        return next((int(line.split()[1]) >> 10 for line in lines if line.startswith("VmHWM")), 0)

    def list_log_lines(self, text):
        return [
            f"{path.name}: {line[:300]}"
            for path in sorted(self.directory.glob("*.log"))
            for line in path.read_text(errors="replace").splitlines()
            if text in line
        ]
