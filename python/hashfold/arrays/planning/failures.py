"""Repeats a failed call of a user's function on this machine."""

import json
import math
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from hashfold import _native
from hashfold.arrays.expressions.calls import Call
from hashfold.arrays.expressions.storage import Coordinates
from hashfold.client import Client
from hashfold.errors import InvalidInputError
from hashfold.graph import Graph, Node


class CallStep(NamedTuple):
    name: str
    call: Call
    position: Coordinates
    inputs: list[Node]


class FailedCall:
    """One block's call of a function."""

    def __init__(self, step: CallStep, graph: Graph, client: Client) -> None:
        self._step, self._graph, self._client = step, graph, client
        # For each array that the call gets, the part of the whole argument.
        self.slices = [layout.get_slices(step.position) for _, layout in step.call.inputs]

    def load_inputs(self) -> list[NDArray[Any]]:
        """Downloads the call's blocks, and nothing else. The cluster may recompute them."""
        _, call, position, nodes = self._step
        contents = {node.name: contents for node, contents in self._graph._blobs.values()}
        if steps := [node for node in nodes if node.name not in contents]:
            job = self._client.run_graph(self._graph._copy_with_outputs(steps))
            contents |= {node.name: job.get_result(node.name).read_bytes() for node in steps}
            job.release()
        arrays = []
        for node, (_, layout) in zip(nodes, call.inputs, strict=True):
            dtype, shape = layout.get_block_type(position)
            values = np.frombuffer(contents[node.name], dtype.newbyteorder("<"), math.prod(shape))
            arrays.append(values.reshape(shape).astype(dtype))
        return arrays

    def rerun_locally(self) -> Any:
        function = getattr(self._step.call.procedure, "function", None)
        if function is None:
            raise InvalidInputError(f"{self._step.name} runs no Python function; use load_inputs")
        return function(*self.load_inputs())


def find_failed_call(
    reason: str, invocations: _native.Invocations, graph: Graph, client: Client
) -> FailedCall | None:
    """The cluster names the step that failed first only in its message, `reason`."""
    for index in range(len(invocations)):
        name, call, position, inputs = invocations.describe_invocation(graph._definitions, index)
        step_names = (name, f"call of {name}", f"result of {name}")
        if any(f"step {json.dumps(x, ensure_ascii=False)} failed" in reason for x in step_names):
            step = CallStep(name, call, tuple(position), list(map(graph._get_node, inputs)))
            return FailedCall(step, graph, client)
    return None
