#!/usr/bin/env python3
"""An accepted job must finish although the compiler process of one node is paused.

Jobs with new modules run on five nodes with `--execution-timeout 3`. One compiler process of node 3 gets SIGSTOP.
With --control, it gets SIGKILL instead.
"""

import threading

from cluster_library import *

NODE, TIMEOUT_S = 3, 90


def signal_first_child(pid, signal_number, signalled_pids, stop_event):
    while not signalled_pids and not stop_event.wait(0.001):
        for path in Path(f"/proc/{pid}/task").glob("*/children"):
            try:
                for child in map(int, path.read_text().split()[:1]):
                    # Before `exec`, the child still shares the node's memory and blocks one of its threads.
                    if (
                        Path(f"/proc/{child}/cmdline").read_bytes()
                        != Path(f"/proc/{pid}/cmdline").read_bytes()
                    ):
                        os.kill(child, signal_number)
                        return signalled_pids.append(child)
            except OSError:
                pass


def main(is_control):
    with Cluster(
        5, slot_count=1, node_arguments=["--execution-timeout", "3", "--check-rate", "0"]
    ) as cluster:
        signalled_pids, stop_event = [], threading.Event()
        arguments = (
            cluster.processes[NODE].pid,
            signal.SIGKILL if is_control else signal.SIGSTOP,
            signalled_pids,
            stop_event,
        )
        threading.Thread(target=signal_first_child, args=arguments, daemon=True).start()
        try:
            for index in range(60):
                # A custom section makes the module new.
                module = (MODULE_DIRECTORY / "toolbox.wasm").read_bytes() + bytes(
                    [0, 2, 1, 65 + index]
                )
                lines = [{"name": "toolbox", "hash": cluster.put_blob(module)}]
                lines += [
                    {
                        "name": f"s{step}",
                        "procedure": "toolbox",
                        "args": ["spin", "100000000", "echo", str(step)],
                    }
                    for step in range(40)
                ]
                job = cluster.submit_graph(lines, wait="accepted")["job"]
                report = cluster.request_json(
                    "GET",
                    f"/v1/jobs/{job}/report?timeout_ms={TIMEOUT_S * 1000}",
                    timeout_s=TIMEOUT_S + 10,
                )
                if signalled_pids:
                    states = [member["state"] for member in cluster.get_members()]
                    print_log(
                        "expected succeeded, got",
                        {
                            key: report[key]
                            for key in ("state", "finished_step_count", "step_count")
                        },
                        states,
                    )
                    return report["state"] != "succeeded"
                assert report["state"] == "succeeded", report
            raise AssertionError(f"node {NODE} compiled none of 60 modules")
        finally:
            stop_event.set()
            for pid in [] if is_control else signalled_pids:
                os.kill(pid, signal.SIGKILL)


run_main(main)
