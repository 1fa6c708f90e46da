"""Compares the variables of local packages with those that a step would have.

A new process imports the packages with a step's files and date, and runs the script that restores
their settings. Any variable that then differs from this process's would give the step a stale
value, whatever its type.
"""

import contextlib
import contextvars
import functools
import hashlib
import importlib
import itertools
import os
import pickle
import random
import re
import subprocess
import sys
import tempfile
import threading
import weakref
from collections.abc import Iterable, Iterator
from pathlib import Path
from types import (
    BuiltinFunctionType,
    CellType,
    CodeType,
    FunctionType,
    MappingProxyType,
    ModuleType,
)
from typing import Any, NamedTuple

import numpy as np
import pandas as pd
import xarray as xr

from hashfold.functions import import_environment, objects, optional_imports, packages
from hashfold.functions.sources import CaptureError

IMPLICIT_NAMES = re.compile(
    r"__(builtins|cached|conditional_annotations|file|loader|package|path|spec|warningregistry)__"
    r"|_(\w+_map|member_names|hashable_values|unhashable_values|inverted)_"
    f"|{objects.IMPLICIT_MEMBERS.pattern}"
)
STATELESS_TYPES = (type(threading.Lock()), type(threading.RLock()), *objects.BUILTIN_MEMBER_TYPES)
GENERATOR_TYPES = (np.random.Generator, np.random.RandomState, random.Random)
# Like other settings of libraries, their state is not captured, even if a package refers to them.
LIBRARY_SINGLETONS = {
    id(os.environ): "os.environ",
    id(vars(random)["_inst"]): "random",
    id(vars(np.random.mtrand)["_rand"]): "numpy.random",
}
# A step has none of the client's environment variables. The new process needs these to start.
INHERITED_VARIABLES = ("HOME", "LD_LIBRARY_PATH", "PATH", "PYTHONHOME", "SYSTEMROOT", "TMPDIR")
CHILD_SCRIPT = f"""\
import pickle, sys
sys.path, *arguments = pickle.load(sys.stdin.buffer)
import {__name__} as package_state
package_state.write_imported_state(*arguments)
"""

# A module's name, and then the `repr` of each attribute's name or dictionary's key.
VariablePath = tuple[str, ...]


class Variable(NamedTuple):
    # The left side of an assignment to it.
    target: str
    value: Any
    digest: bytes


def list_members(value: Any) -> dict[Any, Any]:
    if type(value) is dict:
        return dict(value)
    is_class = isinstance(value, type)
    return {
        name: member
        for name, member in sorted(vars(value).items())
        if not (IMPLICIT_NAMES.fullmatch(name) or (is_class and objects.is_generated(member)))
    }


