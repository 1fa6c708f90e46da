"""Writes classes, their instances and some objects of libraries into a script."""

import abc
import collections
import copyreg
import dataclasses
import datetime
import enum
import functools
import importlib
import inspect
import logging
import re
import types
import typing
import uuid
from collections.abc import Callable, Mapping
from types import (
    GetSetDescriptorType,
    MemberDescriptorType,
    MethodDescriptorType,
    MethodType,
    WrapperDescriptorType,
)
from typing import TYPE_CHECKING, Any

import cftime
import numpy as np
import pandas as pd
import xarray as xr

from hashfold.functions.sources import CaptureError

if TYPE_CHECKING:
    from hashfold.functions.capture import ScriptWriter

# The interpreter or a class decorator of the standard library sets these.
IMPLICIT_MEMBERS = re.compile(
    r"_abc_impl|__(abstractmethods|annotat\w+|classcell|dataclass_\w+"
    r"|dict|doc|firstlineno|match_args|module|orig_bases|parameters|slotnames|slots"
    r"|static_attributes|weakref)__"
)
FIELD_OPTIONS = ("default", "default_factory", "init", "repr", "hash", "compare", "kw_only")
DATACLASS_OPTIONS = ("init", "repr", "eq", "order", "unsafe_hash", "frozen")
# After Dask has pickled a dataclass, its fields hold copies of `dataclasses.MISSING`.
MISSING_TYPE = type(dataclasses.MISSING)
BUILTIN_METHOD_TYPES = (MethodDescriptorType, WrapperDescriptorType)
BUILTIN_MEMBER_TYPES = (GetSetDescriptorType, MemberDescriptorType, *BUILTIN_METHOD_TYPES)
REDUCTION_NAMES = (
    "__getnewargs__",
    "__getnewargs_ex__",
    "__getstate__",
    "__reduce__",
    "__reduce_ex__",
)
LRU_CACHE_TYPE = type(functools.cache(len))
# Each method that names an instance of its class is written within the previous one.
MAX_MEMBER_DEPTH = 16


def is_generated(member: Any) -> bool:
    """Whether the standard library wrote it, for a dataclass, a named tuple or an enumeration."""
    function = inspect.unwrap(getattr(member, "__func__", member))
    code = getattr(function, "__code__", None)
    if code is None:
        return isinstance(member, BUILTIN_MEMBER_TYPES)
    module_name = function.__globals__.get("__name__", "")
    is_standard = module_name in ("collections", "dataclasses", "enum")
    return is_standard or "__create_fn__" in code.co_qualname or "namedtuple_" in module_name


def create_uncaptured_type(message: str) -> Any:
    """Runs in the sandbox. It stands for a value that few programs use, so only a use fails."""

    def raise_error(*_: Any) -> Any:
        raise TypeError(message)

    names = ("__bool__", "__call__", "__eq__", "__getattribute__", "__hash__", "__repr__")
    return type("UncapturedType", (), dict.fromkeys(names, raise_error))()


def encode_uncaptured(writer: "ScriptWriter", subject: str) -> str:
    message = f"{subject} cannot be captured; see use_packages"
    return writer.encode_call(writer.encode_value(create_uncaptured_type), message)


def encode_annotation(writer: "ScriptWriter", annotation: Any, is_field: bool) -> str:
    # Each step would import a package for an attribute's annotation, which it hardly ever reads.
    try_encode_value = functools.partial(writer.try_encode_value, may_mount=is_field)
    origin = typing.get_origin(annotation)
    if type(annotation) is types.GenericAlias:
        if expression := try_encode_value((origin, annotation.__args__)):
            return f"types.GenericAlias(*{expression})"
    elif origin in (typing.Union, types.UnionType):
        members = tuple(None if item is types.NoneType else item for item in annotation.__args__)
        if expression := try_encode_value(members):
            return f"import_module('typing').Union[{expression}]"
    elif origin is None and (expression := try_encode_value(annotation)):
        return expression
    owner_name = "dataclass field" if is_field else "attribute"
    return encode_uncaptured(writer, f"the annotation of this {owner_name}")


