"""Writes a value, with all the code and data that it reaches, as a Python script.

The script is the value's identity: it is an input of each step, so it decides the computation
hashes. It holds no path, line number, address or hash order, and anything that it cannot hold is
refused. Libraries are only named, since the runtime's hash covers them. So are the
members of mounted `packages`.
"""

import abc
import base64
import contextlib
import datetime
import enum
import functools
import importlib.util
import math
import os
import sys
import sysconfig
from collections.abc import Sequence
from types import FunctionType, MethodType, ModuleType, SimpleNamespace
from typing import Any, NamedTuple

import numpy as np
import xarray as xr
from numpy.lib.array_utils import byte_bounds

from hashfold.arrays.array import LazyArray
from hashfold.errors import UnsupportedOperationError
from hashfold.functions import objects, optional_imports, optional_state, package_state, packages
from hashfold.functions.runtime import ABSENT_MODULES, LIBRARY_NAMES
from hashfold.functions.sources import CaptureError, read_source

# Every byte of this affects the hashes of users' steps.
PRELUDE = """\
import base64, builtins, datetime, functools, linecache, numpy, types, xarray
from importlib import import_module
def define_function(text, file_name, compile):
    linecache.cache[file_name] = (len(text), None, text.splitlines(True), file_name)
    scope, names = {"__name__": "__main__"}, {}
    exec(compile("_ = " * text.startswith("lambda") + text, file_name, "exec"), scope, names)
    return names.popitem()[1]
def decode_array(text, dtype, shape):
    return numpy.ndarray(shape, dtype, bytearray(base64.b64decode(text)))
"""
# A step fails after an access that the stand-in cannot answer, even if the error is caught.
MODULE_PRELUDE = """\
capture_errors = []
def raise_capture_error(message=None):
    if message:
        capture_errors.append(RuntimeError(message))
    if capture_errors:
        raise capture_errors[-1]
def create_view(buffer, offset, strides, values):
    view = numpy.ndarray(values.shape, values.dtype, buffer, offset, strides)
    view[...] = values
    return view
def create_module(members, absent_names):
    class Module:
        def __getattribute__(self, name):
            if name in members:
                return members[name]
            if name in absent_names:
                raise AttributeError(f"the module has no attribute {name!r}")
            if name == "__class__":
                return types.ModuleType
            raise_capture_error(f"{name!r} was not captured: write module.NAME for each attribute")
        def __dir__(self):
            raise_capture_error("a module cannot be listed: write module.NAME for each attribute")
        def __setattr__(self, name, value=None):
            raise_capture_error(f"the module's attribute {name!r} cannot be changed")
        __delattr__ = __setattr__
    return Module()
"""
# These reach variables whose names the source does not show.
DYNAMIC_BUILTINS = ("__import__", "eval", "exec", "globals")
# Their compiled functions do not say which module exports them.
EXPORTING_MODULES = ("numpy", "numpy.random", "scipy.special", "scipy.stats")
# These export the built-in classes that `builtins` lacks, such as `NoneType` and `dict_keys`.
BUILTIN_TYPE_MODULES = ("types", "_collections_abc")


def is_library(module_name: str) -> bool:
    package = module_name.partition(".")[0]
    if package not in sys.stdlib_module_names:
        return package in LIBRARY_NAMES
    # A user's file may have the name of a standard module.
    path = getattr(sys.modules.get(package), "__file__", None)
    if package not in sys.modules and (spec := importlib.util.find_spec(package)):
        path = spec.origin if spec.has_location else None
    return path is None or path.startswith(sysconfig.get_path("stdlib"))


def is_extended_precision(dtype: np.dtype[Any]) -> bool:
    """The runtime's `longdouble` has another format than this machine's."""
    return dtype.char in "gG"