class StateReader:
    """Digests are equal in two processes if the values are."""

    def __init__(self, package_names: Iterable[str]) -> None:
        self._package_names = set(package_names)
        # Each entry keeps its value, and so its `id`, in use.
        self._digests: dict[int, tuple[bytes, Any]] = {}

    def _is_local(self, value: Any) -> bool:
        return str(value.__module__).partition(".")[0] in self._package_names

    def _describe_function(self, function: FunctionType) -> Any:
        module_name = str(function.__globals__.get("__name__"))
        name = (function.__module__, function.__qualname__)
        has_local_source = module_name.partition(".")[0] in self._package_names
        if module_name == "functools" and "registry" in vars(function):
            # The closure of a `singledispatch` function has a cache, which each call can change.
            return name, vars(function)["registry"]
        if not (self._is_local(function) or has_local_source):
            is_installed = packages.find_distribution(module_name) is not None
            if not (is_installed or module_name.partition(".")[0] in sys.stdlib_module_names):
                # The script holds a copy of it, which is in another module.
                return function.__name__
            if "<locals>" not in function.__code__.co_qualname:
                return name
        # An empty cell precedes all others.
        empty_cell: Any = CellType()
        cells = [cell.cell_contents for cell in function.__closure__ or () if empty_cell < cell]
        defaults = (function.__defaults__, function.__kwdefaults__)
        # Lambdas have one name, and a step has the present source of a module that was edited.
        is_compared = has_local_source or function.__code__.co_name == "<lambda>"
        body = function.__code__ if is_compared else None
        return name, body, defaults, cells, vars(function)

    def _describe_value(self, value: Any) -> Any:
        """The parts of `value`."""
        kind = type(value)
        if id(value) in LIBRARY_SINGLETONS:
            return LIBRARY_SINGLETONS[id(value)]
        if kind in (dict, MappingProxyType):
            return list(value.items())
        if kind in (set, frozenset):
            return sorted(map(self.compute_digest, value))
        if kind is np.ndarray:
            elements = value.ravel().tolist() if value.dtype.hasobject else value.tobytes()
            return str(value.dtype), value.shape, elements
        if kind in (xr.Variable, xr.IndexVariable):
            return value.dims, value.attrs, value.data
        if kind is xr.DataArray:
            return value.name, value.variable, dict(value.coords.variables)
        if isinstance(value, ModuleType):
            return value.__name__
        if isinstance(value, type):
            if not self._is_local(value):
                return value.__name__, packages.find_distribution(value.__module__)
            is_variable = getattr(sys.modules[value.__module__], value.__name__, None) is value
            return value.__module__, value.__qualname__, is_variable or list_members(value)
        if kind is FunctionType:
            return self._describe_function(value)
        if kind is CodeType:
            return value.co_code, value.co_names, value.co_consts
        if kind is BuiltinFunctionType:
            return value.__module__, value.__name__, value.__self__
        if kind is contextvars.ContextVar:
            return repr(value).partition(" at ")[0], value.get(None)
        if isinstance(value, weakref.ref):
            return value()
        if isinstance(value, threading.local):
            return vars(value)
        if isinstance(value, STATELESS_TYPES):
            return getattr(value, "__qualname__", None)
        if isinstance(value, pd.DataFrame | pd.Series):
            # Their internal layout depends on how they were built.
            columns = value.items() if isinstance(value, pd.DataFrame) else [(value.name, value)]
            return value.index, [(name, str(x.dtype), x.array) for name, x in columns], value.attrs
        if isinstance(value, pd.api.extensions.ExtensionArray):
            return str(value.dtype), np.asarray(value), getattr(value, "categories", None)
        if isinstance(value, pd.Index):
            frequency = getattr(value, "freqstr", None)
            return list(value.names), str(value.dtype), frequency, np.asarray(value)
        if call := objects.describe_library_object(value):
            return call
        if self._is_local(kind):
            # Its own `__reduce__` or `__getstate__` may omit attributes.
            state: Any = object.__getstate__(value)
            slots = state[1] if type(state) is tuple else None
            members = list_members(value) if kind.__dictoffset__ else None
            return self._reduce_value(value), members, slots
        return self._reduce_value(value)

    def _reduce_value(self, value: Any) -> Any:
        try:
            reduction = value.__reduce_ex__(4)
        except (TypeError, pickle.PicklingError):
            # An address makes it differ, which is right for a state that cannot be read.
            return repr(value), os.getpid() if " at 0x" in repr(value) else None
        if isinstance(reduction, str):
            return reduction
        return [list(item) if isinstance(item, Iterator) else item for item in reduction]

    def compute_digest(self, value: Any) -> bytes:
        value = import_environment.find_original(value)
        kind = type(value)
        if id(value) in self._digests:
            return self._digests[id(value)][0]
        if value is None or kind in (bool, bytes, complex, float, int, str):
            return hashlib.sha256(value if kind is bytes else ascii(value).encode()).digest()
        self._digests[id(value)] = (b"cycle", value)
        parts = value if kind in (list, tuple) else [self._describe_value(value)]
        digest = hashlib.sha256(kind.__name__.encode() + b"".join(map(self.compute_digest, parts)))
        self._digests[id(value)] = (digest.digest(), value)
        return digest.digest()

    def _has_variables(self, path: VariablePath, value: Any) -> bool:
        """Whether the members of `value` can be assigned one by one."""
        kind: Any = type(value)
        if kind is dict:
            return all(type(key) in (int, str) for key in value)
        if isinstance(value, type):
            return path == (value.__module__, repr(value.__name__))
        return (
            self._is_local(kind)
            and kind.__new__ is object.__new__
            and not any("__slots__" in vars(base) for base in kind.__mro__)
        )

    def _list_variables(
        self, path: VariablePath, container: Any, expression: str, parent_ids: tuple[int, ...]
    ) -> Iterator[tuple[VariablePath, Variable]]:
        for key, value in list_members(container).items():
            child_path, summary = (*path, repr(key)), value
            has_variables = id(value) not in parent_ids and self._has_variables(child_path, value)
            if has_variables:
                summary = list(value) if type(value) is dict else type(value)
            target = f"{expression if type(container) is dict else f'vars({expression})'}[{key!a}]"
            target = f"{expression}.{key}" if isinstance(container, type) else target
            yield child_path, Variable(target, value, self.compute_digest(summary))
            if has_variables:
                yield from self._list_variables(child_path, value, target, (*parent_ids, id(value)))

    def read_variables(self, module_names: Iterable[str]) -> dict[VariablePath, Variable]:
        """A container precedes its members."""
        variables: dict[VariablePath, Variable] = {}
        for name in module_names:
            expression = f"import_module({name!a})"
            variables.update(self._list_variables((name,), sys.modules[name], expression, ()))
        return variables


