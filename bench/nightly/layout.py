"""Which host runs which nodes of a benchmark cluster, and how to reach their API."""

import json
import random
import ssl
import time
import urllib.request
from collections.abc import Callable
from dataclasses import asdict, dataclass
from functools import cached_property
from pathlib import Path
from typing import Any, TypeVar

# Node 0 founds the cluster and leads it. Node 1 receives the jobs, and so coordinates them.
# The client has two more endpoints, since a later leader may be one of them.
GATEWAY_INDEXES = (1, 2, 3)
DEDICATED_NODE_COUNT = 4
REQUEST_TIMEOUT_SECONDS = 30
CHURN_INTERVAL_SECONDS = 5
NODES_PER_DOWN_NODE = 25
Value = TypeVar("Value")
Record = dict[str, Any]


@dataclass(frozen=True)
class Layout:
    """The settings that all hosts share."""

    hosts: list[str]
    driver: str
    node_count: int
    slot_count: int
    first_port: int
    step_count: int
    data_bytes: int
    heavy_work: int

    def write_file(self, path: Path) -> None:
        path.write_text(json.dumps(asdict(self)))

    @staticmethod
    def read_file(path: Path) -> "Layout":
        return Layout(**json.loads(path.read_text()))

    def get_address(self, index: int) -> tuple[str, int]:
        """Returns a node's host and peer port. The first four nodes never share a host."""
        if index < len(self.hosts):
            return self.hosts[index], self.first_port
        shared_hosts = self.hosts[DEDICATED_NODE_COUNT:]
        ordinal, offset = divmod(index - DEDICATED_NODE_COUNT, len(shared_hosts))
        return shared_hosts[offset], self.first_port + 2 * ordinal

    def get_endpoint(self, index: int) -> str:
        host, port = self.get_address(index)
        return f"{'http' if host.startswith('127.') else 'https'}://{host}:{port + 1}"

    def list_nodes(self, host: str) -> list[int]:
        return [index for index in range(self.node_count) if self.get_address(index)[0] == host]

    def list_down_nodes(self, unix_time: float) -> list[int]:
        """Returns the nodes that are down under churn. Each interval replaces one of them."""
        others = [index for index in range(self.node_count) if index not in GATEWAY_INDEXES]
        random.Random(0).shuffle(others)
        first = int(unix_time / CHURN_INTERVAL_SECONDS)
        positions = range(first, first + max(1, self.node_count // NODES_PER_DOWN_NODE))
        return [others[position % len(others)] for position in positions]

    def list_minority(self) -> list[int]:
        """Returns a largest minority. It includes all gateways but the last."""
        others = [index for index in range(self.node_count) if index not in GATEWAY_INDEXES]
        random.Random(0).shuffle(others)
        return [*GATEWAY_INDEXES[:-1], *others][: (self.node_count - 1) // 2]


@dataclass
class Api:
    layout: Layout
    credentials_directory: Path

    @cached_property
    def token(self) -> str:
        return (self.credentials_directory / "admin-token").read_text().strip()

    @cached_property
    def opener(self) -> urllib.request.OpenerDirector:
        context = ssl.create_default_context(cafile=self.credentials_directory / "ca.pem")
        handlers = urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
        return urllib.request.build_opener(*handlers)

    def read_text(self, index: int, path: str) -> str:
        headers = {"Authorization": f"Bearer {self.token}"}
        request = urllib.request.Request(self.layout.get_endpoint(index) + path, headers=headers)
        with self.opener.open(request, timeout=REQUEST_TIMEOUT_SECONDS) as response:
            return str(response.read().decode())

    def read_json(self, index: int, path: str) -> Any:
        return json.loads(self.read_text(index, path))

    def read_metrics(self, index: int) -> dict[str, float]:
        """Returns each sample by its name and labels, without the prefix `hashfold_`."""
        lines = self.read_text(index, "/metrics").splitlines()
        samples = (line.rsplit(" ", 1) for line in lines if line.startswith("hashfold_"))
        return {name.removeprefix("hashfold_"): float(value) for name, value in samples}


def wait_until(
    condition: Callable[[], Value | None],
    description: str,
    timeout_seconds: float,
    interval_seconds: float = 0.25,
) -> Value:
    """Returns the first true value of `condition`. A failed request counts as false."""
    deadline, last_error = time.monotonic() + timeout_seconds, None
    while time.monotonic() < deadline:
        try:
            if value := condition():
                return value
        except OSError as error:
            last_error = error
        time.sleep(interval_seconds)
    raise SystemExit(f"expected {description} within {timeout_seconds} s; last error: {last_error}")
