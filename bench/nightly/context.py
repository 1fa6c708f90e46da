"""What the driver and the servers have in common."""

import os
import subprocess
from collections.abc import Iterable
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any

from barrier import receive_values, send_value
from layout import Api, Layout, wait_until

START_TIMEOUT_SECONDS = 300
CLIENT_RETRY_TIMEOUT_SECONDS = 240


@dataclass
class Context:
    layout: Layout
    api: Api
    host: str
    binary_directory: Path
    state_directory: Path
    output_directory: Path

    def get_collector_port(self) -> int:
        return self.layout.first_port - 1

    def gather_values(self, value: Any = None) -> list[Any]:
        """Returns the other hosts' values on the driver, once every host has called this."""
        address = self.layout.driver, self.layout.first_port - 2
        if self.host == self.layout.driver:
            return receive_values(address[1], len(self.layout.hosts))
        send_value(address, value)
        return []

    def wait_until_ready(self, indexes: Iterable[int]) -> None:
        def is_ready(index: int) -> bool:
            return self.api.read_metrics(index)["ready"] == 1

        for index in indexes:
            wait_until(partial(is_ready, index), f"node {index} to serve", START_TIMEOUT_SECONDS)

    def run_benchmark(self, arguments: list[str], gateway_indexes: Iterable[int]) -> str:
        command = ["hashfold-bench", *arguments, "--work-directory", str(self.state_directory)]
        return self.run_client(command, gateway_indexes)

    def run_client(self, command: list[str], gateway_indexes: Iterable[int]) -> str:
        """Runs either binary against the nodes `gateway_indexes`, and returns its output."""
        environment = {
            **os.environ,
            "HASHFOLD_TOKEN": self.api.token,
            "HASHFOLD_CA_CERTIFICATE": str(self.api.credentials_directory / "ca.pem"),
            "HASHFOLD_RETRY_TIMEOUT": str(CLIENT_RETRY_TIMEOUT_SECONDS),
        }
        arguments = [str(self.binary_directory / command[0]), *command[1:], "--json"]
        arguments += ["--endpoint", ",".join(map(self.layout.get_endpoint, gateway_indexes))]
        result = subprocess.run(arguments, env=environment, stdout=subprocess.PIPE, text=True)
        if result.returncode != 0:
            raise SystemExit(f"{command} exited with status {result.returncode}")
        return result.stdout
