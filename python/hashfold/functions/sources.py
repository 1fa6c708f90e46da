"""Finds a Python function's source. The runtime cannot use the bytecode of another version."""

import __future__

import ast
import copy
import functools
import linecache
import symtable
import sys
import warnings
from collections.abc import Iterator
from types import CodeType, FunctionType
from typing import NamedTuple, TypeAlias

Definition: TypeAlias = ast.FunctionDef | ast.Lambda


class CaptureError(Exception):
    """The message says why a value cannot be captured."""


class Source(NamedTuple):
    # A definition without decorators, defaults and annotations, which were evaluated earlier.
    text: str
    # What the function reads from its closure, its module or the builtins.
    outer_names: list[str]
    attribute_names: list[str]
    imported_modules: list[str]
    # The variables whose attributes it assigns, or lists as with `vars`.
    reflected_names: set[str]
    # Its constants, of which `getattr` may take one for the name of an attribute.
    strings: set[str]


_sources: dict[tuple[CodeType, str, str], Source] = {}


def read_file(function: FunctionType) -> str:
    file_name = function.__code__.co_filename
    if file_name == "<string>" and sys.argv[0] == "-c":
        return sys.orig_argv[-len(sys.argv)]
    return "".join(linecache.getlines(file_name, function.__globals__))


def iterate_codes(code: CodeType) -> Iterator[CodeType]:
    yield code
    for constant in code.co_consts:
        if isinstance(constant, CodeType):
            yield from iterate_codes(constant)


@functools.lru_cache(maxsize=16)
def compile_file(text: str, flags: int) -> tuple[ast.Module, set[CodeType]]:
    """Compiles the whole file as an import does, and each statement as a notebook does."""
    codes: set[CodeType] = set()
    with warnings.catch_warnings(action="ignore"):
        tree = ast.parse(text)
        for body in [tree.body, *([statement] for statement in tree.body)]:
            code = compile(ast.Module(body, []), "", "exec", flags, dont_inherit=True)
            codes.update(iterate_codes(code))
    return tree, codes


def is_definition_of(node: Definition, code: CodeType) -> bool:
    if isinstance(node, ast.FunctionDef):
        first_line = min([node.lineno, *(item.lineno for item in node.decorator_list)])
        return (node.name, first_line) == (code.co_name, code.co_firstlineno)
    # One line may hold several lambdas.
    body = node.body
    start, end = (body.lineno, body.col_offset), (body.end_lineno, body.end_col_offset)
    spans = [
        ((line, column), (end_line, end_column))
        for line, end_line, column, end_column in code.co_positions()
        if end_column
    ]
    is_on_line = ("<lambda>", node.lineno) == (code.co_name, code.co_firstlineno)
    return is_on_line and bool(spans) and all(start <= a and b <= end for a, b in spans)


def find_definition(function: FunctionType) -> Definition:
    code = function.__code__
    if not (text := read_file(function)):
        raise CaptureError("its source is unavailable; define it in a file or a notebook")
    flags = code.co_flags & __future__.annotations.compiler_flag | ast.PyCF_ALLOW_TOP_LEVEL_AWAIT
    try:
        tree, codes = compile_file(text, flags)
    except SyntaxError as error:
        raise CaptureError(f"{code.co_filename} no longer compiles: {error}") from error
    if code not in codes:
        raise CaptureError(
            f"its code is not that of its source in {code.co_filename}, which was edited after "
            "the import, or rewritten as pytest does with `assert`"
        )
    nodes = (node for node in ast.walk(tree) if isinstance(node, Definition))
    if not (matches := [node for node in nodes if is_definition_of(node, code)]):
        raise CaptureError(f"{code.co_filename} has no `def` or `lambda` for it")
    return matches[-1]


def list_outer_names(table: symtable.SymbolTable) -> Iterator[str]:
    for child in table.get_children():
        for symbol in child.get_symbols():
            if symbol.is_declared_global() and symbol.is_assigned():
                raise CaptureError(f"it assigns to the global variable {symbol.get_name()!r}")
            if symbol.is_global():
                yield symbol.get_name()
        yield from list_outer_names(child)


def iterate_scope_nodes(node: ast.AST) -> Iterator[ast.AST]:
    """As `ast.walk`, but without the bodies of classes, for which the compiler resolves names."""
    yield node
    for child in ast.iter_child_nodes(node):
        if not (isinstance(node, ast.ClassDef) and isinstance(child, ast.stmt)):
            yield from iterate_scope_nodes(child)


def resolve_class_scope(definition: Definition, code: CodeType) -> None:
    """Spells out what the class statement of a method implies: `super` and private names."""
    *scopes, _ = code.co_qualname.split(".")
    pairs = zip(scopes, [*scopes[1:], ""], strict=False)
    class_names = [name for name, inner in pairs if "<" not in name + inner]
    for node in iterate_scope_nodes(definition) if class_names else ():
        match node:
            case ast.Call(ast.Name("super"), []):
                parameter = [*definition.args.posonlyargs, *definition.args.args][0]
                node.args = [ast.Name(name, ast.Load()) for name in ("__class__", parameter.arg)]
            case ast.Attribute(attr=name) if name.startswith("__") and not name.endswith("__"):
                node.attr = f"_{class_names[-1].lstrip('_')}{name}"


def read_source(function: FunctionType) -> Source:
    """A library may apply one function to each of many groups, and parsing takes milliseconds."""
    code = function.__code__
    key = (code, code.co_filename, code.co_qualname)
    if key not in _sources:
        _sources[key] = parse_source(function)
    return _sources[key]


def parse_source(function: FunctionType) -> Source:
    try:
        definition = copy.deepcopy(find_definition(function))
    except CaptureError:
        # The cached text is older than the function if its module was edited and reloaded.
        linecache.checkcache(function.__code__.co_filename)
        definition = copy.deepcopy(find_definition(function))
    definition.args.defaults = []
    definition.args.kw_defaults = [None] * len(definition.args.kwonlyargs)
    if isinstance(definition, ast.FunctionDef):
        definition.decorator_list = []
    attribute_names: set[str] = set()
    modules: set[str] = set()
    reflected_names: set[str] = set()
    strings: set[str] = set()
    resolve_class_scope(definition, function.__code__)
    for node in ast.walk(definition):
        match node:
            case (
                ast.Attribute(ast.Name(name), ctx=ast.Store() | ast.Del())
                | ast.Attribute(ast.Name(name), "__dict__")
                | ast.Call(ast.Name("vars" | "dir" | "setattr" | "delattr"), [ast.Name(name), *_])
            ):
                reflected_names.add(name)
        match node:
            case ast.arg():
                node.annotation = None
            case ast.FunctionDef():
                node.returns = None
            case ast.Attribute():
                attribute_names.add(node.attr)
            case ast.Constant(str(string)):
                strings.add(string)
            case ast.Import():
                modules.update(alias.name for alias in node.names)
            case ast.ImportFrom():
                modules.add("." * node.level + (node.module or ""))
    text = ast.unparse(definition)
    try:
        outer_names = set(list_outer_names(symtable.symtable(text, "", "exec")))
    except SyntaxError as error:
        raise CaptureError(f"it assigns to a variable of its closure: {error.msg}") from error
    return Source(
        text,
        sorted(outer_names),
        sorted(attribute_names),
        sorted(modules),
        reflected_names,
        strings,
    )
