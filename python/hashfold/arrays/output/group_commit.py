"""Lets the writes that wait for one store's lock share a commit, and so its `fsync` calls."""

import os
from collections.abc import Callable, Mapping, Sequence, Set
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

from hashfold import _native
from hashfold.arrays.output.process_locks import lock_name
from hashfold.arrays.output.staged_store import rank_key
from hashfold.arrays.output.staging import Identity, lock_output


class StoreChanges(NamedTuple):
    source: Path
    replaced_keys: Set[str]
    # The existing metadata of the changed nodes and of their ancestors.
    metadata_keys: Set[str]
    # By key. The commit fails if another program changes one of these files.
    identities: Mapping[str, Identity]
    # It also fails if another program adds a file to one of these.
    listed_paths: Sequence[Path] = ()


class CommitRequest(NamedTuple):
    lock_key: str
    # Runs under the store's lock, and raises if the write conflicts with a committed one.
    prepare_changes: Callable[[], StoreChanges]
    # `None` if the write does more than store chunks, which could invalidate another's checks.
    chunk_keys: Set[str] | None


_queued_requests: dict[Future[None], CommitRequest] = {}


def commit_store_changes(root: Path, *changes: StoreChanges) -> _native.Guard:
    metadata_keys = {key for item in changes for key in item.metadata_keys}
    return _native.commit_outputs(
        [(item.source, root) for item in changes],
        [item.source / key for item in changes for key in item.replaced_keys],
        [root / key for key in sorted(metadata_keys, key=rank_key, reverse=True)],
        {root / key: identity for item in changes for key, identity in item.identities.items()},
        [path for item in changes for path in item.listed_paths],
    )


def select_batch(leader: Future[None]) -> dict[Future[None], CommitRequest]:
    """Returns the request of `leader`, and queued ones whose `chunk_keys` are disjoint."""
    batch = {leader: (first := _queued_requests[leader])}
    if first.chunk_keys is None:
        return batch
    keys = set(first.chunk_keys)
    for future, request in _queued_requests.copy().items():
        is_waiting = request.lock_key == first.lock_key and not future.done()
        if is_waiting and request.chunk_keys is not None and keys.isdisjoint(request.chunk_keys):
            keys.update(request.chunk_keys)
            batch[future] = request
    return batch


def commit_batch(root: Path, batch: dict[Future[None], CommitRequest]) -> _native.Guard | None:
    """Completes each future. A conflict fails only its own request."""
    changes = {}
    for future, request in batch.items():
        try:
            changes[future] = request.prepare_changes()
        except Exception as error:
            future.set_exception(error)
    try:
        retired_entries = commit_store_changes(root, *changes.values()) if changes else None
    except BaseException as error:
        # No request is retried, since a second `fsync` can succeed although the data is lost.
        for future in changes:
            future.set_exception(error)
        raise
    for future in changes:
        future.set_result(None)
    return retired_entries


def commit_uninterrupted(
    root: Path, batch: dict[Future[None], CommitRequest]
) -> _native.Guard | None:
    """Python handles signals in the main thread, so Ctrl-C fails only the leader's own call."""
    if len(batch) == 1:
        return commit_batch(root, batch)
    with ThreadPoolExecutor(1) as pool:
        return pool.submit(commit_batch, root, batch).result()


def commit_in_group(
    root: Path, prepare_changes: Callable[[], StoreChanges], chunk_keys: Set[str] | None
) -> None:
    """Returns when the changes are durable. See `CommitRequest` for the parameters."""
    # A forked process must neither commit its parent's requests nor wait for its threads.
    lock_key = f"{os.getpid()}:{root}"
    future: Future[None] = Future()
    _queued_requests[future] = CommitRequest(lock_key, prepare_changes, chunk_keys)
    try:
        # `lock_output` excludes no thread on a file system without locks.
        with lock_name(lock_key):
            if future.done():
                return future.result()
            with lock_output(root):
                retired_entries = commit_uninterrupted(root, select_batch(future))
    finally:
        del _queued_requests[future]
    if retired_entries is not None:
        retired_entries.close()
    return future.result()
