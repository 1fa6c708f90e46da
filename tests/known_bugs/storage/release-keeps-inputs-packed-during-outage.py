"""A job is accepted while three of seven nodes are down. After their replacement, its release must remove its inputs.

With --control, the job is accepted and finishes before the nodes fail.
"""

import blake3
from storage_library import (
    MODULE_DIRECTORY,
    StorageCluster,
    create_bytes,
    print_log,
    run_main,
    wait_until,
)

FAILED_NODES = [4, 5, 6]
INPUT_COUNT = 300


def main(is_control):
    with StorageCluster(7) as cluster:
        contents = [create_bytes(5000, seed) for seed in range(INPUT_COUNT)]
        lines = [{"name": "toolbox", "file": str(MODULE_DIRECTORY / "toolbox.wasm")}]
        for index, data in enumerate(contents):
            lines.append(
                {"name": f"input-{index}", "file": str(cluster.write_file(f"input-{index}", data))}
            )
        names = [line["name"] for line in lines[1:]]
        lines.append(
            {"name": "length", "procedure": "toolbox", "args": ["length"], "inputs": names}
        )

        if not is_control:
            cluster.kill_nodes(FAILED_NODES)
        job = cluster.run_successfully("submit", cluster.write_graph("graph.jsonl", lines))[0][
            "job"
        ]
        cluster.run_successfully("wait", job)
        cluster.kill_nodes(FAILED_NODES)
        for node in FAILED_NODES:
            cluster.erase_disk(node)
            cluster.start_node(node)
        assert cluster.wait_until_ready(FAILED_NODES, 60), "the replacements are not ready"
        is_repaired = lambda: not cluster.sum_health_counters().get("pending_repair_count")
        assert wait_until(is_repaired, 150, 2), "pending_repair_count stays positive"
        cluster.run_successfully("cluster", "acknowledge-loss")

        cluster.run_successfully("release", job)
        hashes = [blake3.blake3(data).hexdigest() for data in contents]
        readable_count = sum(
            cluster.retry_request("GET", f"/v1/objects/{h}")[0] == 200 for h in hashes
        )
        print_log(f"{readable_count} of {INPUT_COUNT} inputs are readable after the release")
        print_log(cluster.request_json("GET", "/v1/storage"))
        return readable_count > 0


run_main(main)
