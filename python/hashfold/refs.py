"""Refs: names whose versions retain stored objects."""

import json
from dataclasses import dataclass
from datetime import UTC, datetime
from typing import Literal

from hashfold import _native
from hashfold.client import Client, Result, get_default_client


@dataclass(frozen=True)
class Ref:
    """One version of a name. Its number is never used again, even after a deletion."""

    name: str
    version: int
    hash: str
    kind: Literal["blob", "tree"]
    size: int
    created_at: datetime

    @property
    def url(self) -> str:
        """The argument with which `open_dataset` opens this version."""
        return f"hashfold://{self.name}@{self.version}"


def _connect(client: Client | None) -> _native.RefConnection:
    return _native.RefConnection((client or get_default_client())._connection)


def _decode_refs(text: str) -> list[Ref]:
    return [
        Ref(
            **{key: record[key] for key in ("name", "version", "hash", "kind", "size")},
            created_at=datetime.fromtimestamp(record["created_at_ms"] / 1000, UTC),
        )
        for record in json.loads(text)
    ]


def set_ref(
    name: str, target: str | Result, *, if_version: int | None = None, client: Client | None = None
) -> Ref:
    """Adds the next version of `name`, which retains the result or stored object `target`.

    Raises `InvalidInputError` unless the newest version is `if_version`, where 0 means none.
    """
    hash = target.hash if isinstance(target, Result) else target
    return _decode_refs(_connect(client).set_ref(name, hash, if_version))[0]


def get_ref(selector: str, *, client: Client | None = None) -> Ref:
    """`selector` is `NAME`, `NAME@VERSION`, or `NAME@DATE` for the last version of a day in UTC."""
    return _decode_refs(_connect(client).get_ref(selector))[0]


def list_ref_versions(name: str, *, client: Client | None = None) -> list[Ref]:
    """Newest first."""
    return _decode_refs(_connect(client).list_versions(name))


def list_refs(*, client: Client | None = None) -> list[Ref]:
    """The newest version of each name."""
    return _decode_refs(_connect(client).list_refs())


def delete_ref(selector: str, *, client: Client | None = None) -> list[Ref]:
    """Deletes and returns the selected version, or every version of a plain name."""
    return _decode_refs(_connect(client).delete_ref(selector))
