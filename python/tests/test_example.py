import shutil
import subprocess
import sys
from pathlib import Path

import pytest
from support import REPOSITORY


def test_example_audit_runs_outside_the_checkout(tmp_path: Path) -> None:
    script = shutil.copy(REPOSITORY / "python/examples/audit.py", tmp_path)
    output = subprocess.check_output([sys.executable, script], cwd=tmp_path, text=True)
    trend = float(output.split("Global trend: ")[1].split()[0])
    assert trend == pytest.approx(0.2, abs=0.01)
    assert (tmp_path / "audit.png").read_bytes().startswith(b"\x89PNG")
