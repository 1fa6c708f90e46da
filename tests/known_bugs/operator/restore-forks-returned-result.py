"""After a restore, faulty hardware returns a second result for a computation that followed the backup.

It needs HASHFOLD_FAULT_BINARY. In the control, the cluster restarts on that hardware without a restore.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster_library import print_log, run_main
from operator_library import OperatorCluster


def main(is_control):
    with OperatorCluster(5) as cluster:
        lines = [
            {"name": "toolbox", "hash": cluster.put_module("toolbox")},
            {"name": "step", "procedure": "toolbox", "args": ["echo", "audit"]},
        ]
        cluster.back_up_all_nodes()
        [first] = cluster.submit_graph(lines)["outputs"]
        cluster.stop_nodes(cluster.members)
        if not is_control:
            cluster.install_backup(cluster.members)
        # No sampled check compares two faulty executions.
        cluster.node_arguments += ["--check-rate", "0"]
        cluster.corruption_rates = dict.fromkeys(cluster.members, 1)
        cluster.start_all_nodes()
        [second] = cluster.submit_graph(lines)["outputs"]
        print_log("the outputs:", first, second)
        assert first["status"] == "ok" and first["computation"] == second["computation"]
        return second["status"] == "ok" and first["result"] != second["result"]


run_main(main)
