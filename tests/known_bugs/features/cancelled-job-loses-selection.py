#!/usr/bin/env python3
"""Cancels a job after two outputs have finished: a selection, and a step that tail-calls a collection.

It reads both before and after the cancellation. In the control, both are plain applications.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster_library import *


def main(is_control):
    with Cluster(3, node_arguments=["--memory", "1GiB"]) as cluster:
        modules = [
            {"name": name, "hash": cluster.put_module(name)} for name in ("toolbox", "recursion")
        ]
        source = {"name": "source", "procedure": "toolbox", "args": ["echo", "0123456789"]}
        selection = {"name": "selection", "select": "source", "offset": 2, "length": 5}
        if is_control:
            selection = {"name": "selection", "procedure": "toolbox", "args": ["echo", "23456"]}
        arguments = ["square", "3"] if is_control else ["collect", "4"]
        tree = {"name": "tree", "procedure": "recursion", "args": arguments}
        lines = [*modules, source, selection, tree]
        # Another tenant's job shows the hashes of the results.
        other_token = cluster.create_token("other")
        for name in ("toolbox", "recursion"):
            cluster.put_module(name, other_token)
        outputs = cluster.submit_graph(lines, other_token)["outputs"]
        hashes = {output["name"]: output["result"] for output in outputs}

        def get_statuses():
            return {
                name: cluster.retry_request("GET", f"/v1/objects/{result}")[0]
                for name, result in hashes.items()
            }

        endless = {"name": "endless", "procedure": "toolbox", "args": ["spin", "forever"]}
        endless["limits"] = {"fuel": 10**13}
        job = cluster.submit_graph([*lines, endless], wait="accepted")["job"]
        assert wait_until(lambda: set(get_statuses().values()) == {200}, 10), get_statuses()
        cluster.request_json("POST", f"/v1/jobs/{job}/cancel")
        time.sleep(3)
        status, statuses = cluster.request_json("GET", f"/v1/jobs/{job}"), get_statuses()
        assert status["state"] == "cancelled", status
        print_log(f"paid for {status['execution_count']} executions; {statuses}, expected 200")
        later_price = cluster.submit_graph(lines)["price"]
        assert later_price == 0, f"the cancelled job left {later_price} credits unpaid"
        return set(statuses.values()) != {200}


run_main(main)
