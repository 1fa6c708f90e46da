from collections.abc import Iterator
from pathlib import Path

import hashfold
import pytest


@pytest.fixture(scope="session")
def cluster() -> Iterator[hashfold.Client]:
    with hashfold.LocalCluster(node_count=5, slot_count=2) as client:
        yield client


@pytest.fixture(autouse=True)
def isolate_environment(monkeypatch: pytest.MonkeyPatch, tmp_path: Path) -> None:
    for name in ("HASHFOLD_CLUSTER", "HASHFOLD_ENDPOINT", "HASHFOLD_TOKEN"):
        monkeypatch.delenv(name, raising=False)
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
