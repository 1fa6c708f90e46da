"""Writes the state that captured values have outside their definitions, at the end of a script.

Encodings, annotations and docstrings are written only if a captured function names them. Otherwise
a step's hash would depend on how an input was stored, or on type hints and documentation.
"""

import abc
import inspect
from collections.abc import Iterator, Mapping
from types import FunctionType
from typing import TYPE_CHECKING, Any

import xarray as xr

from hashfold.functions import objects

if TYPE_CHECKING:
    from hashfold.functions.capture import ScriptWriter

ANNOTATION_READERS = frozenset(
    ["__annotations__", "annotation", "get_annotations", "get_type_hints", "return_annotation"]
)
# This entry of an encoding is the path of a file.
SOURCE_KEY = "source"


def create_uncaptured_entry(message: str, value_class: type) -> Any:
    """Runs in the sandbox. Neither `isinstance` nor xarray's copy of an encoding is a use of it."""
    entry = objects.create_uncaptured_type(message)
    kind: Any = type(entry)
    raise_error = kind.__getattribute__
    kind.__deepcopy__ = lambda *_: entry
    members = {"__class__": value_class, "__deepcopy__": kind.__deepcopy__}
    kind.__getattribute__ = lambda _, name: members[name] if name in members else raise_error()
    return entry


def write_encoding(writer: "ScriptWriter", target: str, encoding: Mapping[Any, Any]) -> None:
    for key, value in encoding.items():
        expression = None if key == SOURCE_KEY else writer.try_encode_value(value, may_mount=False)
        if expression is None:
            message = f"the encoding's entry {key!r} cannot be captured; pass it as an argument"
            class_name = next(filter(None, map(writer.find_class_name, type(value).__mro__)))
            function = writer.encode_value(create_uncaptured_entry)
            expression = f"{function}({writer.encode_value(message)}, {class_name})"
        writer.statements.append(f"{target}.encoding[{writer.encode_value(key)}] = {expression}")


def restore_encodings(writer: "ScriptWriter") -> None:
    for name, value in writer.list_variables():
        if type(value) in (xr.DataArray, xr.Dataset, xr.IndexVariable, xr.Variable):
            write_encoding(writer, name, value.encoding)
        # The constructors have copied their variables.
        if type(value) in (xr.DataArray, xr.Dataset):
            is_array = type(value) is xr.DataArray
            members = f"{name}.coords.variables" if is_array else f"{name}.variables"
            for key, variable in (value.coords if is_array else value).variables.items():
                write_encoding(writer, f"{members}[{writer.encode_value(key)}]", variable.encoding)


def restore_annotations(writer: "ScriptWriter") -> None:
    for name, value in writer.list_variables():
        is_own = type(value) is FunctionType and value.__globals__.get("__package__") != __package__
        if is_own and (annotations := objects.encode_annotations(writer, value)):
            writer.statements.append(f"{name}.__annotations__ = {annotations}")


def list_abstract_classes() -> list[type]:
    classes: dict[int, type] = {}
    pending: list[type] = [object]
    while pending:
        children: list[type] = type.__subclasses__(pending.pop())
        subclasses = [item for item in children if id(item) not in classes]
        classes.update((id(item), item) for item in subclasses)
        pending += subclasses
    return [item for item in classes.values() if issubclass(type(item), abc.ABCMeta)]


def list_registrations() -> Iterator[tuple[type, type]]:
    """Each abstract class with each of its virtual subclasses. No public function lists those."""
    for owner in list_abstract_classes():
        for reference in abc._get_dump(owner)[0]:  # type: ignore[attr-defined]
            if (member := reference()) is not None:
                bases = (base for base in inspect.getmro(owner) if isinstance(base, abc.ABCMeta))
                yield from ((base, member) for base in bases if base is not abc.ABC)


def restore_registrations(writer: "ScriptWriter") -> None:
    """Repeats the calls of `ABC.register` that concern a captured class."""
    if not any(isinstance(value, type) for _, value in writer.list_variables()):
        return
    statements = set()
    for base, member in list_registrations():
        if (writer.find_variable(base) or writer.find_variable(member)) and all(
            names := [writer.find_class_name(item) for item in (base, member)]
        ):
            statements.add(f"{names[0]}.register({names[1]})")
    writer.statements += sorted(statements)


def restore_class_attribute(writer: "ScriptWriter", attribute: str) -> None:
    for name, value in writer.list_variables():
        if isinstance(value, type) and (item := vars(value).get(attribute)):
            writer.statements.append(f"{name}.{attribute} = {writer.encode_value(item)}")


def restore_optional_state(writer: "ScriptWriter") -> None:
    if "encoding" in writer.used_names:
        restore_encodings(writer)
    if writer.used_names & ANNOTATION_READERS:
        restore_annotations(writer)
    if writer.used_names & {"__doc__", "getdoc"}:
        restore_class_attribute(writer, "__doc__")
    # Any earlier, each subclass would be abstract too, since it is created without its methods.
    restore_class_attribute(writer, "__abstractmethods__")
    restore_registrations(writer)
