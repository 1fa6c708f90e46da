"""A connection to a cluster, and its jobs and results."""

import functools
import json
import os
import time
import warnings
from collections.abc import Iterable, Sequence
from contextlib import AbstractContextManager, nullcontext
from dataclasses import dataclass, field, fields
from datetime import timedelta
from pathlib import Path
from typing import Any, Literal, Self

import numpy as np
from numpy.typing import DTypeLike, NDArray

from hashfold import _native
from hashfold.errors import (
    DeterminismFaultError,
    HashfoldError,
    InvalidInputError,
    JobCancelledError,
    StepFailedError,
    UnknownObjectsError,
)
from hashfold.estimates import estimate_graph
from hashfold.graph import Graph, StrPath
from hashfold.progress import ProgressBars, is_interactive
from hashfold.read_ahead import MAX_BLOB_BYTES, ReadAhead

# A report that came with its job's end answers the first request for results within this time.
MAX_REPORT_AGE_SECONDS = 1
FAULT_STATUSES = ("determinism_fault", "unconfirmed")

_open_clients: list["Client"] = []


@dataclass(frozen=True)
class Result:
    """A step's durable result: a blob or a tree."""

    computation: str
    hash: str
    size: int
    _client: "Client" = field(repr=False, compare=False)
    # The bytes of a small result arrive with its job's report.
    _contents: bytes | None = field(default=None, repr=False, compare=False)
    _read_ahead: ReadAhead | None = field(default=None, repr=False, compare=False)

    def read_bytes(self) -> bytes:
        if self._contents is not None:
            return self._contents
        if self._read_ahead is not None:
            return self._read_ahead.read_blob(self.hash, self._client.read_blobs)
        return self._client.read_blobs([self.hash])[0]

    def read_array(self, dtype: DTypeLike, shape: int | Sequence[int] = -1) -> NDArray[Any]:
        """Interprets the blob as a read-only array in C order."""
        return np.frombuffer(self.read_bytes(), dtype).reshape(shape)

    def download_to(self, path: StrPath) -> None:
        """Writes a blob to a file, or a tree to a directory."""
        self._client._connection.download_object(self.hash, os.fspath(path))


Priority = Literal["low", "normal", "high"]


@dataclass(frozen=True)
class JobStatus:
    state: Literal["pending", "running", "succeeded", "failed", "cancelled"]
    step_count: int
    finished_step_count: int
    execution_count: int
    memo_hit_count: int
    transferred_bytes: int
    price: int
    is_price_provisional: bool
    label: str | None = None
    priority: Priority = "normal"
    # The hash of the tree of the files that the job carries.
    attachments: str | None = None

    @classmethod
    def _from_record(cls, record: dict[str, Any]) -> Self:
        return cls(**{item.name: record[item.name] for item in fields(cls)})


def _decode_report(text: str, small_results: dict[str, bytes]) -> dict[str, Any]:
    report: dict[str, Any] = json.loads(text)
    small_outputs = [
        output
        for output in report["outputs"]
        if output.get("kind") == "blob" and output["size"] <= MAX_BLOB_BYTES
    ]
    read_ahead = ReadAhead([output["result"] for output in small_outputs])
    for output in small_outputs:
        output["contents"], output["read_ahead"] = small_results.get(output["result"]), read_ahead
    return report


