"""Runs each case on Hashfold, Ray and Dask in turn, and prints a Markdown table of the times.

Every run starts a new, warmed-up cluster of 8 nodes with 2 slots under `run_isolated.sh`.
"""

import argparse
import itertools
import json
import statistics
import subprocess
import sys
from dataclasses import dataclass
from pathlib import Path
from typing import Any

DIRECTORY = Path(__file__).resolve().parent
PEERS = ["ray", "dask"]


@dataclass(frozen=True)
class Case:
    name: str
    # Arguments of `hashfold-bench`, and a case of `measure.py`.
    hashfold_arguments: str
    peer_argument: str


def list_cases(scale: float) -> list[Case]:
    leaves, steps, inputs, samples = (max(4, round(n * scale)) for n in (150_000, 500, 2000, 300))
    statistics_arguments = f"statistics --steps {leaves * 4 // 3}"
    array_size = round((256 << 20) * scale)
    reduce_cases = [
        Case(name, f"reduce --inputs {inputs} --input-size {size}", f"reduce:{inputs},{size}")
        for name, size in [("reduce-64KiB", 64 << 10), ("reduce-1MiB", 1 << 20)]
    ]
    return [
        Case("statistics", statistics_arguments, f"statistics:{leaves}"),
        Case("batched", statistics_arguments, f"batched:{leaves}"),
        Case("chain", f"chain --steps {steps}", f"chain:{steps}"),
        *reduce_cases,
        Case(
            "broadcast",
            f"broadcast --steps {inputs} --input-size {array_size}",
            f"broadcast:{inputs},{array_size}",
        ),
        Case("latency", f"latency --samples {samples}", f"latency:{samples}"),
    ]


def run_isolated(*command: str | Path) -> dict[str, Any]:
    """Returns the last JSON line that `command` prints."""
    result = subprocess.run(
        [DIRECTORY / "run_isolated.sh", *command], capture_output=True, text=True
    )
    if result.returncode != 0:
        sys.exit(f"{command} exited with status {result.returncode}:\n{result.stderr}")
    lines = [line for line in result.stdout.splitlines() if line.startswith("{")]
    return dict(json.loads(lines[-1]))


def measure_case(system: str, case: Case, seed: int, options: argparse.Namespace) -> float:
    if system in PEERS:
        record = run_isolated(sys.executable, DIRECTORY / "measure.py", system, case.peer_argument)
        return float(record["seconds"])
    arguments = [*case.hashfold_arguments.split(), "--json", "--warm-up", "--cold-only"]
    arguments += [f"--seed={seed}", f"--work-directory={options.work_directory}"]
    record = run_isolated(options.binary_directory / "hashfold-bench", *arguments)
    return float(record["p50_ms"] / 1000 if "p50_ms" in record else record["makespan_seconds"])


def measure_group(
    cases: list[Case], options: argparse.Namespace
) -> dict[Case, dict[str, list[float]]]:
    times: dict[Case, dict[str, list[float]]] = {
        case: {system: [] for system in options.systems} for case in cases
    }
    for seed in range(options.seed, options.seed + options.repeats):
        for system in options.systems:
            for case in cases:
                if system in PEERS or case is cases[0]:
                    seconds = measure_case(system, case, seed, options)
                times[case][system].append(seconds)
    return times


def format_row(case: Case, times: dict[str, list[float]]) -> str:
    cells = [", ".join(f"{seconds:.3g}" for seconds in runs) for runs in times.values()]
    medians = {system: statistics.median(runs) for system, runs in times.items()}
    best_peer_seconds = min((medians[peer] for peer in PEERS if peer in medians), default=None)
    has_ratio = best_peer_seconds is not None and "hashfold" in medians
    ratio = f"{(best_peer_seconds or 0) / medians['hashfold']:.2f}x" if has_ratio else ""
    return f"| {case.name} | {' | '.join(cells)} | {ratio} |"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    systems, case_names = ["hashfold", *PEERS], [case.name for case in list_cases(1)]
    parser.add_argument("--cases", nargs="+", choices=case_names, default=case_names)
    parser.add_argument("--systems", nargs="+", choices=systems, default=systems)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--seed", type=int, default=0, help="of the first run's data")
    parser.add_argument("--scale", type=float, default=1, help="factor of every case's size")
    parser.add_argument("--work-directory", default="/tmp", help="parent of Hashfold's node data")
    default_directory = DIRECTORY.parents[1] / "target" / "release"
    parser.add_argument("--binary-directory", type=Path, default=default_directory)
    options = parser.parse_args()

    print(f"| case | {' | '.join(f'{system}, s' for system in options.systems)} | speedup |")
    print("| --- " * (len(options.systems) + 2) + "|", flush=True)
    cases = [case for case in list_cases(options.scale) if case.name in options.cases]
    # Cases that differ only for the peers share Hashfold's runs.
    for _, group in itertools.groupby(cases, lambda case: case.hashfold_arguments):
        for case, times in measure_group(list(group), options).items():
            print(format_row(case, times), flush=True)


if __name__ == "__main__":
    main()
