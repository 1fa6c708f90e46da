"""One disk that is restored from an old copy loses committed entries, and then stops the whole cluster.

Nodes 0 to 2 commit a job and a token's revocation while nodes 3 and 4 are down. Node 2 is then
restored from an earlier copy, and serves with nodes 3 and 4. Finally, nodes 0 and 1 return,
with and without a restart of node 2 before that. With --control, node 2 keeps its disk.

The documents allow the lost entries, so the exit status shows only whether all nodes serve and agree again.
"""

import json
import shutil
import time

from cluster_library import Cluster, print_log, run_main

RESTORED_NODE = 2


def run_job(cluster, text, token):
    lines = [
        {"name": "toolbox", "hash": cluster.put_module("toolbox", token)},
        {"name": "output", "procedure": "toolbox", "args": ["echo", text]},
    ]
    report = cluster.submit_graph(lines, token)
    assert report["state"] == "succeeded", report
    return report


def read_state(cluster, node, reports, token, revoked_token):
    """Returns what `node` answers about each of `reports`, and about `revoked_token`."""
    state = {
        "revoked token": cluster.send_request(
            "GET", "/v1/storage", token=revoked_token, node=node, timeout_s=12
        )[0]
    }
    for name, report in reports.items():
        path = f"/v1/computations/{report['outputs'][0]['computation']}"
        status, body = cluster.send_request("GET", path, token=token, node=node, timeout_s=12)
        state[f"{name} lookup"] = json.loads(body).get("status", status) if status else 0
        state[f"{name} job"] = cluster.send_request(
            "GET", f"/v1/jobs/{report['job']}", token=token, node=node, timeout_s=12
        )[0]
    return state


def is_state_wrong(should_restart, is_control):
    with Cluster(5, 1) as cluster:
        token = cluster.create_token("tenant")
        _, (revoked,), _ = cluster.run_command(
            "token", "create", "--tenant", "tenant", "--role", "submitter"
        )
        run_job(cluster, "initial", token)
        cluster.kill_nodes([3, 4, RESTORED_NODE])
        backup = cluster.directory / "backup"
        shutil.copytree(cluster.get_data_directory(RESTORED_NODE), backup)
        cluster.start_node(RESTORED_NODE)
        assert cluster.wait_until_ready([0, 1, 2], 60), "nodes 0 to 2 are not ready"
        reports = {"earlier": run_job(cluster, "earlier", token)}
        status, _, error = cluster.run_command("token", "revoke", revoked["id"])
        assert status == 0, error

        cluster.kill_nodes([0, 1, 2])
        if not is_control:
            shutil.rmtree(cluster.get_data_directory(RESTORED_NODE))
            shutil.copytree(backup, cluster.get_data_directory(RESTORED_NODE))
        for index in (2, 3, 4):
            cluster.start_node(index)
        if cluster.wait_until_ready([2, 3, 4], 40):
            reports["later"] = run_job(cluster, "later", token)
            for ordinal in range(30):
                run_job(cluster, f"filler {ordinal}", token)
            print_log(
                "node 3 before nodes 0 and 1 return:",
                read_state(cluster, 3, reports, token, revoked["token"]),
            )

        if should_restart:
            cluster.kill_nodes([RESTORED_NODE])
            cluster.start_node(RESTORED_NODE)
            cluster.wait_until_ready([2, 3, 4], 40)
        for index in (0, 1):
            cluster.start_node(index)
        cluster.wait_until_ready(cluster.members, 45)
        time.sleep(10)
        states = [
            read_state(cluster, index, reports, token, revoked["token"])
            for index in cluster.members
        ]
        for index, state in enumerate(states):
            print_log(f"should_restart={should_restart}, node {index}: {state}")
        print_log(
            "exited nodes:", cluster.list_exited_nodes(), "panics:", cluster.list_panics()[:3]
        )
        return not all(map(cluster.is_ready, cluster.members)) or any(
            state != states[0] for state in states
        )


run_main(
    lambda is_control: any(
        [is_state_wrong(should_restart, is_control) for should_restart in (True, False)]
    )
)
