from collections.abc import Generator, Iterator

import hashfold
import pytest
import xarray as xr


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--fail-on-skip", action="store_true", help="report skipped tests as failed")


@pytest.hookimpl(wrapper=True)
def pytest_runtest_makereport(
    item: pytest.Item,
) -> Generator[None, pytest.TestReport, pytest.TestReport]:
    report = yield
    is_skipped = report.skipped and not hasattr(report, "wasxfail")
    if is_skipped and item.config.getoption("--fail-on-skip"):
        report.outcome, report.longrepr = "failed", f"the test was skipped: {report.longrepr}"
    return report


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
