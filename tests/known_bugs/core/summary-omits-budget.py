"""The summary of a job that its budget stopped does not mention the budget if twelve other outputs failed.

The dashboard shows this summary. With --control, no other output fails.
"""

import json

from cluster_library import Cluster, print_log, run_main


def has_bug(is_control):
    with Cluster(5, 1) as cluster:
        lines = [{"name": "toolbox", "hash": cluster.put_module("toolbox")}]
        lines += [
            {"name": f"failure{index}", "procedure": "toolbox", "args": ["exit", "1", str(index)]}
            for index in range(0 if is_control else 12)
        ]
        lines += [
            {
                "name": f"link{index}",
                "procedure": "toolbox",
                "args": ["spin", "500000000", "increment"],
                "inputs": [f"link{index - 1}"] if index else [],
            }
            for index in range(20)
        ]
        report = cluster.submit_graph(lines, query="&budget=20000")
        assert report["state"] == "failed" and "budget" in report["outputs"][-1]["error"], report
        summary = cluster.request_json("GET", f"/v1/jobs/{report['job']}/summary")
        print_log(
            f"{summary['failed_output_count']} outputs failed; the summary has",
            [failure["error"] for failure in summary["failures"]],
        )
        return "budget" not in json.dumps(summary)


run_main(has_bug)
