"""Times steps that apply a Python function to one small block, on a node with one slot.

Usage: python time_python_step.py CLUSTER_DIRECTORY

A step's time is that of a whole job divided by its Python steps, so it includes the scheduling.
"""

import json
import os
import sys
import time
from typing import Any

import hashfold
import numpy as np
import psutil
import scipy.stats
import xarray as xr

STEP_COUNT = 300
FUNCTIONS: dict[str, Any] = {
    "numpy": lambda x: np.cumsum(x),
    "scipy": lambda x: scipy.stats.rankdata(x),
}


def main() -> None:
    directory = os.path.realpath(sys.argv[1])
    with hashfold.LocalCluster(directory, node_count=1, slot_count=1) as cluster:
        nodes = [
            item
            for item in psutil.process_iter(["cmdline"])
            if directory in " ".join(item.info["cmdline"] or ()) and item.name() == "hashfold"
        ]
        # The first job compiles the runtime.
        for name in ["numpy", *list(FUNCTIONS) * 3]:
            values = xr.DataArray(np.random.default_rng().random(STEP_COUNT * 10), dims="x")
            blocks = values.chunk(10, chunked_array_type="hashfold")
            result = xr.apply_ufunc(FUNCTIONS[name], blocks, dask="parallelized")
            graph = hashfold.build_graph(result, client=cluster)
            start_time = time.perf_counter()
            start_cpu_seconds = sum(sum(node.cpu_times()[:2]) for node in nodes)
            cluster.run_graph(graph).get_results()
            seconds = time.perf_counter() - start_time
            cpu_seconds = sum(sum(node.cpu_times()[:2]) for node in nodes) - start_cpu_seconds
            wall_ms, cpu_ms = (
                round(item * 1000 / STEP_COUNT, 1) for item in (seconds, cpu_seconds)
            )
            print(json.dumps({"function": name, "wall_ms": wall_ms, "cpu_ms": cpu_ms}), flush=True)


if __name__ == "__main__":
    main()