def encode_annotations(writer: "ScriptWriter", owner: Any) -> str | None:
    try:
        annotations = inspect.get_annotations(owner).items()
    except NameError:
        return encode_uncaptured(writer, "an annotation with an undefined name")
    entries = [f"{name!r}: {encode_annotation(writer, x, False)}" for name, x in annotations]
    return f"{{{', '.join(entries)}}}" if entries else None


def encode_metadata(writer: "ScriptWriter", metadata: Mapping[Any, Any]) -> str:
    entries = []
    for key, value in metadata.items():
        expression = writer.try_encode_value(value) or encode_uncaptured(
            writer, "the metadata of this dataclass field"
        )
        entries.append(f"{writer.encode_value(key)}: {expression}")
    return f"{{{', '.join(entries)}}}"


def encode_base(writer: "ScriptWriter", cls: Any, base: Any) -> str:
    if base is not typing.Generic:
        return writer.encode_value(base)
    parameters = (
        writer.encode_call(writer.encode_value(type(x)), x.__name__) for x in cls.__parameters__
    )
    return f"{writer.encode_value(base)}[{', '.join(parameters)}]"


def call_without_subclass_hooks(bases: tuple[type, ...], create_class: Callable[[], Any]) -> Any:
    """Runs in the sandbox. The captured values have the effects of `__init_subclass__` already."""
    hooks = [(x, vars(x)["__init_subclass__"]) for x in bases if "__init_subclass__" in vars(x)]
    for base, _ in hooks:
        del base.__init_subclass__
    cls = create_class()
    for base, hook in hooks:
        base.__init_subclass__ = hook  # type: ignore[method-assign]
    return cls


def declare_subclass(writer: "ScriptWriter", cls: type, expression: str) -> str:
    """`expression` creates `cls`."""
    captured_bases = filter(writer.find_variable, cls.__mro__[1:])
    if bases := tuple(base for base in captured_bases if "__init_subclass__" in vars(base)):
        function = writer.encode_value(call_without_subclass_hooks)
        expression = f"{function}({writer.encode_value(bases)}, lambda: {expression})"
    return writer.declare_variable(id(cls), cls, expression)


def create_enumeration(name: str, bases: Any, members: Any, boundary: str | None) -> Any:
    """Runs in the sandbox. The functional interface takes only one mixin."""

    def add_members(namespace: Any) -> None:
        namespace["__module__"] = "__main__"
        for key, value in members:
            namespace[key] = value

    options = {"boundary": enum.FlagBoundary(boundary)} if boundary else {}
    return types.new_class(name, bases, options, add_members)


def encode_enumeration(writer: "ScriptWriter", cls: Any) -> str:
    *mixins, base = cls.__bases__
    members = tuple((name, item.value) for name, item in cls.__members__.items())
    boundary = getattr(cls, "_boundary_", None)
    if len(mixins) > 1 or boundary != getattr(base, "_boundary_", None):
        arguments = cls.__name__, cls.__bases__, members, boundary and boundary.value
        return writer.encode_call(writer.encode_value(create_enumeration), *arguments)
    factory = functools.partial(base, type=mixins[0]) if mixins else base
    return writer.encode_call(writer.encode_value(factory), cls.__name__, members)


