"""Encoders for the binary HTTP bodies, and a cluster whose nodes have a memory limit."""

import json
import struct
import sys
import threading
import time
import traceback
from pathlib import Path

from blake3 import blake3
from cluster_library import Cluster, create_job_id, encode_graph, print_log

BINARY_HEADERS = {"Content-Type": "application/vnd.hashfold.binary"}
BLOB, TREE = 0, 1
OBJECT, REFERENCE, STRICT, SHALLOW, LAZY = range(5)
DEFAULT_LIMITS = (2 << 30, 2 * 10**12, 2 << 30)


def encode_varint(value):
    output = bytearray()
    while value >= 0x80:
        output.append(value & 0x7F | 0x80)
        value >>= 7
    return bytes(output + bytes([value]))


def encode_bytes(data):
    data = data.encode() if isinstance(data, str) else data
    return encode_varint(len(data)) + data


def encode_list(items):
    items = list(items)
    return encode_varint(len(items)) + b"".join(items)


def encode_application(args=(), paths=(), salt="", is_directory=False):
    return (
        b"\0"
        + encode_list(map(encode_bytes, args))
        + b"\0"
        + encode_list(map(encode_bytes, paths))
        + encode_bytes(salt)
        + bytes([is_directory])
    )


def encode_binary_graph(objects, operations, steps, labels, literals=(), limits=(DEFAULT_LIMITS,)):
    """`steps` has (operation index, limits index, edges). `labels` has (name, step index, is_output)."""
    encoded_steps, edges = [], []
    for operation_index, limits_index, step_edges in steps:
        edges += [bytes([tag]) + encode_varint(target) for tag, target in step_edges]
        encoded_steps.append(
            b"".join(map(encode_varint, (operation_index, limits_index, len(edges))))
        )
    return b"".join(
        [
            b"\x02\x01",
            encode_list(map(encode_hash, objects)),
            encode_list(map(encode_bytes, literals)),
            encode_list(operations),
            encode_list(b"".join(map(encode_varint, entry)) for entry in limits),
            encode_list(encoded_steps),
            encode_list(edges),
            encode_list(
                encode_bytes(name) + encode_varint(step) + bytes([is_output])
                for name, step, is_output in labels
            ),
        ]
    )


def encode_hash(hexadecimal):
    return encode_bytes(bytes.fromhex(hexadecimal))


def compute_hash(kind, data):
    return (
        blake3(data) if kind == BLOB else blake3(data, key=b"hashfold/tree/1".ljust(32, b"."))
    ).hexdigest()


def encode_tree(entries):
    """`entries` maps a name to (kind, size, hash). Returns the encoding and the tree's (kind, size, hash)."""
    data = struct.pack("<I", len(entries)) + b"".join(
        struct.pack("<I", len(name.encode()))
        + name.encode()
        + struct.pack("<BQ", kind, size)
        + bytes.fromhex(digest)
        for name, (kind, size, digest) in sorted(
            entries.items(), key=lambda entry: entry[0].encode()
        )
    )
    size = min(sum(size for _, size, _ in entries.values()), 2**64 - 1)
    return data, (TREE, size, compute_hash(TREE, data))


def encode_upload(objects):
    """`objects` has (kind, encoding). Returns the body of POST /v1/objects/upload."""
    entries = []
    for kind, data in objects:
        digest = compute_hash(kind, data)
        entries.append(
            bytes([kind])
            + encode_hash(digest)
            + encode_varint(len(data))
            + encode_varint(int(digest[:16], 16))
        )
    header = b"\x01" + encode_list(entries)
    return struct.pack("<I", len(header)) + header + b"".join(data for _, data in objects)


def read_anonymous_bytes(process_id):
    try:
        lines = Path(f"/proc/{process_id}/status").read_text().splitlines()
    except OSError:
        return 0
    return next((int(line.split()[1]) << 10 for line in lines if line.startswith("RssAnon")), 0)


class LimitedCluster(Cluster):
    """Sends SIGKILL to a node whose anonymous memory exceeds its `--memory`, as a cgroup limit would."""

    def __init__(
        self, node_count=5, memory_bytes=2 << 30, slot_count=2, node_arguments=(), **options
    ):
        arguments = [
            "--memory",
            f"{memory_bytes >> 20}MiB",
            "--disk-cache",
            "512MiB",
            *node_arguments,
        ]
        super().__init__(node_count, slot_count, arguments, **options)
        self.memory_bytes, self.peak_bytes, self.memory_kills = memory_bytes, {}, []
        threading.Thread(target=self.enforce_memory_limit, daemon=True).start()

    def enforce_memory_limit(self):
        while True:
            for index, process in list(self.processes.items()):
                size = read_anonymous_bytes(process.pid) if process.returncode is None else 0
                self.peak_bytes[index] = max(size, self.peak_bytes.get(index, 0))
                if size > self.memory_bytes and (index, process.pid) not in self.memory_kills:
                    self.memory_kills.append((index, process.pid))
                    process.kill()
                    print_log(
                        f"node {index} exceeded --memory with {size >> 20} MiB, and was killed"
                    )
            time.sleep(0.02)

    def list_running_nodes(self):
        return [index for index, process in list(self.processes.items()) if process.poll() is None]

    def restart_exited_nodes(self):
        for index in self.list_exited_nodes():
            self.start_node(index)

    def post_graph(
        self, graph, token, query="wait=finished&timeout_ms=20000", node=0, timeout_s=60, job=None
    ):
        """`graph` is a list of lines or a binary graph. Returns (HTTP status, decoded body)."""
        body, headers = (
            (graph, BINARY_HEADERS) if isinstance(graph, bytes) else (encode_graph(graph), None)
        )
        status, data = self.send_request(
            "POST",
            f"/v1/jobs?job={job or create_job_id()}&{query}",
            body,
            token,
            node,
            timeout_s,
            headers,
        )
        return status, json.loads(data) if status else data.decode()

    def can_run_job(self, token, module, timeout_s=20):
        """Whether a new one-step job of `token` succeeds on any running node within `timeout_s`."""
        deadline = time.monotonic() + timeout_s
        while time.monotonic() < deadline:
            for node in self.list_running_nodes():
                lines = [
                    {"name": "module", "hash": module},
                    {"name": "step", "procedure": "module", "args": ["echo", create_job_id()]},
                ]
                status, report = self.post_graph(
                    lines, token, "wait=finished&timeout_ms=5000", node, 8
                )
                if status == 200 and report["state"] == "succeeded":
                    return True
            time.sleep(0.5)
        return False


def run_main(main):
    """`main(is_control)` returns whether the product behaved correctly. An exception is a set-up failure."""
    try:
        is_correct = main("--control" in sys.argv)
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    sys.exit(0 if is_correct else 1)
