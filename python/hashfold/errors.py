"""The package's exceptions."""

from typing import TYPE_CHECKING, Any

if TYPE_CHECKING:
    from hashfold.arrays.planning.failures import FailedCall


class HashfoldError(Exception):
    """The base of all other exceptions."""


class InvalidInputError(HashfoldError, ValueError):
    """A request, graph or file was refused. Repeating the call does not help."""


class ForbiddenError(InvalidInputError):
    """The token's role, or the operator's list of bucket endpoints, does not allow the request."""


class UnknownObjectsError(InvalidInputError):
    """A graph names a hash that the tenant has not stored, or has removed."""


class ExistingStoreError(InvalidInputError, FileExistsError):
    """A write would change a plain store in a bucket, or existing data with `compute=False`."""


class ConcurrentWriteError(HashfoldError):
    """A write changed nothing, because another writer has changed what it depends on."""


class UnavailableError(HashfoldError):
    """The cluster is unreachable or overloaded. The call is safe to repeat."""


class JobCancelledError(HashfoldError):
    """The job was cancelled before it finished."""


class StepError(HashfoldError):
    """An output has no result. `name` and `computation` identify it."""

    def __init__(self, name: str | None, computation: str, reason: str) -> None:
        super().__init__(name, computation, reason)
        self.name = name
        self.computation = computation
        self.reason = reason

    def __str__(self) -> str:
        return f"step {self.name or self.computation!r}: {self.reason}"


class StepFailedError(StepError):
    """The step, or one that it depends on, failed. `reason` includes its standard error."""

    # Set if the cause is a call of a user's function on lazy arrays.
    failed_call: "FailedCall | None" = None

    def __reduce__(self) -> Any:
        return type(self), self.args

    def _get_failed_call(self) -> "FailedCall":
        if self.failed_call is None:
            raise InvalidInputError(f"the cause is no call of a function on lazy arrays: {self}")
        return self.failed_call

    @property
    def slices(self) -> list[tuple[slice, ...]]:
        """For each array that the failed function got, its part of the whole argument."""
        return self._get_failed_call().slices

    def load_inputs(self) -> list[Any]:
        """Downloads those arrays, and nothing else."""
        return self._get_failed_call().load_inputs()

    def rerun_locally(self) -> Any:
        """Calls the failed function on them in this process, where a debugger can follow it."""
        return self._get_failed_call().rerun_locally()


class FailedWriteCheckError(StepFailedError, InvalidInputError):
    """The step that checks a lazy variable found a value that its encoding cannot represent."""


class DeterminismFaultError(StepError):
    """Two executions of the step, or of one that it depends on, disagreed."""


class UnsupportedOperationError(HashfoldError):
    """An operation on a lazy array cannot run on the cluster."""


class UnsupportedFormatError(InvalidInputError):
    """A file uses a format, layout or codec that the kernels cannot decode."""


class UnreadableFileError(InvalidInputError, OSError):
    """A file or directory cannot be read, or is damaged."""


class MissingFileError(UnreadableFileError, FileNotFoundError):
    """A path names no file, or a pattern matches none."""


class FilePermissionError(UnreadableFileError, PermissionError):
    """The permissions of a file, a directory or a bucket do not allow reading it."""