class Job:
    """An accepted job. It runs on without this process; `Client.get_job(job.id)` finds it again."""

    def __init__(self, client: "Client", id: str, report: dict[str, Any] | None = None) -> None:
        self.id = id
        self._client = client
        self._report = report
        self._report_expiry = time.monotonic() + MAX_REPORT_AGE_SECONDS

    def __repr__(self) -> str:
        return f"Job({self.id!r})"

    def get_status(self) -> JobStatus:
        """Asks the cluster even after the job's end, since the job can still be released."""
        if self._report is not None and self._client not in _open_clients:
            return JobStatus._from_record(self._report)
        return JobStatus._from_record(json.loads(self._client._connection.get_job_status(self.id)))

    def cancel(self) -> JobStatus:
        return JobStatus._from_record(json.loads(self._client._connection.cancel_job(self.id)))

    def release(self) -> int:
        """Gives up the finished job's results, and the inputs that were sent with it.

        Returns the total size of the objects that this removed.
        """
        return self._client._connection.release_job(self.id)

    def _wait_for_outputs(self) -> list[dict[str, Any]]:
        if self._report is None:
            with self._client._create_progress_bars() as bars:
                encoded_report = self._client._connection.wait_for_report(self.id, bars)
            self._report = _decode_report(*encoded_report)
            self._report_expiry = time.monotonic() + MAX_REPORT_AGE_SECONDS
        if self._report["state"] == "cancelled":
            raise JobCancelledError(f"job {self.id} was cancelled")
        return list(self._report["outputs"])

    def _refresh_outputs(self, outputs: list[dict[str, Any]]) -> list[dict[str, Any]]:
        """A fault can be found, and a review can end, at any time after the job."""
        is_current = time.monotonic() < self._report_expiry
        self._report_expiry = 0
        if is_current or self._client not in _open_clients:
            return outputs
        computations = [output["computation"] for output in outputs]
        answers = json.loads(self._client._connection.lookup_results(computations))
        for output, answer in zip(outputs, answers, strict=True):
            is_confirmed = output["status"] == "unconfirmed" and answer["status"] == "ok"
            if is_confirmed or answer["status"] in FAULT_STATUSES:
                output.update(answer)
        return outputs

    @functools.cached_property
    def _outputs_by_name(self) -> dict[str, dict[str, Any]]:
        return {output["name"]: output for output in self._wait_for_outputs()}

    def get_results(self) -> dict[str, Result]:
        """Waits for the job, and returns every output by name. Raises if any has no result."""
        outputs = self._refresh_outputs(self._wait_for_outputs())
        # A fault is raised in preference to a failure.
        outputs.sort(key=lambda output: output["status"] != "determinism_fault")
        return {output["name"]: self._client._convert_answer(output) for output in outputs}

    def get_result(self, name: str | None = None) -> Result:
        """Waits for the job, and returns one output, even if others failed.

        `name` may be omitted if there is only one.
        """
        outputs = self._outputs_by_name
        if name is None:
            if len(outputs) != 1:
                raise InvalidInputError(f"job {self.id} has {len(outputs)} outputs; pass a name")
            [name] = outputs
        if name not in outputs:
            raise InvalidInputError(
                f"job {self.id} has no output named {name!r}; Graph.mark_output makes a step one"
            )
        return self._client._convert_answer(self._refresh_outputs([outputs[name]])[0])


@functools.cache
def _get_first_caller_pid() -> int:
    return os.getpid()


