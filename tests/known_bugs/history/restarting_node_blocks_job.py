#!/usr/bin/env python3
"""An accepted job with many outputs must finish while one of five nodes is in a crash loop.

Node 4 is killed 0.5 s after each start, and restarts 1 s later. With --control, it stays down.
"""

import threading

from cluster_library import *

OUTPUT_COUNT, TIMEOUT_S = 800_000, 120


def main(is_control):
    with Cluster(5, slot_count=1, node_arguments=["--memory-cache", "256MiB"]) as cluster:
        token, stop_event, crash_times = cluster.create_token("t"), threading.Event(), []
        lines = [{"name": "toolbox", "hash": cluster.put_module("toolbox", token)}]
        lines += [
            {"name": f"s{index}", "procedure": "toolbox", "args": ["echo", str(index)]}
            for index in range(OUTPUT_COUNT)
        ]

        def run_crash_loop():
            cluster.kill_nodes([4])
            while not stop_event.wait(1) and not is_control:
                cluster.start_node(4)
                time.sleep(0.5)
                cluster.kill_nodes([4])
                crash_times.append(time.monotonic())

        thread = threading.Thread(target=run_crash_loop)
        thread.start()
        try:
            job = cluster.submit_graph(lines, token, wait="accepted", node=1)["job"]
            get_status = lambda: cluster.request_json("GET", f"/v1/jobs/{job}", token=token, node=1)
            assert wait_until(lambda: get_status()["finished_step_count"] == OUTPUT_COUNT, 200), (
                get_status()
            )
            print_log("all steps have finished")
            wait_until(lambda: get_status()["state"] != "running", TIMEOUT_S)
            status = get_status()
            print_log(
                len(crash_times),
                "crashes:",
                {
                    key: status[key]
                    for key in ("state", "coordinator", "finished_step_count", "waiting_for")
                },
            )
        finally:
            stop_event.set()
            thread.join()
        if status["state"] == "running":
            wait_until(lambda: get_status()["state"] != "running", 30)
            print_log("after node 4 stays down:", get_status()["state"])
        return status["state"] != "succeeded"


run_main(main)