def declare_class(writer: "ScriptWriter", cls: Any) -> tuple[str, list[str]]:
    """Returns its variable, and the names of the members that it has already."""
    if issubclass(cls, enum.Enum):
        # An enumeration's own `__new__` is kept under this name.
        names = ("__init__", "__new_member__", "_missing_")
        if any(not is_generated(getattr(cls, name)) for name in names if hasattr(cls, name)):
            raise CaptureError(
                "its enumeration has __init__, __new__ or _missing_; see use_packages"
            )
        own_names = [name for name in vars(cls) if re.fullmatch(r"_[^_]\w*_", name)]
        known_names = [*cls.__members__, *own_names, "__new__"]
        return declare_subclass(writer, cls, encode_enumeration(writer, cls)), known_names
    if cls.__bases__ == (tuple,) and hasattr(cls, "_fields"):
        # A program may have assigned them after `_field_defaults`.
        defaults = (is_generated(cls.__new__) and cls.__new__.__defaults__) or ()
        defaults = defaults[max(len(defaults) - len(cls._fields), 0) :]
        factory = functools.partial(collections.namedtuple, defaults=defaults)
        expression = writer.encode_call(writer.encode_value(factory), cls.__name__, cls._fields)
        return writer.declare_variable(id(cls), cls, expression), list(cls._fields)
    if type(cls) not in (type, abc.ABCMeta):
        raise CaptureError(f"it has the metaclass {type(cls).__name__}; see use_packages")
    bases = "".join(f"{encode_base(writer, cls, base)}, " for base in cls.__bases__)
    expression = f"types.new_class({cls.__name__!a}, ({bases}))"
    variable = declare_subclass(writer, cls, expression)
    if "__dataclass_fields__" not in vars(cls):
        return variable, []
    # `KW_ONLY` is an annotation without a field.
    field_names = (key for key in inspect.get_annotations(cls) if key in cls.__dataclass_fields__)
    fields = {name: cls.__dataclass_fields__[name] for name in field_names}
    annotations = {}
    for name, field in fields.items():
        if field._field_type is not dataclasses._FIELD_CLASSVAR:  # type: ignore[attr-defined]
            options = {key: getattr(field, key) for key in FIELD_OPTIONS}
            options = {k: item for k, item in options.items() if type(item) is not MISSING_TYPE}
            function = writer.encode_value(functools.partial(dataclasses.field, **options))
            metadata = encode_metadata(writer, field.metadata)
            writer.statements.append(f"{variable}.{name} = {function}(metadata={metadata})")
            annotations[name] = object if field in dataclasses.fields(cls) else dataclasses.InitVar
    options = {name: getattr(cls.__dataclass_params__, name) for name in DATACLASS_OPTIONS}
    decorator = writer.encode_value(functools.partial(dataclasses.dataclass, **options))
    writer.statements.append(f"{variable}.__annotations__ = {writer.encode_value(annotations)}")
    # The generated `__init__` calls this only if it exists by then.
    writer.statements += [f"{variable}.__post_init__ = None"] * ("__post_init__" in vars(cls))
    writer.statements.append(f"{decorator}({variable})")
    for name in (name for name, annotation in annotations.items() if annotation is object):
        expression = encode_annotation(writer, fields[name].type, is_field=True)
        field_type = f"{variable}.__dataclass_fields__[{name!r}].type"
        writer.statements.append(
            f"{field_type} = {variable}.__annotations__[{name!r}] = {expression}"
        )
    return variable, []


def find_library_method(writer: "ScriptWriter", cls: type, name: str, member: Any) -> str | None:
    """An expression for a method of a library that the body of `cls` may have assigned."""
    if issubclass(cls, enum.Enum):
        # The metaclass assigns these itself.
        is_default = member is getattr(cls.__bases__[-1], name, None)
        bases = (base for base in cls.__mro__[1:] if not writer.is_library_class(base))
        if name == "__reduce_ex__" or (is_default and all(name not in vars(x) for x in bases)):
            return None
        if getattr(member, "__module__", None) == "enum" and "<" not in member.__qualname__:
            return f"import_module('enum').{member.__qualname__}"
    if isinstance(member, BUILTIN_METHOD_TYPES):
        return f"{writer.encode_value(member.__objclass__)}.{member.__name__}"
    return None


def assign_member(writer: "ScriptWriter", cls: type, name: str, member: Any) -> None:
    variable = writer.find_variable(cls)
    if not (IMPLICIT_MEMBERS.fullmatch(name) or is_generated(member)):
        writer.path.append(name)
        writer.statements.append(f"{variable}.{name} = {writer.encode_value(member)}")
        if isinstance(member, functools.cached_property):
            writer.statements.append(f"vars({variable})[{name!r}].attrname = {name!r}")
        writer.path.pop()
    elif expression := find_library_method(writer, cls, name, member):
        writer.statements.append(f"{variable}.{name} = {expression}")


