"""A node admits a graph whose execution takes more than its `--memory`.

The node has 1 GiB, and the graph is a chain of 700,000 selections. With --control, the chain has 10,000.
"""

from cluster_library import print_log
from service_library import LimitedCluster, run_main


def main(is_control):
    step_count = 10_000 if is_control else 700_000
    with LimitedCluster(node_count=1, memory_bytes=1 << 30, slot_count=1) as cluster:
        steps = (
            {
                "name": f"s{index + 1}",
                "select": f"s{index}",
                "offset": 0,
                "length": 4,
                "salt": str(index),
            }
            for index in range(step_count)
        )
        status, report = cluster.post_graph(
            [{"name": "s0", "text": "data"}, *steps],
            cluster.operator_token,
            "wait=finished&timeout_ms=70000",
            timeout_s=80,
        )
        print_log(
            f"HTTP status {status}: {str(report)[:200]}; the peak was {cluster.peak_bytes[0] >> 20} MiB"
        )
        if cluster.memory_kills:
            return False
        assert status == 413 or status == 200 and report["state"] == "succeeded", (
            "the job was neither refused nor finished"
        )
        return True


run_main(main)
