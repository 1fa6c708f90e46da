"""Runs one graph of each family, and then compares the estimate of another with its real cost.

python bench/estimates/history.py BINARY SEED COUNT
"""

import json
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any

import hashfold
import numpy as np

MODULE_DIRECTORY = Path(__file__).parents[2] / "procedures/modules"


def add_checksums(graph: Any, module: Any, random: Any, scale: float) -> None:
    sizes = random.lognormal(np.log(200_000 * scale), 0.7, random.integers(10, 40))
    files = [graph.add_bytes(random.bytes(int(size))) for size in sizes]
    graph.reduce_nodes(module, graph.map_nodes(module, files, args=["checksum"]), args=["length"])


def add_pipelines(graph: Any, module: Any, random: Any, scale: float) -> None:
    for size in random.lognormal(np.log(200_000 * scale), 0.7, random.integers(10, 40)):
        arguments = ["generate", str(int(size)), str(random.integers(1 << 30))]
        graph.add_step(module, [graph.add_step(module, args=arguments)], args=["checksum"])


def add_mixture(graph: Any, module: Any, random: Any, scale: float) -> None:
    for index in range(300):
        args = ["spin", "10000000", "length"] if index < 10 * scale else ["length"]
        graph.add_step(module, [graph.add_bytes(random.bytes(8))], args=args)


def add_loops(graph: Any, module: Any, random: Any, scale: float) -> None:
    """One graph has one loop count, so it does not show what that number does."""
    seeds = [graph.add_bytes(random.bytes(8)) for _ in range(20)]
    graph.map_nodes(module, seeds, args=["spin", str(int(2e6 * scale)), "length"])


def add_layers(graph: Any, module: Any, random: Any, scale: float) -> None:
    level = [graph.add_bytes(random.bytes(4096)) for _ in range(random.integers(10, 40))]
    for work in (2000, 100, 500):
        level = [
            graph.add_step(
                module,
                [level[index], level[index - 1]],
                args=["mix", str(int(random.lognormal(np.log(work * scale), 0.5))), "2", "1024"],
            )
            for index in range(len(level))
        ]


def add_prime_counts(graph: Any, module: Any, random: Any, scale: float) -> None:
    """Each step grows a graph by tail calls."""
    for start in random.integers(10**6, 2 * 10**6, int(3 * scale) + 1).tolist():
        graph.add_step(module, args=["count", str(start), str(start + 20_000), "500"])


FAMILIES = [
    (add_checksums, "toolbox"),
    (add_pipelines, "toolbox"),
    (add_mixture, "toolbox"),
    (add_loops, "toolbox"),
    (add_layers, "shape_0"),
    (add_prime_counts, "map_reduce"),
]


def main(binary: str, seed: int, count: int) -> None:
    with tempfile.TemporaryDirectory() as directory:
        path = f"{directory}/graph"

        def run_command(*arguments: str) -> Any:
            command = [binary, "--cluster", f"{directory}/cluster", "--json", *arguments]
            output = subprocess.run(command, capture_output=True, check=True).stdout
            return json.loads(output.splitlines()[-1]) if output else None

        run_command("cluster", "up", "--nodes=1", "--slots=4")
        try:
            for index in range(count):
                add_steps, name = FAMILIES[index % len(FAMILIES)]
                random = np.random.default_rng([seed, index])
                # A custom section makes the module new to the tenant.
                code = (
                    (MODULE_DIRECTORY / f"{name}.wasm").read_bytes() + b"\0\x09\0" + random.bytes(8)
                )
                for scale in (1, 8 ** random.uniform(-1, 1)):
                    graph = hashfold.Graph()
                    add_steps(graph, graph.add_bytes(code), random, scale)
                    graph.write_file(path)
                    estimate, status = run_command("estimate", path), run_command("run", path)
                seconds = (status["finished_at_ms"] - status["submitted_at_ms"]) / 1000
                record = {
                    "family": add_steps.__name__,
                    "price": status["price"],
                    "seconds": seconds,
                }
                print(json.dumps(record | estimate), flush=True)
        finally:
            run_command("cluster", "down")


if __name__ == "__main__":
    main(sys.argv[1], int(sys.argv[2]), int(sys.argv[3]))