def assign_members(
    writer: "ScriptWriter", cls: type, is_selected: Callable[[str, Any], bool]
) -> None:
    """Assigns the selected members that `cls` still lacks."""
    while selected := [item for item in writer.pending_members[cls] if is_selected(*item)]:
        name, member = selected[0]
        writer.pending_members[cls] = [x for x in writer.pending_members[cls] if x[0] != name]
        writer.active_members.append((cls, name, member))
        assign_member(writer, cls, name, member)
        writer.active_members.pop()


def complete_methods(writer: "ScriptWriter", cls: type) -> None:
    """A method may name an instance or a subclass of `cls`, whose creation needs the others."""

    def is_needed(name: str, member: Any) -> bool:
        # The creation calls only special methods, and the methods that those name.
        is_callable = name.startswith("__") or name in writer.used_names
        is_shallow = len(writer.active_members) < MAX_MEMBER_DEPTH
        return hasattr(type(member), "__get__") and (is_shallow or is_callable)

    for owner, name, member in writer.active_members:
        # A function has its variable before the values that it names.
        if owner in cls.__mro__ and (variable := writer.find_variable(member)):
            statement = f"{writer.find_variable(owner)}.{name} = {variable}"
            writer.statements += [] if statement in writer.statements else [statement]
    for base in (base for base in cls.__mro__ if base in writer.pending_members):
        assign_members(writer, base, is_needed)


def encode_class(writer: "ScriptWriter", cls: type) -> str:
    for base in cls.__bases__:
        if not writer.is_library_class(base):
            writer.encode_value(base)
            complete_methods(writer, base)
    # A base may have named the class.
    if variable := writer.find_variable(cls):
        return variable
    variable, known_names = declare_class(writer, cls)
    writer.pending_members[cls] = [item for item in vars(cls).items() if item[0] not in known_names]
    assign_members(writer, cls, lambda *_: True)
    del writer.pending_members[cls]
    for name in ("__match_args__", "__slots__"):
        if type(vars(cls).get(name)) in (list, str, tuple):
            writer.statements.append(f"{variable}.{name} = {writer.encode_value(vars(cls)[name])}")
    if "__dataclass_fields__" not in vars(cls) and (annotations := encode_annotations(writer, cls)):
        writer.statements.append(f"{variable}.__annotations__ = {annotations}")
    for name, member in cls.__members__.items() if issubclass(cls, enum.Enum) else ():
        attributes = {key: x for key, x in vars(member).items() if not re.fullmatch("_.*_", key)}
        restore_attributes(writer, member, f"{variable}[{name!r}]", attributes)
    return variable


def find_owner(kind: type, name: str, is_selected: Callable[[type], bool] = bool) -> Any:
    """The first selected class that defines the member `name` of `kind`, or `None`."""
    return next((base for base in kind.__mro__ if name in vars(base) and is_selected(base)), None)


def has_own_member(writer: "ScriptWriter", kind: type, *names: str) -> bool:
    """Whether the user has written one of the members `names` of `kind`."""
    owners = ((name, find_owner(kind, name)) for name in names)
    return any(
        owner and not (writer.is_library_class(owner) or is_generated(vars(owner)[name]))
        for name, owner in owners
    )


def encode_base_method(writer: "ScriptWriter", kind: type, name: str) -> str:
    """The library's method, since an override may convert values that are already converted."""
    return f"{writer.encode_value(find_owner(kind, name, writer.is_library_class))}.{name}"


def call_base_method(writer: "ScriptWriter", value: Any, name: str) -> Any:
    """Calls the library's method of `value` in this process."""
    return getattr(find_owner(type(value), name, writer.is_library_class), name)(value)


def restore_attributes(
    writer: "ScriptWriter", value: Any, expression: str, attributes: Mapping[str, Any]
) -> None:
    """Bypasses the descriptors of the class of `value`, except those of its slots."""
    for name, item in attributes.items():
        is_slot = isinstance(inspect.getattr_static(type(value), name, None), MemberDescriptorType)
        target = (
            f"object.__setattr__({expression}, " if is_slot else f"vars({expression}).__setitem__("
        )
        writer.path.append(name)
        writer.statements.append(f"{target}{name!r}, {writer.encode_value(item)})")
        writer.path.pop()