def group_shared_arrays(arrays: dict[str, Any]) -> list[list[str]]:
    """The names of arrays that share memory, in an order that does not depend on addresses."""
    groups = {name: {name} for name in arrays}
    spans = sorted((*byte_bounds(array), name) for name, array in arrays.items())
    open_spans: list[tuple[int, str]] = []
    for start, end, name in spans:
        open_spans = [span for span in open_spans if span[0] > start]
        for _, other in open_spans:
            if other not in groups[name] and np.shares_memory(arrays[name], arrays[other]):
                merged = groups[name] | groups[other]
                groups.update(dict.fromkeys(merged, merged))
        open_spans.append((end, name))
    return sorted(
        sorted(group) for name, group in groups.items() if len(group) > 1 and name == min(group)
    )


def find_library_name(value: Any, other_modules: Sequence[str] = EXPORTING_MODULES) -> str | None:
    """An expression for a library's function or class, by its shortest and so most stable path."""
    parts = str(getattr(value, "__module__", "")).split(".")
    module_names = [".".join(parts[:count]) for count in range(1, len(parts) + 1)]
    own_name = getattr(value, "__name__", None)
    # In the runtime, `numpy.int32` is the index type.
    if value is np.int32 or value is np.uint32:
        own_name = "intc" if value is np.int32 else "uintc"
    for module_name in filter(is_library, [*module_names, *other_modules]):
        members = vars(sys.modules[module_name]) if module_name in sys.modules else {}
        if names := [name for name, member in members.items() if member is value]:
            return f"import_module({module_name!r}).{own_name if own_name in names else min(names)}"
    return None


def is_plain_data(value: Any) -> bool:
    """A path is not, since it depends on the machine."""
    if type(value) in (list, tuple, set, frozenset):
        return all(map(is_plain_data, value))
    if type(value) is dict:
        return all(map(is_plain_data, value.items()))
    if type(value) is str:
        return not os.path.isabs(value)
    if isinstance(value, np.ndarray | np.generic):
        return value.dtype.kind in "biufmM" and not is_extended_precision(value.dtype)
    return value is None or type(value) in (bool, float, int)


def is_definition(name: Any, value: Any) -> bool:
    """Whether `def`, `class` or `import` would have bound `value` to `name`."""
    return callable(value) and getattr(value, "__name__", None) == name


def is_local_member(value: Any) -> bool:
    return packages.is_local_package(str(value.__module__).partition(".")[0])


def is_own_function(value: Any) -> bool:
    """Whether it is from the user's script or modules, and so from no package."""
    if type(value) is not FunctionType or is_local_member(value):
        return False
    module_name = value.__globals__.get("__name__", "")
    if module_name not in sys.modules or packages.is_local_package(module_name.partition(".")[0]):
        return False
    return not (is_library(module_name) or packages.find_distribution(module_name))


def apply_setting(current: Any, setting: Any) -> Any:
    """Runs in the sandbox. `setting` is `(value,)` or `(kind, member_settings, is_complete)`.

    An object is updated in place, since a default argument may refer to it.
    """
    if len(setting) == 1:
        return setting[0]
    kind, member_settings, is_complete = setting
    if kind is type:
        for name, item in member_settings.items():
            setattr(current, name, apply_setting(vars(current).get(name), item))
        return current
    if type(current) is not kind:
        if not is_complete:
            return current
        current = kind.__new__(kind)
    members = current if kind is dict else vars(current)
    for name, item in member_settings.items():
        members[name] = apply_setting(members.get(name), item)
    return current


def import_modules(names: Sequence[str]) -> None:
    """Runs in the sandbox. A module that cannot be imported fails only where it is used."""
    for name in names:
        with contextlib.suppress(ImportError):
            importlib.import_module(name)


class Script(NamedTuple):
    text: str
    # The packages that it imports, for `packages.load_packages`.
    package_names: set[str]
    # Of the functions that it defines, except this package's own.
    sources: list[str]


