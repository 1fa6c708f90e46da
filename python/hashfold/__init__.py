"""Deterministic, memoized serverless compute, with lazy xarray datasets. See `docs/python.md`."""

from hashfold.arrays.compat import (  # noqa: F401 (they install their hooks)
    dask_hooks,
    flox_hooks,
    groupby_hooks,
    xclim_hooks,
    xesmf_hooks,
    xhistogram_hooks,
    xsdba_hooks,
)
from hashfold.arrays.input.dataset import open_dataset
from hashfold.arrays.input.remote import store_dataset
from hashfold.arrays.manager import build_graph, estimate_job
from hashfold.arrays.operations.analysis import fit_trend, regrid_array
from hashfold.arrays.planning.kernels import KERNELS_HASH, pin_kernels
from hashfold.arrays.planning.results import read_result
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
from hashfold.estimates import Estimate
from hashfold.functions.optional_imports import accept_missing_modules
from hashfold.functions.packages import use_packages
from hashfold.functions.procedures import WasmFunction
from hashfold.graph import Graph, Node
from hashfold.job_queries import (
    OutputComparison,
    TenantUsage,
    ValueChanges,
    compare_jobs,
    list_jobs,
    list_usage,
)
from hashfold.options import set_options
from hashfold.published import publish_dataset
from hashfold.refs import Ref, delete_ref, get_ref, list_ref_versions, list_refs, set_ref
from hashfold.shares import (
    Share,
    attach_script,
    download_attachments,
    list_shares,
    share_job,
    unshare_job,
)

__all__ = [
    "KERNELS_HASH",
    "Client",
    "ConcurrentWriteError",
    "DeterminismFaultError",
    "Estimate",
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
    "OutputComparison",
    "Ref",
    "Result",
    "Share",
    "StepError",
    "StepFailedError",
    "TenantUsage",
    "UnavailableError",
    "UnknownObjectsError",
    "UnreadableFileError",
    "UnsupportedFormatError",
    "UnsupportedOperationError",
    "ValueChanges",
    "WasmFunction",
    "accept_missing_modules",
    "attach_script",
    "build_graph",
    "compare_jobs",
    "delete_ref",
    "download_attachments",
    "estimate_job",
    "fit_trend",
    "get_ref",
    "list_jobs",
    "list_ref_versions",
    "list_refs",
    "list_shares",
    "list_usage",
    "open_dataset",
    "pin_kernels",
    "publish_dataset",
    "read_result",
    "regrid_array",
    "set_options",
    "set_ref",
    "share_job",
    "store_dataset",
    "unshare_job",
    "use_packages",
]