def read_attributes(writer: "ScriptWriter", value: Any) -> dict[str, Any]:
    """Omits the slots of a library's class, whose layout the runtime may not have."""
    state: Any = object.__getstate__(value)
    attributes, slots = state if isinstance(state, tuple) else (state, {})
    owners = {name: find_owner(type(value), name) for name in slots}
    own_slots = {name: slots[name] for name in slots if not writer.is_library_class(owners[name])}
    return {**(attributes or {}), **own_slots}


def initialize_base(base: Any, value: Any, arguments: tuple[Any, ...]) -> None:
    """Runs in the sandbox, where `base` may have an `__init__` that it lacks in the client."""
    if base.__init__ is not object.__init__:
        base.__init__(value, *arguments)


def encode_instance(writer: "ScriptWriter", value: Any) -> str:
    """Follows the protocol of `pickle`."""
    kind = type(value)
    class_expression = writer.encode_value(kind)
    complete_methods(writer, kind)
    if isinstance(value, enum.Enum):
        return writer.encode_call(class_expression, value.value)
    try:
        reduction: Any = value.__reduce_ex__(4)
    except TypeError as error:
        raise CaptureError(f"it cannot be copied: {error}") from None
    if isinstance(reduction, str):
        raise CaptureError(f"it is the global object {reduction}")
    parts: Any = list(reduction) + [None] * 3
    factory, arguments, state, items, entries = parts[:5]
    is_customized = has_own_member(writer, kind, *REDUCTION_NAMES)
    is_plain = factory is copyreg.__newobj__  # type: ignore[attr-defined]
    is_constructed = factory is kind and not is_customized
    # The built-in reductions call the overrides of these methods, which may convert the elements.
    if not is_customized and has_own_member(writer, kind, "__iter__", "items"):
        items = items and call_base_method(writer, value, "__iter__")
        entries = entries and call_base_method(writer, value, "items")
        if isinstance(value, set | frozenset):
            arguments = ([*call_base_method(writer, value, "__iter__")],)
    if find_owner(kind, "__reduce__") is collections.Counter and not is_customized:
        arguments, entries = ({},), call_base_method(writer, value, "items")
    if find_owner(kind, "__reduce__") is np.ndarray and not is_customized:
        expression = writer.encode_call("numpy.ndarray.view", np.asarray(value), kind)
        state = None
    elif is_constructed or (is_plain and not is_customized):
        constructor = encode_base_method(writer, kind, "__new__")
        if is_plain and issubclass(kind, tuple) and hasattr(kind, "_fields"):
            arguments = kind, tuple(tuple.__iter__(value))
        expression = writer.encode_call(constructor, *[kind] * is_constructed, *arguments)
    else:
        name = f"{class_expression}.__new__" if is_plain else writer.encode_value(factory)
        expression = writer.encode_call(name, *arguments)
    # The class may have named the instance, which then has a variable already.
    if variable := writer.find_variable(value):
        return variable
    variable = writer.declare_variable(id(value), value, expression)

    def call_method(name: str, *arguments: Any) -> None:
        is_own = is_customized or not find_owner(kind, name, writer.is_library_class)
        method = f"{class_expression}.{name}" if is_own else encode_base_method(writer, kind, name)
        writer.statements.append(writer.encode_call(method, value, *arguments))

    if is_constructed and find_owner(kind, "__init__", writer.is_library_class) is not object:
        call_method("__init__", *arguments)
    elif is_constructed:
        base = find_owner(kind, "__new__", writer.is_library_class)
        function = writer.encode_value(initialize_base)
        writer.statements.append(writer.encode_call(function, base, value, arguments))
    for item in items or ():
        call_method("append", item)
    for entry in entries or ():
        call_method("__setitem__", *entry)
    set_state = getattr(kind, "__setstate__", None)
    # One in C may have a state besides the attributes.
    has_native_state = isinstance(set_state, MethodDescriptorType) and type(state) is tuple
    if set_state and (has_native_state or not is_generated(set_state)):
        if state is not None:
            writer.statements.append(writer.encode_call(f"{variable}.__setstate__", state))
        return variable
    # The `__reduce__` of some built-in classes omits the attributes.
    if set_state or (state is None and not is_customized):
        state = read_attributes(writer, value)
    for attributes in state if isinstance(state, tuple) else [state]:
        restore_attributes(writer, value, variable, attributes or {})
    return variable


