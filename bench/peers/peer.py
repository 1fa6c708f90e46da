"""What the cases in `measure.py` need from a cluster."""

from collections.abc import Callable, Sequence
from typing import Any, Protocol

Function = Callable[..., Any]


class Peer(Protocol):
    """A reference stands for a value in the cluster, and is valid as a task's argument."""

    def create_values(self, function: Function, calls: Sequence[tuple[Any, ...]]) -> list[Any]:
        """Runs call `i` on node `i` modulo the node count. Returns references once all exist."""

    def store_chunks(self, blocks: list[range]) -> list[Any]:
        """Returns a reference for each chunk, with block `i` on node `i` modulo the node count."""

    def store_everywhere(self, value: Any) -> Any:
        """Returns a reference to `value` once every node has a copy."""

    def bind_function(self, function: Function) -> Function:
        """Returns a function that adds a task and returns a reference to its result."""

    def compute_result(self, reference: Any) -> Any:
        """Runs the added tasks, and returns the value of `reference`."""

    def call_function(self, function: Function, *arguments: Any) -> Any:
        """Runs one task."""

    def map_on_all_nodes(self, function: Function, shared: Any, task_count: int) -> list[Any]:
        """Returns `function(shared, index)` for each index, with the tasks spread evenly."""

    def wait_until_idle(self) -> None:
        """Waits until the values of the previous case are freed."""
