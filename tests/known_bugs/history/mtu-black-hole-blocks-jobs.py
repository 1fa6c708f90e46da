#!/usr/bin/env python3
"""An accepted job must finish although one node of five loses the large packets that it sends to its peers.

That is a path MTU black hole: heartbeats and other small packets pass. The node is neither the leader nor the coordinator.
With --inbound, the large packets to the node are lost instead. With --control, the small packets are lost too.
"""

from cluster_library import *

enter_network_namespace()
TIMEOUT_S = int(os.environ.get("JOB_TIMEOUT_S", 240))


def create_lines(module_hash, size_bytes):
    lines = [{"name": "toolbox", "hash": module_hash}]
    for index in range(10):
        lines.append(
            {
                "name": f"data{index}",
                "procedure": "toolbox",
                "args": ["spin", "100000000", "generate", str(size_bytes), str(index)],
            }
        )
        inputs = [f"data{(index + offset) % 10}" for offset in (0, 3, 5)]
        lines.append(
            {"name": f"length{index}", "procedure": "toolbox", "args": ["length"], "inputs": inputs}
        )
    return lines


def drop_packets(cluster, node, min_bytes, is_outbound):
    host, condition = cluster.get_host(node), f"meta length >= {min_bytes} drop"
    opened, accepted = (
        f"ct mark {node + 1} ct original ip daddr != {host}",
        f"ct mark != {node + 1} ct original ip daddr {host}",
    )
    directions = ("original", "reply") if is_outbound else ("reply", "original")
    rules = [
        f"meta l4proto tcp ct original proto-dst {PEER_PORT} {connection} ct direction {direction} {condition}"
        for connection, direction in zip((opened, accepted), directions)
    ]
    # In the input hook, the sender's kernel learns nothing of the loss, as on a real path.
    lines = [
        "table ip mtu {",
        "chain input {",
        "type filter hook input priority 0",
        *rules,
        "}",
        "}",
        "",
    ]
    subprocess.run(["nft", "-f", "-"], input="\n".join(lines), text=True, check=True)


def main(is_control):
    subprocess.run(
        ["ip", "link", "set", "lo", "mtu", "1500", "gso_max_size", "1500", "gso_max_segs", "1"],
        check=True,
    )
    with Cluster(5, slot_count=1) as cluster:
        module_hash = cluster.put_module("toolbox")
        assert cluster.submit_graph(create_lines(module_hash, 40_000))["state"] == "succeeded"
        leader = cluster.get_leader()
        faulty_node, coordinator = (leader + 1) % 5, (leader + 2) % 5
        drop_packets(cluster, faulty_node, 0 if is_control else 1401, "--inbound" not in sys.argv)
        for size_bytes in range(50_000, 50_003):
            job = cluster.submit_graph(
                create_lines(module_hash, size_bytes), wait="accepted", node=coordinator
            )
            assert job["state"] != "pending", job
            report = cluster.request_json(
                "GET",
                f"/v1/jobs/{job['job']}/report?timeout_ms={TIMEOUT_S * 1000}",
                node=coordinator,
                timeout_s=TIMEOUT_S + 10,
            )
            members = cluster.request_json("GET", "/v1/cluster", node=coordinator)["members"]
            print_log(
                "expected succeeded, got",
                {
                    key: report[key]
                    for key in ("state", "finished_step_count", "step_count", "waiting_for")
                },
                "faulty node",
                faulty_node,
                "is_up",
                [member["is_up"] for member in members],
            )
            if report["state"] != "succeeded":
                return True
        return False


run_main(main)