def format_numba_type(item: Any) -> str:
    """As in the text of a signature. An array's number of dimensions is omitted."""
    kinds: Any = importlib.import_module("numba.core.types")
    if isinstance(item, kinds.Array):
        return f"{format_numba_type(item.dtype)}[:]"
    if isinstance(item, kinds.BaseTuple):
        return f"Tuple([{', '.join(map(format_numba_type, item))}])"
    if isinstance(item, kinds.Optional):
        return f"optional({format_numba_type(item.type)})"
    if isinstance(item, kinds.Omitted):
        return "Omitted"
    item = kinds.unliteral(item)
    # Numba converts no value of another type, such as a list or a record.
    return (
        str(item) if isinstance(item, kinds.Boolean | kinds.NoneType | kinds.Number) else "pyobject"
    )


def describe_numba_function(value: Any) -> tuple[Any, ...] | None:
    if hasattr(value, "py_func"):
        # Without explicit signatures, it can compile, and lists only those of earlier calls.
        signatures = [
            f"{format_numba_type(item.return_type)}({', '.join(map(format_numba_type, item.args))})"
            for item in (() if value._can_compile else value.nopython_signatures)
        ]
        local_types = {name: format_numba_type(item) for name, item in value.locals.items()}
        return (call_decorator, "jit", (signatures, local_types), value.py_func)
    if type(value).__name__ == "DUFunc":
        # Without explicit signatures, `types` lists only those of earlier calls.
        loops = [item.split("->") for item in value.types] if value._frozen else []
        signatures = [", ".join(pd.api.types.pandas_dtype(c).name for c in b + a) for a, b in loops]
        return (call_decorator, "vectorize", (signatures,), value._dispatcher.py_func)
    if type(value).__name__ == "GUFunc" and value._frozen:
        codes = [item.replace("->", "") for item in value.types]
        # A parameter without core dimensions may be declared as a scalar or as an array.
        suffixes = ["[:]" * hasattr(item, "ndim") for item in value.gufunc_builder._sigs[0].args]
        signatures = [
            ", ".join(
                pd.api.types.pandas_dtype(x).name + y for x, y in zip(item, suffixes, strict=True)
            )
            for item in codes
        ]
        arguments = (signatures, value.signature)
        return (call_decorator, "guvectorize", arguments, value.gufunc_builder.py_func)
    return None


def call_decorator(name: str, arguments: tuple[Any, ...], function: Any) -> Any:
    import numba

    return getattr(numba, name)(*arguments)(function)


def create_aware_time(time: Any, offset: Any, name: str) -> Any:
    return time.replace(tzinfo=datetime.timezone(offset, name))


def create_frame(columns: Any, index: Any, series: list[Any], attributes: Any) -> Any:
    frame = pd.DataFrame(dict(enumerate(series)), pd.RangeIndex(len(index)))
    frame.columns, frame.index, frame.attrs = columns, index, attributes
    return frame


def create_series(values: Any, index: Any, name: Any, attributes: Any) -> Any:
    series = pd.Series(values, index, values.dtype, name)
    series.attrs = attributes
    return series


def describe_indexes(item: xr.DataArray | xr.Dataset) -> dict[Any, Any]:
    """How the indexes differ from those that a constructor creates, for `restore_indexes`.

    By a coordinate's name: its `MultiIndex`, or else whether it has an index.
    """
    indexes: dict[Any, Any] = {}
    for name, variable in item.coords.variables.items():
        index = item.xindexes.get(name)
        if isinstance(index, xr.indexes.PandasMultiIndex):
            indexes |= {name: index.index} if name == index.dim else {}
        elif index is None and variable.dims == (name,):
            indexes[name] = False
        elif isinstance(index, xr.indexes.PandasIndex) and variable.dims != (name,):
            indexes[name] = True
    return indexes


