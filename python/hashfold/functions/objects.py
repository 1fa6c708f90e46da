"""Writes classes, their instances and some objects of libraries into a script."""

import abc
import collections
import copyreg
import dataclasses
import datetime
import enum
import functools
import inspect
import logging
import re
import uuid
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
from hashfold.functions.substitutes.numba import detect_overflow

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
BUILTIN_MEMBER_TYPES = (
    GetSetDescriptorType,
    MemberDescriptorType,
    MethodDescriptorType,
    WrapperDescriptorType,
)
LRU_CACHE_TYPE = type(functools.cache(len))


def is_generated(member: Any) -> bool:
    """Whether the standard library wrote it, for a dataclass, a named tuple or an enumeration."""
    function = inspect.unwrap(getattr(member, "__func__", member))
    code = getattr(function, "__code__", None)
    if code is None:
        return isinstance(member, BUILTIN_MEMBER_TYPES)
    module_name = function.__globals__.get("__name__", "")
    is_standard = module_name in ("collections", "dataclasses", "enum")
    return is_standard or "__create_fn__" in code.co_qualname or "namedtuple_" in module_name


def declare_class(writer: "ScriptWriter", cls: Any) -> tuple[str, list[str]]:
    """Returns its variable, and the names of the members that it has already."""
    if issubclass(cls, enum.Enum):
        if any(not is_generated(getattr(cls, name)) for name in ("__init__", "_missing_")):
            raise CaptureError("its enumeration has __init__ or _missing_; see use_packages")
        *mixins, base = cls.__bases__
        members = tuple((name, item.value) for name, item in cls.__members__.items())
        factory = functools.partial(base, type=mixins[0]) if mixins else base
        expression = writer.encode_call(writer.encode_value(factory), cls.__name__, members)
        own_names = [name for name in vars(cls) if re.fullmatch(r"_[^_]\w*_", name)]
        known_names = [*cls.__members__, *own_names, "__new__"]
        return writer.declare_variable(id(cls), cls, expression), known_names
    if cls.__bases__ == (tuple,) and hasattr(cls, "_fields"):
        defaults = tuple(cls._field_defaults.values())
        factory = functools.partial(collections.namedtuple, defaults=defaults)
        expression = writer.encode_call(writer.encode_value(factory), cls.__name__, cls._fields)
        return writer.declare_variable(id(cls), cls, expression), list(cls._fields)
    if type(cls) not in (type, abc.ABCMeta):
        raise CaptureError(f"it has the metaclass {type(cls).__name__}; see use_packages")
    expression = writer.encode_call("types.new_class", cls.__name__, cls.__bases__)
    # A base may have named the class, which then has a variable already.
    variable = writer.find_variable(cls) or writer.declare_variable(id(cls), cls, expression)
    if "__dataclass_fields__" not in vars(cls):
        return variable, []
    fields = {name: cls.__dataclass_fields__[name] for name in inspect.get_annotations(cls)}
    annotations = {}
    for name, field in fields.items():
        if field._field_type is not dataclasses._FIELD_CLASSVAR:  # type: ignore[attr-defined]
            options = {key: getattr(field, key) for key in FIELD_OPTIONS}
            options = {k: item for k, item in options.items() if type(item) is not MISSING_TYPE}
            factory = writer.encode_value(functools.partial(dataclasses.field, **options))
            writer.statements.append(f"{variable}.{name} = {factory}()")
            annotations[name] = object if field in dataclasses.fields(cls) else dataclasses.InitVar
    options = {name: getattr(cls.__dataclass_params__, name) for name in DATACLASS_OPTIONS}
    decorator = writer.encode_value(functools.partial(dataclasses.dataclass, **options))
    writer.statements.append(f"{variable}.__annotations__ = {writer.encode_value(annotations)}")
    # The generated `__init__` calls this only if it exists by then.
    writer.statements += [f"{variable}.__post_init__ = None"] * ("__post_init__" in vars(cls))
    writer.statements.append(f"{decorator}({variable})")
    return variable, []


def encode_class(writer: "ScriptWriter", cls: type) -> str:
    variable, known_names = declare_class(writer, cls)
    for name, member in list(vars(cls).items()):
        if not (name in known_names or IMPLICIT_MEMBERS.fullmatch(name) or is_generated(member)):
            writer.path.append(name)
            writer.statements.append(f"{variable}.{name} = {writer.encode_value(member)}")
            if isinstance(member, functools.cached_property):
                writer.statements.append(f"vars({variable})[{name!r}].attrname = {name!r}")
            writer.path.pop()
    return variable


def encode_instance(writer: "ScriptWriter", value: Any) -> str:
    """Follows the protocol of `pickle`."""
    kind = type(value)
    class_expression = writer.encode_value(kind)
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
    is_plain = factory is copyreg.__newobj__  # type: ignore[attr-defined]
    name = f"{class_expression}.__new__" if is_plain else writer.encode_value(factory)
    expression = writer.encode_call(name, *arguments)
    # The class may have named the instance, which then has a variable already.
    if variable := writer.find_variable(value):
        return variable
    variable = writer.declare_variable(id(value), value, expression)
    for item in items or ():
        writer.statements.append(writer.encode_call(f"{variable}.append", item))
    for entry in entries or ():
        writer.statements.append(writer.encode_call(f"{variable}.__setitem__", *entry))
    if hasattr(kind, "__setstate__") and not is_generated(kind.__setstate__):
        if state is not None:
            writer.statements.append(writer.encode_call(f"{variable}.__setstate__", state))
        return variable
    plain_state: Any = object.__getstate__(value) if hasattr(kind, "__setstate__") else state
    for attributes in plain_state if isinstance(plain_state, tuple) else [plain_state]:
        for name, item in (attributes or {}).items():
            writer.path.append(name)
            writer.statements.append(writer.encode_call("object.__setattr__", value, name, item))
            writer.path.pop()
    return variable


def describe_numba_function(value: Any) -> tuple[Any, ...] | None:
    if hasattr(value, "py_func"):
        return (detect_overflow, value.py_func)
    if type(value).__name__ == "DUFunc":
        # Without explicit signatures, `types` lists only those of earlier calls.
        loops = [item.split("->") for item in value.types] if value._frozen else []
        signatures = [", ".join(pd.api.types.pandas_dtype(c).name for c in b + a) for a, b in loops]
        return (call_decorator, "vectorize", (signatures,), value._dispatcher.py_func)
    if type(value).__name__ == "GUFunc" and value._frozen:
        codes = [item.replace("->", "") for item in value.types]
        signatures = [", ".join(pd.api.types.pandas_dtype(c).name for c in item) for item in codes]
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
        return kind, dict(value.data_vars.variables), dict(value.coords.variables), value.attrs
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
