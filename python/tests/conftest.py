from collections.abc import Iterator

import hashfold
import pytest
import xarray as xr


@pytest.fixture(scope="session")
def cluster() -> Iterator[hashfold.Client]:
    with hashfold.LocalCluster(node_count=5, slot_count=2) as client:
        yield client


@pytest.fixture(scope="session", autouse=True)
def isolate_environment(tmp_path_factory: pytest.TempPathFactory) -> Iterator[None]:
    with pytest.MonkeyPatch.context() as patch:
        for name in ("HASHFOLD_CLUSTER", "HASHFOLD_ENDPOINT", "HASHFOLD_TOKEN"):
            patch.delenv(name, raising=False)
        patch.setenv("XDG_CACHE_HOME", str(tmp_path_factory.mktemp("cache")))
        yield


@pytest.fixture(scope="session", autouse=True)
def disable_numbagg() -> Iterator[None]:
    """It would compile for seconds to compute an expected value."""
    with xr.set_options(use_numbagg=False):
        yield
