"""Places blobs, reads every node's metrics, and runs `hashfold-bench audit` on a `Cluster`."""

import json
import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster_library import API_PORT, BINARY, Cluster

BENCH_BINARY = os.environ.get(
    "HASHFOLD_BENCH_BINARY", str(Path(BINARY).with_name("hashfold-bench"))
)


def read_metrics(cluster, index):
    status, data = cluster.send_request("GET", "/metrics", node=index, timeout_s=60)
    assert status == 200, f"GET /metrics on node {index}: status {status}"
    pairs = (
        line.rsplit(" ", 1) for line in data.decode().splitlines() if line[:1] not in ("#", "")
    )
    return {name.removeprefix("hashfold_"): float(value) for name, value in pairs}


def read_all_metrics(cluster):
    indexes = cluster.list_live_nodes()
    with ThreadPoolExecutor(8) as pool:
        return dict(zip(indexes, pool.map(lambda index: read_metrics(cluster, index), indexes)))


def subtract_metrics(later, earlier, name):
    """Returns the increase of the metric `name` for each node."""
    return {
        index: later[index].get(name, 0) - earlier[index].get(name, 0)
        for index in later
        if index in earlier
    }


def run_audit(cluster, arguments, nodes=None, timeout_s=280):
    """Returns the JSON records of `hashfold-bench audit`."""
    endpoints = ",".join(
        f"http://{cluster.get_host(index)}:{API_PORT}"
        for index in nodes or cluster.list_live_nodes()[:3]
    )
    command = [BENCH_BINARY, "audit", "--json", "--cold-only", "--hashfold", BINARY]
    command += ["--endpoint", endpoints, "--work-directory", cluster.directory, *arguments]
    environment = {
        **os.environ,
        "HASHFOLD_TOKEN": cluster.operator_token,
        "XDG_CACHE_HOME": str(cluster.directory / "client-cache"),
        "RAYON_NUM_THREADS": "2",
    }
    process = subprocess.run(
        list(map(str, command)), env=environment, capture_output=True, text=True, timeout=timeout_s
    )
    assert process.returncode == 0, f"audit {arguments}: {process.stderr[-600:]}"
    return [json.loads(line) for line in process.stdout.splitlines() if line.startswith("{")]


def upload_audit_shards(cluster, workload_arguments, shard_count, batch_size="256MiB"):
    """Uploads the workload in `shard_count` parts, and returns the arguments that run it."""
    arguments = [*workload_arguments, "--manifests", cluster.directory / "manifests"]
    live_nodes = cluster.list_live_nodes()

    def upload_shard(index):
        shard_arguments = ["--shard", f"{index}/{shard_count}", "--batch-size", batch_size]
        run_audit(cluster, arguments + shard_arguments, [live_nodes[index % len(live_nodes)]])

    with ThreadPoolExecutor(3) as pool:
        list(pool.map(upload_shard, range(shard_count)))
    return [*arguments, "--nodes", len(cluster.members), "--slots", cluster.slot_count]


def create_large_cluster(node_count, node_arguments=()):
    """Each node has one slot and two async threads, and only the first five nodes are seeds."""
    os.environ.setdefault("TOKIO_WORKER_THREADS", "2")
    cluster = Cluster(node_count, 1, ["--memory", "1GiB", *node_arguments])
    cluster.seeds = cluster.seeds[:5]
    return cluster


def put_blob_at(cluster, position, size_bytes):
    path = f"/v1/objects?position={position}"
    return cluster.request_json("PUT", path, os.urandom(size_bytes))["hash"]


def find_disjoint_positions(cluster, position_count):
    """Returns positions, each with its holders. No two share a holder, and the leader is none."""
    positions, used_nodes, later = [], {cluster.get_leader()}, read_all_metrics(cluster)
    for _ in range(200):
        position = int.from_bytes(os.urandom(8))
        put_blob_at(cluster, position, 100_000)
        earlier, later = later, read_all_metrics(cluster)
        growth = subtract_metrics(later, earlier, "durable_bytes")
        holders = {index for index, size_bytes in growth.items() if size_bytes >= 100_000}
        if len(holders) == 3 and not holders & used_nodes:
            positions.append((position, holders))
            used_nodes |= holders
            if len(positions) == position_count:
                return positions
    raise AssertionError(f"found no {position_count} positions with disjoint holders")


def create_graph(module, shared_hash, private_hashes, salt=""):
    """Has one step for each private blob, which also reads the shared blob."""
    lines = [{"name": "toolbox", "hash": module}, {"name": "shared", "hash": shared_hash}]
    for index, private_hash in enumerate(private_hashes):
        step = {
            "procedure": "toolbox",
            "args": ["length"],
            "inputs": ["shared", f"private-{index}"],
        }
        step["salt"] = salt
        lines += [
            {"name": f"private-{index}", "hash": private_hash},
            {"name": f"step-{index}", **step},
        ]
    return lines