class Client:
    """A connection to a cluster. The newest open one computes lazy arrays.

    Without `directory` or `endpoints`, and for `token` and `ca_certificate`, it reads the same
    environment variables as the `hashfold` command. Progress bars are shown by default in
    terminals and notebooks. The attributes `default_label` and `default_priority` apply to the jobs
    that are given none, such as those of lazy arrays. Every job carries the files in `attachments`.
    """

    def __init__(
        self,
        directory: StrPath | None = None,
        *,
        endpoints: Sequence[str] | str | None = None,
        token: str | None = None,
        ca_certificate: StrPath | None = None,
        shows_progress: bool | None = None,
    ) -> None:
        if directory is None and endpoints is None:
            directory, endpoints = os.getenv("HASHFOLD_CLUSTER"), os.getenv("HASHFOLD_ENDPOINT")
        token = token or os.getenv("HASHFOLD_TOKEN") or None
        ca_certificate = ca_certificate or os.getenv("HASHFOLD_CA_CERTIFICATE")
        if endpoints:
            if token is None:
                raise InvalidInputError("endpoints need a token; pass token or set HASHFOLD_TOKEN")
            urls = endpoints.split(",") if isinstance(endpoints, str) else list(endpoints)
            certificate = Path(ca_certificate).read_text() if ca_certificate else None
            self._native_connection = _native.Connection(urls, token, certificate)
        elif directory:
            self._native_connection = _native.Connection.open_directory(os.fspath(directory), token)
        else:
            raise InvalidInputError(
                "no cluster is selected; create a hashfold.LocalCluster() or hashfold.Client(...), "
                "or set HASHFOLD_CLUSTER or HASHFOLD_ENDPOINT"
            )
        # Lets a helper process connect likewise.
        self._arguments: dict[str, Any] = {
            "directory": directory,
            "endpoints": endpoints,
            "token": token,
            "ca_certificate": ca_certificate,
        }
        self.shows_progress = is_interactive() if shows_progress is None else shows_progress
        self.default_label: str | None = None
        self.default_priority: Priority = "normal"
        self.attachments: list[str | Path] = []
        self.last_job: Job | None = None
        _open_clients.append(self)

    @property
    def _connection(self) -> _native.Connection:
        # A request would wait forever for the native client's threads, which a fork does not copy.
        if _get_first_caller_pid() != os.getpid():
            raise HashfoldError(
                "this process was forked after its parent used a client; use threads, or the "
                '"spawn" or "forkserver" start method of multiprocessing'
            )
        return self._native_connection

    def close(self) -> None:
        """Stops being the client that computes lazy arrays."""
        if self in _open_clients:
            _open_clients.remove(self)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _create_progress_bars(self) -> AbstractContextManager[ProgressBars | None]:
        return ProgressBars() if self.shows_progress else nullcontext()

    def _convert_answer(self, answer: dict[str, Any]) -> Result:
        if answer["status"] == "ok":
            sources = (self, answer.get("contents"), answer.get("read_ahead"))
            return Result(answer["computation"], answer["result"], answer["size"], *sources)
        if answer["status"] == "not_found":
            raise InvalidInputError(f"computation {answer['computation']} was not found")
        is_fault = answer["status"] in FAULT_STATUSES
        error_type = DeterminismFaultError if is_fault else StepFailedError
        raise error_type(answer.get("name"), answer["computation"], answer["error"])

    def _upload_graph(self, graph: Graph) -> _native.UploadedGraph:
        blobs = [contents for _, contents in graph._blobs.values()]
        with self._create_progress_bars() as bars:
            uploaded = self._connection.upload_graph(graph._definitions, blobs, bars)
        graph._file_hashes = uploaded.file_hashes
        # Checked after hashing, so that no change can come between the two.
        graph._check_file_versions()
        return uploaded

    def _warn_about_single_node(self, stack_level: int) -> None:
        if message := self._connection.get_check_warning():
            warnings.warn(message, stacklevel=stack_level)

    def _start_job(
        self,
        graph: Graph,
        waits_for_end: bool,
        execute_twice: bool,
        budget: int | None,
        expire_after: timedelta | None,
        label: str | None,
        priority: Priority | None,
    ) -> Job:
        label = self.default_label if label is None else label
        priority = self.default_priority if priority is None else priority
        options = (execute_twice, budget, expire_after, label, priority)

        def send_graph() -> tuple[str, dict[str, bytes]]:
            uploaded, paths = self._upload_graph(graph), list(map(str, self.attachments))
            with self._create_progress_bars() as bars:
                return self._connection.submit_graph(uploaded, waits_for_end, options, paths, bars)

        try:
            encoded_report = send_graph()
        except UnknownObjectsError:
            # The release of an earlier job may have removed an input that was not sent again.
            encoded_report = send_graph()
        report = _decode_report(*encoded_report)
        self.last_job = job = Job(self, report["job"], report if waits_for_end else None)
        if execute_twice:
            self._warn_about_single_node(stack_level=4)
        return job

    def submit_graph(
        self,
        graph: Graph,
        *,
        execute_twice: bool = False,
        budget: int | None = None,
        expire_after: timedelta | None = None,
        label: str | None = None,
        priority: Priority | None = None,
    ) -> Job:
        """Uploads what the tenant lacks, and returns once the job is accepted.

        The job is released `expire_after` it finishes, and by default never. `hashfold jobs` and
        the dashboard find it by `label`. `priority` ranks it among the tenant's jobs.
        """
        return self._start_job(graph, False, execute_twice, budget, expire_after, label, priority)

    def run_graph(
        self,
        graph: Graph,
        *,
        execute_twice: bool = False,
        budget: int | None = None,
        expire_after: timedelta | None = None,
        label: str | None = None,
        priority: Priority | None = None,
    ) -> Job:
        """Like `submit_graph`, but returns once the job has ended."""
        return self._start_job(graph, True, execute_twice, budget, expire_after, label, priority)

    def estimate_price(self, graph: Graph) -> int:
        """The `price` of `hashfold.estimate_job`."""
        return estimate_graph(graph, self).price

    def get_job(self, id: str) -> Job:
        return Job(self, id)

    def list_slow_nodes(self) -> dict[int, list[str]]:
        """Maps each node that is much slower than its peers to "cpu", "disk", "link" or "host"."""
        status = json.loads(self._connection.get_cluster_status())
        return {int(index): resources for index, resources in status["slow_nodes"].items()}

    def lookup_results(self, computations: Iterable[str]) -> list[Result | None]:
        """Finds earlier results, with `None` for the unknown and the unconfirmed. Runs nothing."""
        answers = json.loads(self._connection.lookup_results(list(computations)))
        return [
            None if item["status"] in ("not_found", "unconfirmed") else self._convert_answer(item)
            for item in answers
        ]

    def verify_step(self, computation: str, *, covers_ancestry: bool = False) -> Result:
        """Executes a step again on another node, and raises if the outcomes differ."""
        answer = json.loads(self._connection.verify_step(computation, covers_ancestry))
        self._warn_about_single_node(stack_level=3)
        return self._convert_answer(answer)

    def put_paths(self, paths: StrPath | Iterable[StrPath]) -> list[str]:
        """Stores files and directories durably, and returns their hashes."""
        paths = [paths] if isinstance(paths, str | os.PathLike) else paths
        return self._connection.put_paths([os.fspath(path) for path in paths], is_input=False)

    def protect_objects(self, hashes: Iterable[str]) -> None:
        """Waits until the stored objects `hashes` survive the loss of any minority of the nodes."""
        self._connection.protect_objects(list(hashes))

    def delete_objects(self, hashes: Iterable[str], *, recursive: bool = False) -> dict[str, str]:
        """Deletes uploads, and returns "deleted", "kept" or "not_found" for each object."""
        records = json.loads(self._connection.delete_objects(list(hashes), recursive))
        return {record["hash"]: record["status"] for record in records}

    def find_missing_objects(self, hashes: Iterable[str], counts_inputs: bool = False) -> set[str]:
        """Those of `hashes` that are no uploads and, with `counts_inputs`, no inputs of jobs."""
        return set(self._connection.find_missing_objects(list(hashes), counts_inputs))

    def read_blobs(self, hashes: Iterable[str]) -> list[bytes]:
        """Downloads and verifies blobs in batches."""
        return self._connection.get_blobs(list(hashes))


def has_default_client() -> bool:
    return bool(_open_clients or os.getenv("HASHFOLD_CLUSTER") or os.getenv("HASHFOLD_ENDPOINT"))


def get_default_client() -> Client:
    """The newest open client, or else a new one from the environment variables."""
    return _open_clients[-1] if _open_clients else Client()
