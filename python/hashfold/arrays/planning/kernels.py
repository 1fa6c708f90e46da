"""Selects the WebAssembly module that array steps run."""

import re

from hashfold import _native
from hashfold.errors import UnsupportedOperationError
from hashfold.graph import Graph, Node

# A test compares this with the bundled module, so the kernels cannot change unnoticed.
KERNELS_HASH = "81cb1fe13d0d21faf0d4dbc803dc0cb7f523f2a9437fd400c56ec353c8ff18f7"
# By the hash of earlier kernels, a commit whose package writes their programs.
EARLIER_COMMITS = {
    "51d73e59f38b12f8238b47a6f1f7f46ce9f83fc5f662dc2ad3e506c834e29259": "e766293",
    "5f62a146230ecaf8f8e72b1b7c60bc29a55f66ead75be2f632fd9be23fb0b651": "5c32d5a",
    "1722d9d0220db9e32687b7a6cf5615bda21478e337aaf10e11706695596ea104": "72822ca",
    "b06add00bd90f2b8228618affc4aa0c2446d2003bb42eb008cc8926a4226e804": "437c4ec",
    "63aec9f41ab710e081d53656ba9e557fe34248b728506108424fb7f4c9a89766": "c489607",
    "cbe0644456a2fdc951a620b27eda3c35e8cce87e457d9c8299f07ece8c39108c": "ca8a570d",
}
# The codecs and functions of a program that only the extended module has.
EXTENDED_FEATURES = re.compile(r'\{"(factorization|fourier|grib|parquet)":')

_pinned_hash = KERNELS_HASH


def pin_kernels(hash: str) -> None:
    """Makes all later array computations run the module `hash`, or fail.

    An earlier release's kernels need that release's package, which the error names. Any other
    module than the bundled one must be stored in the cluster, and understand the same programs.
    """
    global _pinned_hash
    if commit := EARLIER_COMMITS.get(hash.lower()):
        raise UnsupportedOperationError(
            f"the kernels {hash} need the package of commit {commit}; install it with "
            f'`pip install "git+URL@{commit}#subdirectory=python"`'
        )
    _pinned_hash = hash.lower()


def get_pinned_hash() -> str:
    return _pinned_hash


def add_kernels(graph: Graph) -> Node:
    if _pinned_hash == KERNELS_HASH:
        return graph.add_bytes(_native.KERNELS)
    return graph.add_object(_pinned_hash, name="pinned kernels")


def add_extended_kernels(graph: Graph) -> Node:
    """A second module, which takes longer to compile. `KERNELS_HASH` covers it."""
    if _pinned_hash != KERNELS_HASH:
        raise UnsupportedOperationError(
            f"FFT, QR, SVD, GRIB2 and Parquet need the package whose kernels are {_pinned_hash}"
        )
    return graph.add_bytes(_native.EXTENDED_KERNELS)
