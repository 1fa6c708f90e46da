"""The error of a job that its budget stopped names only an output that never started, and not the step that did not fit.

The chain is `cheap`, `expensive`, `last`. With --control, it ends with `expensive`.
"""

from cluster_library import Cluster, print_log, run_main


def has_bug(is_control):
    with Cluster(5, 1) as cluster:
        lines = [
            {"name": "toolbox", "hash": cluster.put_module("toolbox")},
            {"name": "cheap", "procedure": "toolbox", "args": ["spin", "7000000", "increment"]},
            {
                "name": "expensive",
                "procedure": "toolbox",
                "args": ["spin", "10000000", "increment"],
                "inputs": ["cheap"],
            },
            {
                "name": "last",
                "procedure": "toolbox",
                "args": ["spin", "5000000", "increment"],
                "inputs": ["expensive"],
            },
        ]
        # Each step alone fits in this budget, but the first two together do not.
        budget = (
            cluster.submit_graph([lines[0], {**lines[2], "inputs": [], "salt": "calibration"}])[
                "price"
            ]
            * 5
            // 4
        )
        report = cluster.submit_graph(
            lines[:-1] if is_control else lines, query=f"&budget={budget}"
        )
        assert (report["state"], report["execution_count"]) == ("failed", 1), report
        summary = cluster.request_json("GET", f"/v1/jobs/{report['job']}/summary")
        print_log("the summary's failures:", summary["failures"])
        assert "budget" in str(summary), summary
        return "expensive" not in str(summary)


run_main(has_bug)
