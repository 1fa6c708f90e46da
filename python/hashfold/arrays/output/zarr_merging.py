"""Keeps what another writer has changed in a store's metadata while a write was staged."""

import json
from typing import Any

from hashfold.errors import ConcurrentWriteError

ABSENT = object()


def merge_values(base: Any, own: Any, other: Any) -> Any:
    """Applies the changes from `base` to `own` to the JSON value `other`."""
    if all(isinstance(item, dict) for item in (base, own, other)):
        merged = {
            key: merge_values(*(item.get(key, ABSENT) for item in (base, own, other)))
            for key in other | own
        }
        return {key: value for key, value in merged.items() if value is not ABSENT}
    return other if own == base else own


def merge_documents(name: str, base: bytes, own: bytes, other: bytes) -> bytes:
    """`name` is for the error. Two appends would have written the same chunks."""
    documents = [json.loads(item) for item in (base, own, other)]
    base_shape, own_shape, other_shape = (item.get("shape") for item in documents)
    if not name.endswith(".zattrs") and base_shape not in (own_shape, other_shape):
        raise ConcurrentWriteError(
            f"another writer changed the shape in {name} from {base_shape} to {other_shape} "
            "during this write; repeat the write"
        )
    return json.dumps(merge_values(*documents)).encode()


def has_consolidated_metadata(key: str, document: bytes) -> bool:
    return key.endswith(".zmetadata") or (
        key.endswith("zarr.json") and bool(json.loads(document).get("consolidated_metadata"))
    )
