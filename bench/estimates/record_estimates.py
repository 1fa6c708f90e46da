"""Runs a Python script, and appends each job's estimate and real cost to a JSON Lines file.

python bench/estimates/record_estimates.py OUTPUT_PATH SCRIPT [ARGUMENT...]
"""

import json
import runpy
import sys
import time
from typing import Any

import hashfold

run_graph = hashfold.Client.run_graph
output_path, sys.argv = sys.argv[1], sys.argv[2:]


def compare_estimate(client: hashfold.Client, graph: hashfold.Graph, **options: Any) -> Any:
    estimate = hashfold.estimate_job(graph, client=client)
    client._upload_graph(graph)
    start_time = time.perf_counter()
    job = run_graph(client, graph, **options)
    record = {
        "script": sys.argv[0].rpartition("/")[2],
        "has_functions": b'"mounts":' in graph._definitions.encode_lines(),
        "seconds": time.perf_counter() - start_time,
        "price": job.get_status().price,
        "estimate": vars(estimate),
    }
    with open(output_path, "a") as stream:
        print(json.dumps(record), file=stream)
    return job


hashfold.Client.run_graph = compare_estimate  # type: ignore[assignment,method-assign]
runpy.run_path(sys.argv[0], run_name="__main__")
