"""Fails a step that continued after a failed import which `optional_imports` had not foreseen.

The client could not compare that import with its own. This runs in the sandbox. Any edit changes
users' hashes.
"""

import re
import sys
from collections.abc import Collection
from types import FrameType
from typing import Any

# These import on behalf of their caller.
IMPORT_SYSTEM_NAMES = ("_frozen_importlib", "importlib", "pkgutil")
# `sys.monitoring` assigns this to no kind of tool.
MONITORING_TOOL_ID = 4
# The runtime's libraries name these in the message of an `ImportError` that has no `name`.
LIBRARY_DEPENDENCY = re.compile(
    r"\b(bottleneck|cftime|cvxopt|dask|flox|fsspec|h5netcdf|matplotlib|netCDF4|numba|numbagg"
    r"|numexpr|polars|pyarrow|sqlalchemy|zarr)\b"
)


def list_missing_modules(error: ImportError) -> list[str]:
    """The top-level modules whose absence may have caused `error`."""
    if type(error) is ModuleNotFoundError and error.name:
        # The client has checked the standard modules, and `ssl` fails with the name `_ssl`.
        name = error.name.partition(".")[0]
        return [] if name in sys.stdlib_module_names else [name]
    if isinstance(cause := error.__cause__, ImportError):
        return list_missing_modules(cause)
    return [] if error.name else LIBRARY_DEPENDENCY.findall(str(error))


class ImportWatcher:
    """The last finder of `sys.meta_path`, which gets only the modules that no other has found.

    `expected_names` may be absent. `directories` hold the packages whose imports are checked.
    """

    def __init__(self, expected_names: Collection[str], directories: tuple[str, ...]) -> None:
        self._expected_names, self._directories = expected_names, directories
        self._unexpected_names: list[str] = []
        sys.meta_path.append(self)
        monitoring = vars(sys)["monitoring"]
        event = monitoring.events.EXCEPTION_HANDLED
        monitoring.use_tool_id(MONITORING_TOOL_ID, "hashfold")
        monitoring.register_callback(MONITORING_TOOL_ID, event, self._record_exception)
        monitoring.set_events(MONITORING_TOOL_ID, event)

    def _is_checked_importer(self, frame: FrameType | None) -> bool:
        while frame and str(frame.f_globals.get("__name__")).startswith(IMPORT_SYSTEM_NAMES):
            frame = frame.f_back
        if frame is None:
            return False
        is_captured = frame.f_globals.get("__name__") == "__main__"
        return is_captured or frame.f_code.co_filename.startswith(self._directories)

    def find_spec(self, name: str, path: Any, _target: Any = None) -> None:
        # A submodule is absent because of its library's version, which the manual states.
        is_unexpected = path is None and name not in self._expected_names
        if is_unexpected and self._is_checked_importer(sys._getframe(1)):
            self._unexpected_names.append(name)

    def _record_exception(self, _code: Any, _offset: int, error: BaseException) -> None:
        """Detects a handler in checked code that receives the failure of a library's import."""
        if isinstance(error, ImportError) and self._is_checked_importer(sys._getframe(1)):
            names = (x for x in list_missing_modules(error) if sys.modules.get(x) is None)
            self._unexpected_names += [x for x in names if x not in self._expected_names]

    def check_imports(self) -> None:
        if names := ", ".join(map(repr, dict.fromkeys(self._unexpected_names))):
            raise RuntimeError(
                f"the function continued without the module {names}, so its result could differ "
                "from the client's; accept the absence with "
                f"hashfold.accept_missing_modules({names})"
            )