class ScriptWriter:
    """With `mounts_installed`, it names the members of installed packages instead of copying."""

    def __init__(self, mounts_installed: bool = False) -> None:
        self._mounts_installed = mounts_installed
        self.package_names: set[str] = set()
        self.statements: list[str] = []
        self.sources: list[str] = []
        # The variable of each value that has one, and the value, which keeps its `id` in use.
        self._variables: dict[object, tuple[str, Any]] = {}
        # The names through which the current value was reached.
        self.path: list[str] = []
        # The attributes, outer variables and strings that the sources of the user's functions name.
        self.used_names: set[str] = set()
        # Of each class that is being written, the names and values of the members that it lacks.
        self.pending_members: dict[type, list[tuple[str, Any]]] = {}
        # The members that are being written, with their classes and names.
        self.active_members: list[tuple[type, str, Any]] = []

    def _import_package(self, module_name: str) -> bool:
        """Whether the module is in a mounted package, which the script then needs."""
        if is_library(module_name):
            return False
        if name := packages.find_package(module_name, self._mounts_installed):
            self.package_names.add(name)
        return name is not None

    def is_library_class(self, cls: type) -> bool:
        return is_library(cls.__module__)

    def _is_own_module(self, value: Any) -> bool:
        return isinstance(value, ModuleType) and not self._can_import(value.__name__)

    def _can_import(self, module_name: str) -> bool:
        return is_library(module_name) or self._import_package(module_name)

    def _find_package_name(self, value: Any) -> str | None:
        """An expression for a function or class that a mounted package exports."""
        module_name = getattr(value, "__module__", None)
        name = getattr(value, "__qualname__", None) or getattr(value, "__name__", None)
        if not (isinstance(module_name, str) and isinstance(name, str)):
            return None
        member = sys.modules.get(module_name)
        for part in name.split("."):
            member = getattr(member, part, None)
        if member is not value or not self._import_package(module_name):
            return None
        # A substitute has no submodules.
        if (package := module_name.partition(".")[0]) in packages.SUBSTITUTE_NAMES:
            module_name = package
        return f"import_module({module_name!r}).{name}"

    def find_variable(self, value: Any) -> str | None:
        return self._variables[id(value)][0] if id(value) in self._variables else None

    def list_variables(self) -> list[tuple[str, Any]]:
        return [*self._variables.values()]

    def find_class_name(self, cls: type) -> str | None:
        """An expression for `cls` if the script has it, or can name it without another package."""
        if (variable := self.find_variable(cls)) is not None:
            return variable
        if self.is_library_class(cls):
            if ABSENT_MODULES.match(cls.__module__):
                return None
            return find_library_name(cls) or find_library_name(cls, BUILTIN_TYPE_MODULES)
        package = packages.find_package(cls.__module__, self._mounts_installed)
        return self._find_package_name(cls) if package in self.package_names else None

    def _load_local_packages(self) -> list[packages.Package]:
        mounted = packages.load_packages(self.package_names)
        return [item for item in mounted if packages.is_local_package(item.name)]

    def restore_settings(self) -> None:
        """Copies the variables of local packages, and others' `OPTIONS`."""
        local_packages = self._load_local_packages()
        local_names = {item.name for item in local_packages}
        fallbacks = package_state.find_fallbacks(local_packages)
        modules = {x: y for x, y in [*sys.modules.items()] if x not in fallbacks.failed_modules}
        # An import may define subclasses or register plugins, so the order is this process's.
        if names := tuple(name for name in modules if name.partition(".")[0] in local_names):
            self.statements.append(self.encode_call(self.encode_value(import_modules), names))
        for module_name, module in sorted(modules.items()):
            package = module_name.partition(".")[0]
            target = f"vars(import_module({module_name!r}))"
            members = getattr(module, "__dict__", {})
            if package in local_names:
                members = fallbacks.replace_members(module_name, members)
                if variables := self._describe_members(members, module_name, ()):
                    function = self.encode_value(apply_setting)
                    setting = self.encode_value((dict, variables, True))
                    self.statements.append(f"{function}({target}, {setting})")
            elif package in self.package_names and type(members.get("OPTIONS")) is dict:
                options = {key: x for key, x in members["OPTIONS"].items() if is_plain_data(x)}
                if options:
                    encoded_options = self.encode_value(options)
                    self.statements.append(f"{target}['OPTIONS'].update({encoded_options})")

    def assign_variable(
        self, path: package_state.VariablePath, variable: package_state.Variable | None
    ) -> None:
        self.path = [name.strip("'") for name in path]
        if variable is None:
            raise CaptureError("it was deleted, or its module was edited and not reloaded")
        self.statements.append(f"{variable.target} = {self.encode_value(variable.value)}")
        self.path = []

    def restore_stale_variables(self) -> None:
        """Copies local packages' variables that `restore_settings` leaves stale, or fails."""
        if not (local_packages := self._load_local_packages()):
            return
        # Its script lacks the function, so one comparison serves all functions.
        settings = ScriptWriter(self._mounts_installed)
        settings.package_names.update(self.package_names)
        settings.restore_settings()
        stale = package_state.find_stale_variables(settings.join_statements(), local_packages)
        unseeded = package_state.select_unseeded_generators(stale, local_packages)
        for path, variable in stale.items():
            if variable is not None and path in unseeded:
                subject = f"the random generator {'.'.join(path)}, which has no seed,"
                expression = objects.encode_uncaptured(self, subject.replace("'", ""))
                self.statements.append(f"{variable.target} = {expression}")
                continue
            self.assign_variable(path, variable)
            settings.assign_variable(path, variable)
        stale = package_state.find_stale_variables(settings.join_statements(), local_packages)
        for path in (path for path in stale if path not in unseeded):
            self.path = [name.strip("'") for name in path]
            raise CaptureError(
                "it differs from its value after the import, and cannot be copied; "
                "set it in the package's source, or pass the value as an argument; "
                "if its module was edited, reload that"
            )

    def join_statements(self, *last_statements: str) -> str:
        return "\n".join([PRELUDE + MODULE_PRELUDE, *self.statements, *last_statements])

    def _describe_members(
        self, members: Any, module_name: str, parent_ids: tuple[int, ...]
    ) -> dict[Any, Any]:
        """The settings among `members`. Without `parent_ids`, they are a module's variables."""
        settings = {}
        for name, value in list(members.items()):
            if not is_plain_data(name) or str(name).startswith("__") or id(value) in parent_ids:
                continue
            setting = None
            if parent_ids or is_own_function(value) or not is_definition(name, value):
                setting = self._describe_setting(value, module_name, (*parent_ids, id(value)))
            elif type(value) in (type, abc.ABCMeta) and value.__module__ == module_name:
                attributes = {key: x for key, x in vars(value).items() if not is_definition(key, x)}
                attributes = self._describe_members(attributes, module_name, (id(value),))
                setting = (type, attributes, True) if attributes else None
            if setting is not None:
                settings[name] = setting
        return settings

    def _describe_setting(self, value: Any, module_name: str, parent_ids: tuple[int, ...]) -> Any:
        """An argument for `apply_setting`, or `None` to keep the value that the import creates."""
        kind: Any = type(value)
        if is_plain_data(value) or is_own_function(value):
            return (value,)
        if callable(value) and (find_library_name(value) or self._find_package_name(value)):
            return (value,)
        if kind is not dict and not (is_local_member(kind) and self._find_package_name(kind)):
            return None
        if isinstance(value, enum.Enum):
            return (value,)
        # Any other base class in C has state outside `__dict__`.
        if kind is not dict and (kind.__new__ is not object.__new__ or not kind.__dictoffset__):
            return None
        members = value if kind is dict else vars(value)
        settings = self._describe_members(members, module_name, parent_ids)
        return kind, settings, len(settings) == len(members)

    def declare_variable(self, key: object, value: Any, expression: str) -> str:
        name = f"value_{len(self._variables)}"
        self._variables[key] = (name, value)
        self.statements.append(f"{name} = {expression}")
        return name

    def _import_submodules(self, package: ModuleType, attribute_names: Sequence[str]) -> None:
        """`package.module` is defined only after that module was imported."""
        for name in attribute_names:
            if module := sys.modules.get(f"{package.__name__}.{name}"):
                self.statements.append(f"import_module({module.__name__!r})")
                self._import_submodules(module, attribute_names)

    def _encode_members(self, members: dict[str, Any], attribute_names: Sequence[str]) -> str:
        items = []
        for name, value in members.items():
            self.path.append(name)
            if isinstance(value, ModuleType) and self._import_package(value.__name__):
                self._import_submodules(value, attribute_names)
            expression = (
                self._encode_module(value, attribute_names)
                if self._is_own_module(value)
                else self.encode_value(value)
            )
            items.append(f"{name!r}: {expression}")
            self.path.pop()
        return f"{{{', '.join(items)}}}"

    def _encode_module(self, module: ModuleType, attribute_names: Sequence[str]) -> str:
        """Only the attributes that the function names."""
        key = (id(module), tuple(attribute_names))
        if key not in self._variables:
            members = {name: vars(module)[name] for name in attribute_names if name in vars(module)}
            absent_names = tuple(name for name in attribute_names if not hasattr(module, name))
            target = self.declare_variable((key, "members"), module, "{}")
            self.declare_variable(key, module, f"create_module({target}, {absent_names!r})")
            encoded_members = self._encode_members(members, attribute_names)
            self.statements.append(f"{target}.update({encoded_members})")
        return self._variables[key][0]

    def _encode_function(self, function: FunctionType) -> str:
        source = read_source(function)
        module_name = function.__globals__.get("__name__", "")
        is_in_package = self._import_package(module_name)
        for name in source.imported_modules:
            if not (is_in_package if name.startswith(".") else self._can_import(name)):
                raise CaptureError(f"it imports {name!r} in its body; import it outside")
        if "__subclasses__" in source.attribute_names and not is_in_package:
            raise CaptureError("it calls __subclasses__, but only named classes are captured")
        cells = dict(zip(function.__code__.co_freevars, function.__closure__ or (), strict=True))
        members = {}
        for name in source.outer_names:
            if name in cells:
                try:
                    members[name] = cells[name].cell_contents
                except ValueError:
                    raise CaptureError(f"its variable {name!r} has no value yet") from None
            elif name in function.__globals__ and not is_in_package:
                members[name] = function.__globals__[name]
            elif name in DYNAMIC_BUILTINS and not is_in_package:
                raise CaptureError(f"it calls {name}, so its source does not show what it uses")
        for name, value in members.items():
            if name in source.reflected_names and self._is_own_module(value):
                raise CaptureError(
                    f"it lists or assigns the attributes of the module {name!r}; "
                    f"read each as {name}.NAME, and pass other values as arguments"
                )
        file_name = f"{function.__code__.co_name.strip('<>')}:{len(self._variables)}"
        # The sandbox rebinds `compile` to widen indexes, which this package's adapters do not need.
        is_adapter = function.__globals__.get("__package__") == __package__
        if not is_adapter:
            self.used_names.update(source.attribute_names, source.outer_names, source.strings)
            self.sources.append(source.text)
        compiler = "builtins.compile" if is_adapter else "compile"
        definition = f"define_function({source.text!r}, {file_name!r}, {compiler})"
        variable = self.declare_variable(id(function), function, definition)
        if is_in_package:
            self.statements.append(
                f"{variable}.__globals__.update(vars(import_module({module_name!r})))"
            )
        if function.__name__ != function.__code__.co_name:
            self.statements.append(f"{variable}.__name__ = {function.__name__!a}")
        for field, values in [("__globals__", members), ("__dict__", vars(function))]:
            if values:
                encoded_values = self._encode_members(values, source.attribute_names)
                self.statements.append(f"{variable}.{field}.update({encoded_values})")
        for field in ("__defaults__", "__kwdefaults__"):
            if defaults := getattr(function, field):
                self.statements.append(f"{variable}.{field} = {self.encode_value(defaults)}")
        return variable

    def encode_call(self, name: str, *arguments: Any) -> str:
        return f"{name}({', '.join(map(self.encode_value, arguments))})"

    def try_encode_value(self, value: Any, may_mount: bool = True) -> str | None:
        """Returns `None`, and leaves the script unchanged, if `value` cannot be captured or loaded.

        Without `may_mount`, that includes a `value` that needs another installed package.
        """
        state = ([*self.statements], {**self._variables}, {*self.package_names}, [*self.path])
        source_count = len(self.sources)
        members = {**self.pending_members}, [*self.active_members]
        with contextlib.suppress(CaptureError):
            expression = self.encode_value(value)
            text = "".join([*self.statements[len(state[0]) :], expression])
            is_loadable = not any(map(ABSENT_MODULES.match, text.split("import_module('")[1:]))
            new_names = self.package_names - state[2]
            if is_loadable and (may_mount or all(map(packages.is_local_package, new_names))):
                return expression
        self.statements[:], self._variables, self.package_names, self.path = state
        self.pending_members, self.active_members = members
        del self.sources[source_count:]
        return None

    def _encode_array(self, array: Any) -> str:
        if array.dtype.kind == "O":
            items = self.encode_value(array.ravel().tolist())
            return f"numpy.fromiter({items}, object).reshape({array.shape})"
        is_changed = is_extended_precision(array.dtype)
        if array.dtype.kind not in "biufcmMSU" or is_changed:
            raise CaptureError(f"arrays of dtype {array.dtype} are not supported")
        if np.isfortran(array):
            return f"{self._encode_array(array.T)}.T"
        text = base64.b64encode(array.tobytes())
        return self.encode_call("decode_array", text, array.dtype.str, array.shape)

    def _encode_mutable(self, value: Any) -> str | None:
        kind = type(value)
        if kind is list:
            return f"[{', '.join(map(self.encode_value, value))}]"
        if kind is dict:
            return self.encode_call("dict", tuple(value.items()))
        if kind in (set, frozenset):
            # The order of a set, and so of any declarations, differs between processes.
            items = sorted(value, key=lambda item: capture_value(item, "set element", False).text)
            return self.encode_call(kind.__name__, tuple(items))
        if kind is np.ndarray:
            return self._encode_array(value)
        if kind is SimpleNamespace:
            return f"types.SimpleNamespace(**{self._encode_members(vars(value), ())})"
        if kind is functools.partial:
            arguments = self.encode_value((value.func, *value.args))
            return f"functools.partial(*{arguments}, **{self._encode_members(value.keywords, ())})"
        if kind is np.vectorize:
            fields = (
                value.pyfunc,
                value.otypes,
                None,
                value.excluded,
                value.cache,
                value.signature,
            )
            return self.encode_call("numpy.vectorize", *fields)
        if kind in (xr.Variable, xr.IndexVariable):
            return self.encode_call("xarray.Variable", value.dims, value.data, value.attrs)
        if kind is xr.DataArray:
            fields = (value.data, dict(value.coords.variables), value.dims, value.name, value.attrs)  # type: ignore[assignment]
            expression = self.encode_call("xarray.DataArray", *fields)
            if indexes := objects.describe_indexes(value):
                function = self.encode_value(objects.restore_indexes)
                return f"{function}({expression}, {self.encode_value(indexes)})"
            return expression
        return None

    def restore_shared_memory(self) -> None:
        """Makes the copies of arrays that share memory views of one buffer again."""
        arrays = {name: item for name, item in self._variables.values() if type(item) is np.ndarray}
        indexes = {text.partition(" = ")[0]: index for index, text in enumerate(self.statements)}
        declarations: list[str] = []
        for names in group_shared_arrays(arrays):
            # Pointers have another size in the runtime, so a write must fail instead.
            if any(arrays[name].dtype.hasobject for name in names):
                self.statements += [f"{name}.flags.writeable = False" for name in names]
                continue
            starts, ends = zip(*(byte_bounds(arrays[name]) for name in names), strict=True)
            buffer = f"buffer_{len(declarations)}"
            declarations.append(f"{buffer} = bytearray({max(ends) - min(starts)})")
            for name in names:
                array, values = arrays[name], self.statements[indexes[name]].partition(" = ")[2]
                layout = f"{buffer}, {array.ctypes.data - min(starts)}, {array.strides}"
                self.statements[indexes[name]] = f"{name} = create_view({layout}, {values})"
        self.statements[:0] = declarations

    def encode_value(self, value: Any) -> str:
        """Returns an expression, and adds the statements that it needs."""
        kind = type(value)
        if id(value) in self._variables:
            return self._variables[id(value)][0]
        if value is None or value is ... or kind in (bool, int, range):
            return repr(value)
        if kind in (str, bytes):
            return ascii(value)
        # A container finds NaN only by its identity.
        if value is np.nan or value is math.nan:
            return "numpy.nan" if value is np.nan else "import_module('math').nan"
        if kind is float:
            return repr(value) if math.isfinite(value) else f"float('{value}')"
        if kind is complex:
            return self.encode_call("complex", value.real, value.imag)
        if kind is tuple:
            return f"({''.join(f'{self.encode_value(item)}, ' for item in value)})"
        if kind is slice:
            return self.encode_call("slice", value.start, value.stop, value.step)
        if kind in (datetime.date, datetime.timedelta) or (
            kind is datetime.datetime and value.tzinfo is None
        ):
            return repr(value)
        if isinstance(value, np.generic):
            return f"{self._encode_array(np.asarray(value))}[()]"
        if isinstance(value, np.dtype) and value.kind != "V":
            return self.encode_call("numpy.dtype", value.str)
        if isinstance(value, ModuleType) and self._can_import(value.__name__):
            return self.encode_call("import_module", value.__name__)
        if isinstance(value, LazyArray):
            raise CaptureError("it is a lazy array; pass it as an argument, or compute it first")
        if (expression := self._encode_mutable(value)) is not None:
            # A function in the value may have named the value, which then has a variable already.
            if id(value) in self._variables:
                return self._variables[id(value)][0]
            return self.declare_variable(id(value), value, expression)
        if callable(value) and (
            expression := find_library_name(value) or self._find_package_name(value)
        ):
            return expression
        if kind is FunctionType:
            return self._encode_function(value)
        if kind is MethodType and getattr(value.__self__, value.__name__, None) == value:
            return f"{self.encode_value(value.__self__)}.{value.__name__}"
        if call := objects.describe_library_object(value):
            expressions = list(map(self.encode_value, call))
            expression = f"{expressions[0]}({', '.join(expressions[1:])})"
            return self.find_variable(value) or self.declare_variable(id(value), value, expression)
        module_name = (value if isinstance(value, type) else kind).__module__
        if is_library(module_name):
            description = "a class" if isinstance(value, type) else f"of type {kind.__qualname__}"
            raise CaptureError(f"it is {description}, which docs/functions.md does not list")
        if not isinstance(value, type):
            return objects.encode_instance(self, value)
        if packages.find_distribution(module_name) and "<locals>" not in value.__qualname__:
            raise CaptureError(f"its package {module_name.partition('.')[0]} cannot be mounted")
        return objects.encode_class(self, value)


def capture_value(value: Any, name: str, checks_packages: bool = True) -> Script:
    """A script that sets the variable `root` to a copy of `value`. `name` is for errors.

    Importing a package can take seconds in each step, so its functions are copied if possible.
    """
    for mounts_installed in (False, True):
        writer = ScriptWriter(mounts_installed)
        try:
            expression = writer.encode_value(value)
            text, sources = writer.join_statements(expression), writer.sources
            names = optional_imports.find_used_packages(text, sources, writer.package_names)
            writer.package_names = names
            if writer.package_names:
                writer.restore_settings()
                if checks_packages:
                    writer.restore_stale_variables()
            optional_state.restore_optional_state(writer)
            break
        except (CaptureError, RecursionError) as error:
            reason = "it contains itself" if isinstance(error, RecursionError) else str(error)
            subject = " -> ".join([name, *writer.path[:20]])
    else:
        raise UnsupportedOperationError(f"cannot capture {subject}: {reason}")
    writer.restore_shared_memory()
    text = writer.join_statements(f"root = {expression}\n")
    return Script(text, writer.package_names, writer.sources)


def write_script(value: Any, name: str) -> str:
    return capture_value(value, name).text
