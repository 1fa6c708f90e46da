"""A determinism fault with very many parents must not block other jobs during its review.

730 * 730 steps share one resolved key. One node then corrupts its outputs, and `verify` executes
that key on it. With --control, 30 * 30 steps share the key.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from cluster_library import Cluster, encode_graph, print_log, run_main, wait_until

VERIFY_TIMEOUT_S = 40
JOB_TIMEOUT_MS = 30_000
STREAM_DURATION_S = 25
MAX_JOB_DURATION_S = 5


def create_shared_key_graph(module_line, side_count):
    yield module_line
    for row in range(side_count):
        yield {
            "name": f"a{row}",
            "procedure": "toolbox",
            "args": ["echo", "same"],
            "salt": str(row),
        }
    for row in range(side_count):
        for column in range(side_count):
            yield {
                "name": f"b{row}_{column}",
                "procedure": "toolbox",
                "args": ["generate", "1000", "1"],
                "inputs": [f"a{row}", f"a{column}"],
                "output": (row, column) == (0, 0),
            }
        yield {
            "name": f"c{row}",
            "procedure": "toolbox",
            "args": ["echo", str(row)],
            "output": True,
            "references": [f"b{row}_{column}" for column in range(side_count)],
        }


def create_small_graph(module_line, step_count, salt):
    return [
        module_line,
        *(
            {
                "name": f"s{index}",
                "procedure": "toolbox",
                "args": ["generate", "1000", str(index)],
                "salt": salt,
            }
            for index in range(step_count)
        ),
    ]


def main(is_control):
    with Cluster(
        3, slot_count=2, node_arguments=["--check-rate", "0", "--memory", "4GiB"]
    ) as cluster:
        module_line = {"name": "toolbox", "hash": cluster.put_module("toolbox")}
        graph_path = cluster.directory / "graph.jsonl"
        graph_path.write_bytes(
            encode_graph(create_shared_key_graph(module_line, 30 if is_control else 730))
        )
        status, records, error = cluster.run_command("run", graph_path, timeout_s=600)
        assert status == 0, f"run: exit status {status}: {error}"
        computation = next(
            record["computation"] for record in records if record.get("name") == "b0_0"
        )
        other_outputs = cluster.submit_graph(create_small_graph(module_line, 16, "other"))[
            "outputs"
        ]
        print_log("the graph has finished")

        # `verify` avoids the node of the first execution, so at most two nodes must be tried.
        for faulty_node in cluster.members:
            cluster.kill_nodes([faulty_node, *cluster.corruption_rates])
            cluster.corruption_rates = {faulty_node: 1}
            cluster.start_all_nodes()
            assert wait_until(
                lambda: all(
                    member["is_up"]
                    for member in cluster.request_json("GET", "/v1/cluster")["members"]
                ),
                30,
            )
            verify_status = cluster.run_command("verify", computation, timeout_s=VERIFY_TIMEOUT_S)[
                0
            ]
            if verify_status != 0:
                break
        assert verify_status != 0, "no execution of `verify` ran on the faulty node"
        get_lookup_status = lambda: cluster.request_json("GET", f"/v1/computations/{computation}")[
            "status"
        ]
        wait_until(lambda: get_lookup_status() == "determinism_fault", 20)
        lookup_status = get_lookup_status()
        receipt_status = cluster.send_request(
            "POST", f"/v1/computations/{computation}/receipt", timeout_s=10
        )[0]

        with ThreadPoolExecutor(16) as pool:
            other_statuses = list(
                pool.map(
                    lambda output: cluster.run_command(
                        "verify", output["computation"], timeout_s=15
                    )[0],
                    other_outputs,
                )
            )
        report = cluster.submit_graph(
            create_small_graph(module_line, 60, "unrelated"), timeout_ms=JOB_TIMEOUT_MS
        )
        print_log(
            f"verify exit status = {verify_status} (124 is a timeout), lookup = {lookup_status}, receipt HTTP status = {receipt_status},",
            f"other verify exit statuses = {other_statuses}, unrelated job = {report['state']} with {report['finished_step_count']} of 60 steps",
        )
        durations_s = []
        while sum(durations_s) < STREAM_DURATION_S:
            start_time = time.monotonic()
            lines = create_small_graph(module_line, 60, f"stream {len(durations_s)}")
            cluster.submit_graph(lines, timeout_ms=JOB_TIMEOUT_MS)
            time.sleep(0.1)
            durations_s.append(time.monotonic() - start_time)
        print_log(f"the slowest of {len(durations_s)} later jobs took {max(durations_s):.1f} s")
        return (
            max(durations_s) > MAX_JOB_DURATION_S
            or lookup_status != "determinism_fault"
            or receipt_status == 200
            or report["state"] != "succeeded"
        )


run_main(main)
