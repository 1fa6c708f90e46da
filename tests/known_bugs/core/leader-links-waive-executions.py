"""The leader of seven nodes loses its links to three healthy followers, and executions are waived.

With --control, a follower loses its links to three other followers instead. It needs root and nft.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster_library import *

enter_network_namespace()


def main(is_control):
    with Cluster(7, node_arguments=["--memory", "1GiB"]) as cluster:
        token = cluster.create_token("tenant")
        module = cluster.put_module("toolbox", token)
        assert cluster.wait_until_repaired(60), "the new cluster is not repaired"
        leader = cluster.get_leader()
        followers = [index for index in cluster.members if index != leader]
        source, targets, endpoint = (
            followers[4] if is_control else leader,
            followers[:3],
            followers[3],
        )
        cluster.cut_links(
            [pair for target in targets for pair in [(source, target), (target, source)]]
        )
        waived_count, deadline = 0, time.monotonic() + 45
        while time.monotonic() < deadline:
            time.sleep(5)
            steps = [
                {"name": f"s{index}", "procedure": "toolbox", "args": ["echo", create_job_id()]}
                for index in range(100)
            ]
            report = cluster.submit_graph(
                [{"name": "toolbox", "hash": module}, *steps], token, node=endpoint
            )
            release_status, _ = cluster.send_request(
                "POST", f"/v1/jobs/{report['job']}/release", token=token, node=endpoint
            )
            view = cluster.request_json("GET", "/v1/cluster", node=endpoint)
            down_nodes = [member["index"] for member in view["members"] if not member["is_up"]]
            print_log(
                f"leader {view['leader']}, down {down_nodes}, {report['state']}, charged {report['execution_count']} of 100, release status {release_status}"
            )
        usage = cluster.request_json("GET", "/v1/usage", token=token, node=endpoint)
        waived_count = sum(job["waived"]["execution_count"] for job in usage if job.get("waived"))
        print_log(f"node {source} has no links to {targets}; {waived_count} executions are waived")
        return waived_count > 0


run_main(main)
