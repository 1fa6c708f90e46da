"""Selects the WebAssembly module that array steps run."""

from hashfold import _native
from hashfold.graph import Graph, Node

# A test compares this with the bundled module, so the kernels cannot change unnoticed.
KERNELS_HASH = "51d73e59f38b12f8238b47a6f1f7f46ce9f83fc5f662dc2ad3e506c834e29259"

_pinned_hash = KERNELS_HASH


def pin_kernels(hash: str) -> None:
    """Makes all later array computations run the module `hash`, a former `KERNELS_HASH`.

    After a package upgrade, the cluster's stored copy of that module is used. If the cluster lacks
    it, or it does not understand the programs, computing fails instead of using other kernels.
    """
    global _pinned_hash
    _pinned_hash = hash.lower()


def add_kernels(graph: Graph) -> Node:
    if _pinned_hash == KERNELS_HASH:
        return graph.add_bytes(_native.KERNELS)
    return graph.add_object(_pinned_hash, name="pinned kernels")
