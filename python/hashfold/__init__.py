"""Deterministic, memoized serverless compute, with lazy xarray datasets. See `docs/python.md`."""

from hashfold.arrays.analysis import fit_trend, regrid_array
from hashfold.arrays.dataset import open_dataset
from hashfold.arrays.kernels import KERNELS_HASH, pin_kernels
from hashfold.arrays.manager import build_graph
from hashfold.arrays.remote import store_dataset
from hashfold.arrays.results import read_result
from hashfold.client import Client, Job, JobStatus, Result
from hashfold.cluster import LocalCluster
from hashfold.errors import (
    ConcurrentWriteError,
    DeterminismFaultError,
    ExistingStoreError,
    FilePermissionError,
    ForbiddenError,
    HashfoldError,
    InvalidInputError,
    JobCancelledError,
    MissingFileError,
    StepError,
    StepFailedError,
    UnavailableError,
    UnknownObjectsError,
    UnreadableFileError,
    UnsupportedFormatError,
    UnsupportedOperationError,
)
from hashfold.functions.procedures import WasmFunction
from hashfold.graph import Graph, Node

__all__ = [
    "KERNELS_HASH",
    "Client",
    "ConcurrentWriteError",
    "DeterminismFaultError",
    "ExistingStoreError",
    "FilePermissionError",
    "ForbiddenError",
    "Graph",
    "HashfoldError",
    "InvalidInputError",
    "Job",
    "JobCancelledError",
    "JobStatus",
    "LocalCluster",
    "MissingFileError",
    "Node",
    "Result",
    "StepError",
    "StepFailedError",
    "UnavailableError",
    "UnknownObjectsError",
    "UnreadableFileError",
    "UnsupportedFormatError",
    "UnsupportedOperationError",
    "WasmFunction",
    "build_graph",
    "fit_trend",
    "open_dataset",
    "pin_kernels",
    "read_result",
    "regrid_array",
    "store_dataset",
]
