"""Times building a 200,000-step graph in Python and submitting it to 8 local nodes."""

import json
import time
from pathlib import Path

import hashfold

TOOLBOX = Path(__file__).resolve().parents[2] / "procedures/modules/toolbox.wasm"
LEAF_COUNT = 150_000
REPEAT_COUNT = 3


def time_submission(client: hashfold.Client, salt: str) -> dict[str, float]:
    start_time = time.perf_counter()
    graph = hashfold.Graph()
    toolbox = graph.add_file(TOOLBOX)
    leaves = [
        graph.add_step(toolbox, args=["sum", str(index)], salt=salt) for index in range(LEAF_COUNT)
    ]
    graph.reduce_nodes(toolbox, leaves, fan_in=4, args=["sum"], salt=salt)
    build_time = time.perf_counter()
    job = client.submit_graph(graph)
    accept_time = time.perf_counter()
    assert int(job.get_result().read_bytes()) == sum(range(LEAF_COUNT))
    return {"build_seconds": build_time - start_time, "submit_seconds": accept_time - build_time}


if __name__ == "__main__":
    with hashfold.LocalCluster(node_count=8, slot_count=2) as cluster:
        for repeat in range(REPEAT_COUNT):
            print(json.dumps(time_submission(cluster, str(repeat))))
