"""Lists jobs and their usage, and compares the outputs of two."""

import json
from dataclasses import dataclass
from datetime import datetime
from typing import Any, Literal

from hashfold import _native
from hashfold.client import Client, Job, get_default_client


@dataclass(frozen=True)
class ValueChanges:
    """The changes among the elements that both arrays have."""

    shapes: list[list[int]]
    changed_count: int
    max_difference: float
    # By dimension, the coordinates of the first and the last change, as text.
    ranges: dict[str, tuple[str, str]]
    # False if the figures are lower bounds, because the arrays exceed the node's limit.
    is_complete: bool
    # The changed elements that are NaN in one array. `max_difference` is over the others.
    nan_change_count: int = 0


@dataclass(frozen=True)
class OutputComparison:
    change: Literal["equal", "changed", "added", "removed", "unknown"]
    causes: list[str]
    values: ValueChanges | None


@dataclass(frozen=True)
class TenantUsage:
    tenant: str
    job_count: int
    execution_count: int
    price: int
    # At the time of the call.
    stored_bytes: int


def _convert_to_milliseconds(time: datetime | None) -> int | None:
    return None if time is None else int(time.timestamp() * 1000)


def list_jobs(
    search: str | None = None,
    *,
    state: str | None = None,
    since: datetime | None = None,
    until: datetime | None = None,
    limit: int = 50,
    client: Client | None = None,
) -> list[Job]:
    """The tenant's jobs, newest first. `search` is a part of a label, or the start of an ID."""
    client = client or get_default_client()
    query: dict[str, Any] = {"search": search, "state": state, "limit": limit}
    query.update(since_ms=_convert_to_milliseconds(since), until_ms=_convert_to_milliseconds(until))
    records = _native.JobQueryConnection(client._connection).list_jobs(json.dumps(query))
    return [client.get_job(record["job"]) for record in json.loads(records)]


def list_usage(
    *, since: datetime | None = None, until: datetime | None = None, client: Client | None = None
) -> list[TenantUsage]:
    """The totals of the tenant's finished jobs of a period. The operator gets every tenant's."""
    connection = _native.JobQueryConnection((client or get_default_client())._connection)
    records = connection.list_tenant_usage(*map(_convert_to_milliseconds, (since, until)))
    return [TenantUsage(**record) for record in json.loads(records)]


def compare_jobs(first: Job, second: Job) -> dict[str, OutputComparison]:
    """By name, whether each output has changed, where, by how much and because of which steps."""
    connection, comparisons = _native.JobQueryConnection(first._client._connection), {}
    for record in json.loads(connection.compare_outputs(first.id, second.id)):
        if (values := record["values"]) is not None:
            ranges = {item["dimension"]: (item["first"], item["last"]) for item in values["ranges"]}
            values = ValueChanges(**values | {"ranges": ranges})
        comparisons[record["name"]] = OutputComparison(record["change"], record["causes"], values)
    return comparisons
