"""Runs a script for each open bug in `docs/known-issues.md`, and expects it to show the bug.

A script starts real nodes. It exits with 1 if its bug shows, with 0 if the product is right, and
with 2 if its set-up failed. `--control` leaves its trigger out. When a bug is fixed, delete its
script and its row on that page, and add an ordinary test.
"""

import contextlib
import os
import signal
import subprocess
import sys
from pathlib import Path

import pytest

DIRECTORY = Path(__file__).parent
REPOSITORY = DIRECTORY.parents[1]
TIMEOUT_S = 420
SHUTDOWN_TIMEOUT_S = 30
BUG_VERDICT = "verdict: bug shown"

# These show their bug in every run. The others may depend on a race, an eviction or the load,
# so they may also pass, or miss the state that their set-up needs.
STRICT_SCRIPTS = {
    "budget-does-not-bound-work",
    "endless-step-delays-other-tenant",
    "missing-values-make-store-unreadable",
    "restore-forks-returned-result",
}
# The variable with the path of a further build, without which a script is skipped.
BINARY_VARIABLES = {
    "handovers-load-the-busy-home": "HASHFOLD_BENCH_BINARY",
    "restore-forks-returned-result": "HASHFOLD_FAULT_BINARY",
}


class BugShownError(Exception):
    pass


def list_scripts() -> list[Path]:
    paths = sorted(DIRECTORY.glob("*/*.py"))
    return [path for path in paths if not path.stem.endswith("_library")]


def run_script(path: Path, log_path: Path) -> int | None:
    """Returns `None` after a timeout."""
    with log_path.open("w") as log:
        process = subprocess.Popen(
            [sys.executable, "-B", path],
            cwd=REPOSITORY,
            stdin=subprocess.DEVNULL,
            stdout=log,
            stderr=log,
            start_new_session=True,
        )
    try:
        return process.wait(TIMEOUT_S)
    except subprocess.TimeoutExpired:
        # A script stops its nodes and removes its mounts on SIGTERM.
        process.terminate()
        with contextlib.suppress(subprocess.TimeoutExpired):
            process.wait(SHUTDOWN_TIMEOUT_S)
        return None
    finally:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)


def create_case(path: Path) -> object:
    mark = pytest.mark.xfail(raises=BugShownError, strict=path.stem in STRICT_SCRIPTS)
    return pytest.param(path, id=path.stem, marks=mark)


@pytest.mark.parametrize("path", [create_case(path) for path in list_scripts()])
def test_bug_is_absent(path: Path, tmp_path: Path) -> None:
    if (variable := BINARY_VARIABLES.get(path.stem)) and variable not in os.environ:
        pytest.skip(f"it needs {variable}")
    status = run_script(path, tmp_path / "log")
    output = (tmp_path / "log").read_text(errors="replace")[-2000:]
    if status == 1 and BUG_VERDICT in output:
        raise BugShownError(output)
    if status in (2, None) and path.stem not in STRICT_SCRIPTS:
        pytest.skip(f"its set-up failed or timed out: {output[-300:]}")
    assert status == 0, output


def test_import_error_is_not_a_shown_bug(tmp_path: Path) -> None:
    path = tmp_path / "script.py"
    path.write_text("import missing_library\n")
    with pytest.raises(AssertionError, match="ModuleNotFoundError"):
        test_bug_is_absent(path, tmp_path)


def test_known_issues_page_names_every_script() -> None:
    page = (REPOSITORY / "docs/known-issues.md").read_text()
    assert [path.stem for path in list_scripts() if f"`{path.stem}`" not in page] == []
