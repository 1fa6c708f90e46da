"""A step must succeed if one of two workers with enough memory has the disk space for its result.

Node 3 has 3 GiB of memory and a file system of 256 MiB, node 11 has 2 GiB, and the others 1 GiB.
A step needs 900 MB of memory and writes 300 MB. With --control, both have enough disk space.
"""

import os

from cluster_library import Cluster, print_log, run_main, wait_until

NODE_COUNT, FULL_NODE = int(os.environ.get("NODE_COUNT", "12")), 3
LARGE_NODES = [FULL_NODE, NODE_COUNT - 1]
FULL_NODE_MEMORY = os.environ.get("FULL_NODE_MEMORY", "3GiB")
SPIN_COUNT = os.environ.get("SPIN_COUNT", "80000000000")
COMMON_ARGUMENTS = ["--check-rate", "0", "--memory-cache", "16MiB"]


def main(is_control):
    with Cluster(NODE_COUNT, 1, should_start=False) as cluster:
        if not is_control:
            cluster.mount_tmpfs(FULL_NODE, "256m")
        for index in LARGE_NODES:
            memory = FULL_NODE_MEMORY if index == FULL_NODE else "2GiB"
            cluster.node_arguments = [*COMMON_ARGUMENTS, "--memory", memory]
            cluster.start_node(index)
        cluster.node_arguments = [*COMMON_ARGUMENTS, "--memory", "1GiB"]
        cluster.start_all_nodes()
        module_hash, states = cluster.put_module("toolbox"), []
        for seed in range(2):
            arguments = [
                "allocate",
                "900000000",
                "spin",
                SPIN_COUNT,
                "generate",
                "300000000",
                str(seed),
            ]
            lines = [
                {"name": "toolbox", "hash": module_hash},
                {"name": "part", "procedure": "toolbox", "args": arguments},
                {
                    "name": "length",
                    "procedure": "toolbox",
                    "args": ["length"],
                    "inputs": ["part"],
                },
            ]
            job = cluster.submit_graph(lines, wait="accepted", node=seed)["job"]

            def get_status(job=job):
                return cluster.request_json("GET", f"/v1/jobs/{job}", node=0)

            wait_until(lambda: get_status().get("finished_at_ms"), 100, 1)
            states.append(get_status()["state"])
            print_log(
                "CPU seconds:",
                [cluster.read_cpu_time_s(index) for index in cluster.members],
            )
            print_log(
                states[-1],
                cluster.send_request("GET", f"/v1/jobs/{job}/report", timeout_s=2)[1][-330:]
                if states[-1] == "failed"
                else "",
            )
        return set(states) != {"succeeded"}


run_main(main)
