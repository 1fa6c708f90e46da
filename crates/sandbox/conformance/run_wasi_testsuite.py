#!/usr/bin/env python3
"""Runs the preview 1 modules of the WASI test suite as one graph, through `hashfold run`.

The suite is a checkout of the branch prod/testsuite-base of github.com/WebAssembly/wasi-testsuite.
HASHFOLD_CLUSTER or HASHFOLD_ENDPOINT selects the cluster.
"""

import argparse
import json
import subprocess
import sys
import tempfile
from dataclasses import dataclass
from pathlib import Path
from typing import Any

MODULE_PATTERN = "tests/*/testsuite/wasm32-wasip1/*.wasm"
# The exit statuses of `hashfold run` for which every output has a record.
COMPLETE_EXIT_STATUSES = (0, 1)


@dataclass(frozen=True)
class TestCase:
    name: str
    module_path: Path
    specification: dict[str, Any]

    def create_graph_lines(self) -> list[dict[str, Any]]:
        module = {"name": f"{self.name}.module", "file": str(self.module_path)}
        step = {
            "name": self.name,
            "procedure": module["name"],
            "args": self.specification.get("args", []),
            "env": self.specification.get("env", {}),
        }
        if "root" not in self.specification:
            return [module, step]
        root_path = self.module_path.parent / self.specification["root"]
        root = {"name": f"{self.name}.root", "file": str(root_path)}
        return [module, root, step | {"mounts": {"/": root["name"]}}]

    def find_error(self, record: dict[str, Any], output_directory: Path) -> str | None:
        """Returns how `record` differs from the specification, if it does."""
        error: str = record.get("error", "")
        if exit_status := self.specification.get("exit_code", 0):
            expected_error = f"exit status {exit_status}"
            return None if expected_error in error else f"expected {expected_error}: {record}"
        if record["status"] != "ok":
            return error
        output = (output_directory / self.name).read_text()
        expected_output = self.specification.get("stdout", output)
        return None if output == expected_output else f"expected {expected_output!r}: {output!r}"


def load_test_cases(suite_directory: Path) -> list[TestCase]:
    test_cases = []
    for module_path in sorted(suite_directory.resolve().glob(MODULE_PATTERN)):
        json_path = module_path.with_suffix(".json")
        specification = json.loads(json_path.read_text()) if json_path.exists() else {}
        language = module_path.parents[2].name
        test_cases.append(TestCase(f"{language}-{module_path.stem}", module_path, specification))
    return test_cases


def run_test_cases(test_cases: list[TestCase], binary: str, directory: Path) -> dict[str, str]:
    """Returns the error of each failed case, by name."""
    graph_path, output_directory = directory / "graph.jsonl", directory / "outputs"
    lines = [line for test_case in test_cases for line in test_case.create_graph_lines()]
    graph_path.write_text("".join(json.dumps(line) + "\n" for line in lines))
    command = [binary, "run", str(graph_path), "--json", f"--output-directory={output_directory}"]
    process = subprocess.run(command, capture_output=True, text=True, check=False)
    if process.returncode not in COMPLETE_EXIT_STATUSES:
        sys.exit(f"hashfold run exited with status {process.returncode}: {process.stderr}")
    records = {
        record.get("name"): record for record in map(json.loads, process.stdout.splitlines())
    }
    return {
        test_case.name: error
        for test_case in test_cases
        if (error := test_case.find_error(records[test_case.name], output_directory)) is not None
    }


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("suite_directory", type=Path)
    parser.add_argument("--binary", default="target/release/hashfold")
    arguments = parser.parse_args()
    test_cases = load_test_cases(arguments.suite_directory)
    if not test_cases:
        parser.error(f"{arguments.suite_directory} has no file that matches {MODULE_PATTERN}")
    with tempfile.TemporaryDirectory() as directory:
        errors = run_test_cases(test_cases, arguments.binary, Path(directory))
    for name, error in errors.items():
        print(f"FAILED {name}: {error}")
    print(f"{len(test_cases) - len(errors)} of {len(test_cases)} passed")
    return 1 if errors else 0


if __name__ == "__main__":
    sys.exit(main())