class ImportedState(NamedTuple):
    """Of local packages in a new process."""

    digests: dict[VariablePath, bytes]
    # If some modules were hidden: by module and name, each variable's pickle, or `None`.
    pickles: dict[str, dict[str, bytes | None]]


def pickle_value(value: Any) -> bytes | None:
    # A value's own `__reduce__` may raise any error.
    with contextlib.suppress(Exception):
        return pickle.dumps(value)
    return None


def hide_module(name: str) -> None:
    """`name` may also be a member that a substitute lacks, such as `numba.stencil`."""
    parent_name, _, member_name = name.rpartition(".")
    if parent_name:
        with contextlib.suppress(ImportError):
            vars(importlib.import_module(parent_name)).pop(member_name, None)
    submodule_names = [item for item in [*sys.modules] if item.startswith(f"{name}.")]
    sys.modules.update(dict.fromkeys([name, *submodule_names]))  # type: ignore[arg-type]


def write_imported_state(
    script: str, module_names: list[str], hidden_names: tuple[str, ...], output_path: str
) -> None:
    """Runs in the new process. The modules `hidden_names` cannot be imported."""
    package_names = {name.partition(".")[0] for name in module_names}
    for name in hidden_names:
        hide_module(name)
    with import_environment.emulate_step(package_names):
        for name in module_names:
            with contextlib.suppress(*[ImportError] * bool(hidden_names)):
                importlib.import_module(name)
    exec(script, {})
    module_names = [name for name in module_names if name in sys.modules]
    variables = StateReader(package_names).read_variables(module_names)
    pickles = {
        module_name: {x: pickle_value(y) for x, y in [*vars(sys.modules[module_name]).items()]}
        for module_name in (module_names if hidden_names else ())
    }
    state = ImportedState({path: item.digest for path, item in variables.items()}, pickles)
    Path(output_path).write_bytes(pickle.dumps(state))


@functools.lru_cache(8)
def load_imported_state(
    script: str, module_names: tuple[str, ...], hidden_names: tuple[str, ...], _sources: object
) -> ImportedState:
    """`_sources`, the packages' contents and paths, is part of the cache's key."""
    environment = {name: os.environ[name] for name in INHERITED_VARIABLES if name in os.environ}
    with tempfile.TemporaryDirectory() as directory:
        output_path = Path(directory, "digests")
        process = subprocess.run(
            [sys.executable, *["-O"] * sys.flags.optimize, "-B", "-c", CHILD_SCRIPT],
            input=pickle.dumps((sys.path, script, module_names, hidden_names, str(output_path))),
            env=environment,
            capture_output=True,
            check=False,
        )
        if process.returncode != 0:
            reason = process.stderr.decode(errors="replace").strip().rpartition("\n")[2]
            raise CaptureError(f"importing {module_names[0]} in a new process failed: {reason}")
        state: ImportedState = pickle.loads(output_path.read_bytes())
    return state


