"""What a job would cost, before anything is uploaded."""

import json
from dataclasses import dataclass
from typing import TYPE_CHECKING

from hashfold.graph import Graph

if TYPE_CHECKING:
    from hashfold.client import Client


@dataclass(frozen=True)
class Estimate:
    # In credits.
    price: int
    # On an idle cluster, after the upload.
    seconds: float
    upload_bytes: int
    # Steps whose procedure the tenant has not run. Each adds only 1 to `price`.
    unpriced_step_count: int


def estimate_graph(graph: Graph, client: "Client") -> Estimate:
    sizes = {hash: len(contents) for hash, (_, contents) in graph._blobs.items()}
    sizes |= graph._unsent_sizes
    record = json.loads(client._connection.estimate_graph(graph._definitions, sizes))
    return Estimate(
        record["estimated_price"],
        record["estimated_duration_ms"] / 1000,
        record["upload_bytes"],
        record["unpriced_step_count"],
    )
