"""Adds failure domains, storage policies and inspection of data directories to `Cluster`."""

import collections
import json
import random
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster_library import (  # noqa: F401
    MODULE_DIRECTORY,
    Cluster,
    create_job_id,
    encode_graph,
    enter_network_namespace,
    print_log,
    run_main,
    wait_until,
)

MIB = 1 << 20


def create_bytes(size_bytes, seed):
    return random.Random(seed).randbytes(size_bytes)


class StorageCluster(Cluster):
    """With `domain_count`, node i is in the failure domain `rack-(i % domain_count)`."""

    def __init__(
        self, node_count, domain_count=0, disk_cache="64MiB", node_arguments=(), **options
    ):
        self.domain_count = domain_count
        arguments = ["--memory", "1GiB", "--memory-cache", "32MiB", "--disk-cache", disk_cache]
        options.setdefault("slot_count", 1)
        super().__init__(node_count, node_arguments=[*arguments, *node_arguments], **options)

    def start_node(self, index, **options):
        common_arguments = self.node_arguments
        if self.domain_count:
            domain = f"rack-{index % self.domain_count}"
            self.node_arguments = [*common_arguments, "--failure-domain", domain]
        try:
            super().start_node(index, **options)
        finally:
            self.node_arguments = common_arguments

    def run_successfully(self, *arguments, **options):
        status, records, error = self.run_command(*arguments, **options)
        assert status == 0, f"{arguments} exited with {status}: {error}"
        return records

    def set_storage_policy(self, *arguments):
        self.run_successfully("cluster", "storage-policy", *arguments)

    def write_file(self, name, data):
        path = self.directory / "files" / name
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(data)
        return path

    def write_graph(self, name, lines):
        return self.write_file(name, encode_graph(lines))

    def list_shard_holders(self):
        """Maps each blob's hash to {node: [shard index]}, by the names of the shard files."""
        holders = collections.defaultdict(lambda: collections.defaultdict(list))
        for index in self.members:
            for path in self.get_data_directory(index).glob("store/objects.shard.*"):
                fields = path.name.split(".")
                if len(fields) == 8:
                    holders[fields[2]][index].append(int(fields[6]))
        return holders

    def list_blob_files(self, blob_hash):
        """Maps each node to its files with a plain copy, cached or durable."""
        pattern = f"store/objects.blob.*{blob_hash}*"
        files = {
            index: list(self.get_data_directory(index).glob(pattern)) for index in self.members
        }
        return {index: paths for index, paths in files.items() if paths}

    def sum_health_counters(self):
        """The positive counters of all live nodes, summed."""
        totals = collections.Counter()
        for member in self.get_members():
            for name, value in (member["health"] or {}).items():
                if name.endswith("_count") and isinstance(value, int) and value:
                    totals[name] += value
        return dict(totals)

    def get_job_status(self, job, token=None):
        status, data = self.send_request("GET", f"/v1/jobs/{job}", token=token, timeout_s=10)
        return json.loads(data) if status == 200 else {"state": f"status {status}: {data[:200]}"}