def list_modules(local_packages: list[packages.Package]) -> tuple[str, ...]:
    names = {package.name for package in local_packages}
    return tuple(sorted(name for name in [*sys.modules] if name.partition(".")[0] in names))


def import_packages(
    script: str,
    local_packages: list[packages.Package],
    attempt_index: int = 0,
    hidden_names: tuple[str, ...] = (),
) -> ImportedState:
    """The state after an import and `script`. Each `attempt_index` has its own process."""
    module_names = list_modules(local_packages)
    paths = tuple(getattr(sys.modules[name], "__file__", None) for name in module_names)
    sources = (tuple(local_packages), paths, attempt_index)
    return load_imported_state(script, module_names, hidden_names, sources)


class Fallbacks(NamedTuple):
    """How local packages differ if they are imported without the accepted missing modules.

    A step must not get a flag such as `HAS_BOTTLENECK` from this process.
    """

    failed_modules: set[str]
    # The variables of modules that the import sets differently, and that are unchanged here.
    paths: set[VariablePath]
    pickles: dict[str, dict[str, bytes | None]]

    def covers_variable(self, path: VariablePath) -> bool:
        return path[0] in self.failed_modules or path[:2] in self.paths

    def replace_members(self, module_name: str, members: dict[str, Any]) -> dict[str, Any]:
        """`members`, as this process would have them without those modules."""
        replaced = {}
        for name in {**(pickles := self.pickles.get(module_name, {})), **members}:
            if (module_name, repr(name)) in self.paths:
                # Without a copy, the step keeps the value that its own import creates.
                with contextlib.suppress(Exception):
                    replaced[name] = pickle.loads(pickles.get(name) or b"")
            elif name in members:
                replaced[name] = members[name]
        return replaced


def list_differences(
    first: dict[VariablePath, bytes], second: dict[VariablePath, bytes]
) -> set[VariablePath]:
    """The variables of modules in which any digest differs."""
    return {path[:2] for path in first | second if first.get(path) != second.get(path)}


def find_fallbacks(local_packages: list[packages.Package]) -> Fallbacks:
    module_names, hidden_names = (
        list_modules(local_packages),
        optional_imports.list_hidden_modules(),
    )
    if not (module_names and hidden_names):
        return Fallbacks(set(), set(), {})
    variables = StateReader(item.name for item in local_packages).read_variables(module_names)
    current = {path: item.digest for path, item in variables.items()}
    imported = import_packages("", local_packages).digests
    reduced = import_packages("", local_packages, hidden_names=hidden_names)
    paths = list_differences(imported, reduced.digests) - list_differences(imported, current)
    return Fallbacks({*module_names} - reduced.pickles.keys(), paths, reduced.pickles)


def find_stale_variables(
    script: str, local_packages: list[packages.Package]
) -> dict[VariablePath, Variable | None]:
    """The outermost variables that `script` does not restore. `None` is a deleted one."""
    if not (module_names := list_modules(local_packages)):
        return {}
    variables = StateReader(item.name for item in local_packages).read_variables(module_names)
    digests = import_packages(script, local_packages).digests
    fallbacks = find_fallbacks(local_packages)
    stale: dict[VariablePath, Variable | None] = {}
    for path in itertools.filterfalse(fallbacks.covers_variable, variables | digests):
        variable = variables.get(path)
        is_stale = variable is None or variable.digest != digests.get(path)
        if is_stale and not any(path[:length] in stale for length in range(len(path))):
            stale[path] = variable
    return stale


def select_unseeded_generators(
    stale: dict[VariablePath, Variable | None], local_packages: list[packages.Package]
) -> set[VariablePath]:
    """The random generators among `stale` to which each import gives another state."""
    paths = {key for key, item in stale.items() if item and isinstance(item.value, GENERATOR_TYPES)}
    if not paths:
        return paths
    first, second = (import_packages("", local_packages, index).digests for index in range(2))
    return {path for path in paths if first.get(path) != second.get(path)}
