"""Shares jobs with other tenants, and lets jobs carry the script that submitted them."""

import atexit
import importlib.metadata
import json
import platform
import shutil
import sys
import tempfile
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Any

from hashfold import _native
from hashfold.client import Client, Job, get_default_client
from hashfold.errors import InvalidInputError
from hashfold.graph import StrPath

VERSIONS_NAME = "versions.txt"


@dataclass(frozen=True)
class Share:
    job: Job
    owner: str
    recipient: str
    label: str | None
    expires_at: datetime | None


def _decode_share(record: dict[str, Any], client: Client) -> Share:
    time_ms = record["expires_at_ms"]
    expires_at = None if time_ms is None else datetime.fromtimestamp(time_ms / 1000, UTC)
    job = client.get_job(record["job"])
    return Share(job, record["owner"], record["recipient"], record["label"], expires_at)


def share_job(job: Job, recipient: str, *, expire_after: timedelta | None = None) -> Share:
    """Lets the tenant `recipient` read, verify and build on the finished `job`."""
    connection = _native.ShareConnection(job._client._connection)
    record = json.loads(connection.share_job(job.id, recipient, expire_after))
    return _decode_share(record, job._client)


def unshare_job(job: Job, recipient: str) -> bool:
    """Ends the access of `recipient`, and returns whether it had any."""
    return _native.ShareConnection(job._client._connection).unshare_job(job.id, recipient)


def list_shares(*, client: Client | None = None) -> list[Share]:
    """The shares that the tenant gives, and then those that it receives."""
    client = client or get_default_client()
    records = json.loads(_native.ShareConnection(client._connection).list_shares())
    return [_decode_share(record, client) for record in records]


def attach_script(path: StrPath | None = None, *, client: Client | None = None) -> None:
    """Makes the client's later jobs carry `path` as it is now, and the installed library versions.

    The default `path` is the running script. Attachments enter no computation hash.
    """
    path = path or getattr(sys.modules["__main__"], "__file__", None)
    if path is None:
        raise InvalidInputError("this process runs no script; pass the path of the notebook")
    directory = Path(tempfile.mkdtemp(prefix="hashfold-"))
    atexit.register(shutil.rmtree, directory, ignore_errors=True)
    versions = {f"{item.name}=={item.version}\n" for item in importlib.metadata.distributions()}
    header = f"# Python {platform.python_version()}\n"
    (directory / VERSIONS_NAME).write_text(header + "".join(sorted(versions)))
    script = Path(shutil.copyfile(path, directory / Path(path).name))
    (client or get_default_client()).attachments = [script, directory / VERSIONS_NAME]


def download_attachments(job: Job, directory: StrPath) -> None:
    """Writes the files that `job` carries to `directory`."""
    if (hash := job.get_status().attachments) is None:
        raise InvalidInputError(f"job {job.id} has no attachments")
    job._client._connection.download_object(hash, str(directory))