def restore_indexes(item: Any, indexes: dict[Any, Any]) -> Any:
    """Runs in the sandbox."""
    for name, index in indexes.items():
        if isinstance(index, bool):
            item = item.set_xindex(name) if index else item.drop_indexes(name)
            continue
        coordinates = xr.Coordinates.from_pandas_multiindex(index, name)
        for key, variable in coordinates.variables.items():
            variable.attrs = item[key].attrs
        item = item.drop_vars(list(coordinates)).assign_coords(coordinates)
    return item


def create_dataset(indexes: dict[Any, Any], *arguments: Any) -> Any:
    return restore_indexes(xr.Dataset(*arguments), indexes)


def call_with_indexes(function: Any, indexes: list[dict[Any, Any]], *arguments: Any) -> Any:
    return function(*map(restore_indexes, arguments, indexes))


def describe_pandas_object(value: Any) -> tuple[Any, ...] | None:
    """As `describe_library_object`. The runtime's pandas may have another internal layout."""
    kind: Any = type(value)
    if kind is pd.DataFrame:
        series = [pd.Series(column.array, dtype=column.dtype) for _, column in value.items()]
        return create_frame, value.columns, value.index, series, value.attrs
    if kind is pd.RangeIndex:
        return kind, value.start, value.stop, value.step, None, False, value.name
    if kind is pd.MultiIndex:
        return kind, list(value.levels), list(value.codes), None, list(value.names)
    if kind in (pd.DatetimeIndex, pd.TimedeltaIndex) and isinstance(value.dtype, np.dtype):
        return functools.partial(kind, freq=value.freqstr, name=value.name), value.to_numpy()
    if kind in (pd.CategoricalIndex, pd.Index, pd.Series):
        values = value.to_numpy() if isinstance(value.dtype, np.dtype) else value.array
        if kind is pd.Series:
            return create_series, values, value.index, value.name, value.attrs
        dtype = value.dtype if isinstance(value.dtype, np.dtype) else None
        return functools.partial(
            pd.Index, dtype=dtype, name=value.name, tupleize_cols=False
        ), values
    if kind is pd.Categorical:
        return kind.from_codes, value.codes, value.categories, value.ordered
    if isinstance(value, pd.api.extensions.ExtensionArray) and (
        value.dtype.kind in "biuf" or isinstance(value.dtype, pd.StringDtype)
    ):
        return pd.array, value.to_numpy(object, na_value=None), value.dtype.name
    return None


def describe_library_object(value: Any) -> tuple[Any, ...] | None:
    """A function that creates a copy of `value`, and its arguments."""
    kind: Any = type(value)
    if kind is MethodType:
        return MethodType, value.__func__, value.__self__
    if kind in (classmethod, staticmethod):
        return kind, value.__func__
    if kind is property:
        return property, value.fget, value.fset, value.fdel
    if kind is functools.cached_property:
        return kind, value.func
    if kind is LRU_CACHE_TYPE:
        return functools.lru_cache, value.__wrapped__, value.cache_parameters()["typed"]
    if kind in (logging.Logger, logging.RootLogger):
        return logging.getLogger, value.name
    if kind is re.Pattern:
        return re.compile, value.pattern, int(value.flags)
    if kind is uuid.UUID:
        return kind, value.hex
    if kind is datetime.datetime and type(value.tzinfo) is datetime.timezone:
        return create_aware_time, value.replace(tzinfo=None), value.utcoffset(), value.tzname()
    if kind is collections.defaultdict:
        return kind, value.default_factory, dict(value)
    if kind in (collections.Counter, collections.OrderedDict):
        return kind, dict(value)
    if kind is xr.Dataset:
        fields = (dict(value.data_vars.variables), dict(value.coords.variables), value.attrs)
        return create_dataset, describe_indexes(value), *fields
    if isinstance(value, cftime.datetime):
        names = ("year", "month", "day", "hour", "minute", "second", "microsecond")
        calendar = {"calendar": value.calendar} if kind is cftime.datetime else {}
        factory = functools.partial(kind, has_year_zero=value.has_year_zero, **calendar)
        return factory, *(getattr(value, name) for name in names)
    if kind.__module__.partition(".")[0] == "pandas":
        return describe_pandas_object(value)
    if kind.__module__.startswith("numba."):
        return describe_numba_function(value)
    return None
