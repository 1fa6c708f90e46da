"""A cluster of node processes on this machine."""

import importlib.metadata
import os
import shutil
import subprocess
import tempfile
import weakref
from collections.abc import Sequence
from pathlib import Path

from hashfold.client import Client
from hashfold.errors import UnavailableError
from hashfold.graph import StrPath


def find_executable() -> Path:
    """The `hashfold` command that was installed with this package, or else the one on PATH."""
    for file in importlib.metadata.files("hashfold") or ():
        if file.name == "hashfold" and Path(str(file.locate())).is_file():
            return Path(str(file.locate())).resolve()
    if path := shutil.which("hashfold"):
        return Path(path)
    raise UnavailableError("the hashfold command is not installed")


def run_cluster_command(directory: Path, *arguments: str, **variables: str) -> None:
    command = [str(find_executable()), "cluster", *arguments, "--cluster", str(directory)]
    environment = {
        name: value
        for name, value in os.environ.items()
        if name not in ("HASHFOLD_ENDPOINT", "HASHFOLD_TOKEN")
    }
    result = subprocess.run(
        command,
        env=environment | variables,
        stdin=subprocess.DEVNULL,
        capture_output=True,
        text=True,
    )
    if result.returncode != 0:
        raise UnavailableError(f"`hashfold cluster {arguments[0]}` failed: {result.stderr.strip()}")


def stop_cluster(directory: Path, is_temporary: bool, owner_pid: int) -> None:
    # A forked child inherits the finalizer, but does not own the nodes.
    if os.getpid() == owner_pid:
        run_cluster_command(directory, "down")
        if is_temporary:
            shutil.rmtree(directory.parent)


class LocalCluster(Client):
    """Starts nodes on loopback, and is their client. `close` or the interpreter's exit stops them.

    With `directory`, stored files and memoized results are kept there for the next run. Otherwise
    they are deleted. By default the nodes share one execution slot for each core. They may read and
    write the S3 servers `bucket_endpoints`.
    """

    def __init__(
        self,
        directory: StrPath | None = None,
        *,
        node_count: int = 5,
        slot_count: int | None = None,
        bucket_endpoints: Sequence[str] = (),
        shows_progress: bool | None = None,
    ) -> None:
        is_temporary = directory is None
        self.directory = Path(
            directory or Path(tempfile.mkdtemp(prefix="hashfold-"), "cluster")
        ).resolve()
        arguments = ["up", "--nodes", str(node_count)]
        arguments += [] if slot_count is None else ["--slots", str(slot_count)]
        urls = bucket_endpoints if isinstance(bucket_endpoints, str) else ",".join(bucket_endpoints)
        variables = {"HASHFOLD_BUCKET_ENDPOINTS": urls} if urls else {}
        try:
            run_cluster_command(self.directory, *arguments, **variables)
        except UnavailableError:
            if is_temporary:
                shutil.rmtree(self.directory.parent)
            raise
        self._stop = weakref.finalize(self, stop_cluster, self.directory, is_temporary, os.getpid())
        # `HASHFOLD_TOKEN` may hold the token of another cluster.
        token = (self.directory / "credentials/admin-token").read_text()
        super().__init__(self.directory, token=token, shows_progress=shows_progress)

    def close(self) -> None:
        super().close()
        self._stop()
