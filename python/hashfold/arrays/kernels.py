"""Selects the WebAssembly module that array steps run."""

from hashfold import _native
from hashfold.graph import Graph, Node

# A test compares this with the bundled module, so the kernels cannot change unnoticed.
KERNELS_HASH = "63aec9f41ab710e081d53656ba9e557fe34248b728506108424fb7f4c9a89766"
# While these are pinned, the package writes the programs that it wrote when they were current.
FIRST_KERNELS_HASH = "51d73e59f38b12f8238b47a6f1f7f46ce9f83fc5f662dc2ad3e506c834e29259"
SECOND_KERNELS_HASH = "5f62a146230ecaf8f8e72b1b7c60bc29a55f66ead75be2f632fd9be23fb0b651"
THIRD_KERNELS_HASH = "1722d9d0220db9e32687b7a6cf5615bda21478e337aaf10e11706695596ea104"
FOURTH_KERNELS_HASH = "b06add00bd90f2b8228618affc4aa0c2446d2003bb42eb008cc8926a4226e804"

_pinned_hash = KERNELS_HASH


def pin_kernels(hash: str) -> None:
    """Makes all later array computations run the module `hash`, a former `KERNELS_HASH`.

    After a package upgrade, the cluster's stored copy of that module is used. If the cluster lacks
    it, or it does not understand the programs, computing fails instead of using other kernels. Call
    it before `open_dataset`, since each release's kernels come with its rules for decoding.
    """
    global _pinned_hash
    _pinned_hash = hash.lower()


def get_pinned_hash() -> str:
    return _pinned_hash


def is_first_revision() -> bool:
    return _pinned_hash == FIRST_KERNELS_HASH


def has_line_functions() -> bool:
    """Those kernels also added the commands that describe results and check users' modules."""
    return _pinned_hash not in (FIRST_KERNELS_HASH, SECOND_KERNELS_HASH)


def has_ordered_reducers() -> bool:
    """`first`, `argmin` and `argmax`, whose partial reductions are merged in order."""
    return has_line_functions() and _pinned_hash != THIRD_KERNELS_HASH


def has_fifth_revision_rules() -> bool:
    """Those corrected masked operands, `interp`, `polyfit`, boolean bytes and NetCDF-3 names."""
    return has_ordered_reducers() and _pinned_hash != FOURTH_KERNELS_HASH


def add_kernels(graph: Graph) -> Node:
    if _pinned_hash == KERNELS_HASH:
        return graph.add_bytes(_native.KERNELS)
    return graph.add_object(_pinned_hash, name="pinned kernels")
