"""Refuses a function whose code would continue without a module that only the client has.

An *optional import* is one whose failure the code may catch, or a probe such as `find_spec`. The
client finds them in the sources, and no step depends on which of them it has installed. A step
fails after a failed import that this search has missed. See `import_checks`.
"""

import ast
import functools
import importlib.util
import io
import re
import sys
import warnings
import zipfile
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path
from typing import NamedTuple

from hashfold.errors import InvalidInputError, UnsupportedOperationError
from hashfold.functions import packages
from hashfold.functions.runtime import ABSENT_MODULES, TOP_LEVEL_MODULES

# Their results are tested without their optional modules, or those of their dependencies.
TESTED_DISTRIBUTIONS = ("cf-xarray", "dask", "pint", "xclim", "xsdba", *packages.SUBSTITUTE_NAMES)
# These raise an error for an absent module, and the probes return a value.
IMPORT_FUNCTIONS = frozenset(["__import__", "attempt_import", "import_module", "resolve_name"])
METADATA_FUNCTIONS = frozenset(["distribution", "metadata", "version"])
PROBE_FUNCTIONS = frozenset(
    ["find_loader", "find_spec", "get_loader", "import_optional_dependency", "module_available"]
)
# No handler of only other built-in classes catches an `ImportError`.
CATCHING_NAMES = ("BaseException", "Exception", "ImportError", "ModuleNotFoundError")
MODULE_NAME = re.compile(r"[A-Za-z_]\w*(\.\w+)*")
SCRIPT_IMPORT = re.compile(r"import_module\('([\w.]+)'\)([\w.]*)")
# The importer's name for a captured function.
SCRIPT_NAME = "__main__"

_accepted_names: set[str] = set()


def accept_missing_modules(*names: str) -> None:
    """Lets functions run although their steps lack these modules, which this process has.

    Their packages then behave as where the modules are not installed.
    """
    for name in names:
        if not (isinstance(name, str) and MODULE_NAME.fullmatch(name)):
            raise InvalidInputError(f"{name!r} is not the name of a module")
    _accepted_names.update(names)


class Use(NamedTuple):
    """An import of the module `name`, or a call of the function `name`."""

    name: str
    is_guarded: bool
    # The constant arguments of a call.
    strings: tuple[str, ...] = ()


class Scope:
    """The top level of a module, or the body of a function, which callers know by `names`."""

    def __init__(self, *names: str) -> None:
        self.names = names
        self.imports: list[Use] = []
        self.calls: list[Use] = []
        # The variables and attributes that it names.
        self.references: set[str] = set()
        # Whether it runs only if other code names it.
        self.needs_reference = False
        # Whether it imports a module whose name is no constant.
        self.has_computed_import = False


def get_last_name(node: ast.AST | None) -> str:
    return str(getattr(node, "attr", getattr(node, "id", "")))


def may_catch_import_error(node: ast.expr | None) -> bool:
    if isinstance(node, ast.Tuple):
        return any(map(may_catch_import_error, node.elts))
    name = get_last_name(node)
    return name in CATCHING_NAMES or not hasattr(sys.modules["builtins"], name)


def is_swallowing_handler(handler: ast.ExceptHandler) -> bool:
    exits = (ast.Break, ast.Continue, ast.Return)
    has_exit = any(isinstance(node, exits) for node in ast.walk(handler))
    is_raised = isinstance(handler.body[-1], ast.Raise) and not has_exit
    return may_catch_import_error(handler.type) and not is_raised


def is_suppression(item: ast.withitem) -> bool:
    call = item.context_expr
    is_suppress = isinstance(call, ast.Call) and "suppress" in get_last_name(call.func)
    return is_suppress and any(map(may_catch_import_error, getattr(call, "args", ())))


def is_never_true(test: ast.expr) -> bool:
    return get_last_name(test) == "TYPE_CHECKING" or ast.unparse(test) == "__name__ == '__main__'"


def may_register(statement: ast.stmt) -> bool:
    """Whether a module's top-level `statement` may change what other modules do."""
    match statement:
        case ast.ClassDef(bases=[_, *_]) | ast.Expr(ast.Call()):
            return True
        case ast.Assign([ast.Attribute() | ast.Subscript()]):
            return True
    return bool(getattr(statement, "decorator_list", ()))


class SourceImports:
    """The imports and calls of one source. `package` is the base of its relative imports."""

    def __init__(self, source: str | bytes, package: str) -> None:
        self._package = package
        self.scopes = [Scope()]
        try:
            with warnings.catch_warnings(action="ignore"):
                tree = ast.parse(source)
        except (SyntaxError, ValueError):
            # The step cannot import it either.
            tree = ast.Module([], [])
        nodes = [*ast.walk(tree)]
        self._aliases = {x.asname: x.name for x in nodes if isinstance(x, ast.alias) and x.asname}
        self.strings = self._list_strings(nodes)
        self.has_side_effects = any(map(may_register, tree.body))
        self._visit_nodes(tree.body, self.scopes[0], False)

    @staticmethod
    def _list_strings(nodes: Iterable[ast.AST]) -> tuple[str, ...]:
        values = (node.value for node in nodes if isinstance(node, ast.Constant))
        return tuple(x for x in values if isinstance(x, str) and MODULE_NAME.fullmatch(x))

    def _resolve_name(self, name: str) -> str:
        try:
            return importlib.util.resolve_name(name, self._package)
        except ImportError:
            return self._package

    def _add_call(self, node: ast.Call, scope: Scope, is_guarded: bool) -> None:
        name = self._aliases.get(name := get_last_name(node.func), name)
        arguments = [*node.args, *(item.value for item in node.keywords)]
        scope.calls.append(Use(name, is_guarded, self._list_strings(arguments)))
        if name not in IMPORT_FUNCTIONS | METADATA_FUNCTIONS | PROBE_FUNCTIONS or not arguments:
            return
        match arguments[0]:
            case ast.Constant(str(module_name)):
                is_probe = name in PROBE_FUNCTIONS
                # The name of a distribution has hyphens where that of its module has underscores.
                module_name = module_name.replace("-", "_")
                scope.imports.append(Use(self._resolve_name(module_name), is_guarded or is_probe))
            case ast.JoinedStr([ast.Constant(str(prefix)), *_]) if "." in prefix:
                module_name = self._resolve_name(prefix.rpartition(".")[0] or ".")
                scope.imports.append(Use(module_name, is_guarded))
            case _ if name not in METADATA_FUNCTIONS:
                scope.has_computed_import = True

    def _visit_nodes(
        self, nodes: Iterable[ast.AST], scope: Scope, is_guarded: bool, class_name: str = ""
    ) -> None:
        # A long chain of operators would exceed the recursion limit.
        pending = [*nodes]
        while pending:
            match node := pending.pop():
                case ast.FunctionDef() | ast.AsyncFunctionDef():
                    is_constructor = node.name in ("__init__", "__new__", "__post_init__")
                    names = [class_name if is_constructor else node.name]
                    # A decorator's wrapper may catch the function's errors.
                    names += [
                        f"@{get_last_name(getattr(x, 'func', x))}" for x in node.decorator_list
                    ]
                    self.scopes.append(inner := Scope(*names))
                    is_implicit = class_name or node.decorator_list or node.name.startswith("__")
                    inner.needs_reference = not is_implicit
                    self._visit_nodes(node.body, inner, False)
                    # A call of the outer function may run the inner one.
                    scope.calls += [Use(node.name, False)] if scope.names else []
                    continue
                case ast.ClassDef():
                    self._visit_nodes(node.body, scope, is_guarded, node.name)
                    continue
                case ast.If(test) if is_never_true(test):
                    pending += node.orelse
                    continue
                case ast.Try() | ast.TryStar() if any(map(is_swallowing_handler, node.handlers)):
                    self._visit_nodes(node.body, scope, True, class_name)
                    pending += [*node.handlers, *node.orelse, *node.finalbody]
                    continue
                case ast.With(items) if any(map(is_suppression, items)):
                    self._visit_nodes(node.body, scope, True, class_name)
                    continue
                case ast.Import(aliases):
                    scope.imports += [Use(alias.name, is_guarded) for alias in aliases]
                case ast.ImportFrom(module, aliases, level):
                    base = self._resolve_name("." * level + (module or ""))
                    scope.imports += [Use(f"{base}.{item.name}", is_guarded) for item in aliases]
                case ast.Name(name) | ast.Attribute(_, name):
                    scope.references.update([name, self._aliases.get(name, name)])
                case ast.Call():
                    self._add_call(node, scope, is_guarded)
            pending += ast.iter_child_nodes(node)


scan_source = functools.lru_cache(4096)(SourceImports)


@functools.lru_cache(64)
def list_module_paths(archive: bytes) -> dict[str, str]:
    """By the module's name."""
    paths = (
        path for path in zipfile.ZipFile(io.BytesIO(archive)).namelist() if path.endswith(".py")
    )
    return {path[:-3].removesuffix("/__init__").replace("/", "."): path for path in paths}


@functools.lru_cache(4096)
def scan_module(archive: bytes, name: str) -> SourceImports:
    path = list_module_paths(archive)[name]
    source = zipfile.ZipFile(io.BytesIO(archive)).read(path)
    return scan_source(source, path.rpartition("/")[0].replace("/", "."))


def list_prefixes(name: str) -> Iterator[str]:
    parts = name.split(".")
    return (".".join(parts[:length]) for length in range(1, len(parts) + 1))


class ImportSearch:
    """Follows the imports of a script through the `mounted` packages, without running any.

    A guard also covers what the guarded code imports, and the functions of the names that it calls.
    """

    def __init__(self, mounted: Sequence[packages.Package]) -> None:
        self._owners = {name: item for item in mounted for name in list_module_paths(item.archive)}
        self._top_level_names = {name.partition(".")[0] for name in self._owners}
        self._sources: dict[object, tuple[str, SourceImports]] = {}
        self._visits: set[tuple[Scope, bool, bool]] = set()
        self._guarded_calls: set[str] = set()
        self.references: set[str] = set()
        self._call_strings: dict[str, set[str]] = defaultdict(set)
        # By each module that the step lacks, a module that imports it.
        self.optional_importers: dict[str, str] = {}
        self.required_importers: dict[str, str] = {}
        self.has_computed_import = False
        self.searched_packages: set[str] = set()

    def _find_missing_module(self, name: str) -> str | None:
        """The prefix of `name` that the step lacks."""
        top_level_name, *members = name.split(".")
        if top_level_name in packages.SUBSTITUTE_NAMES and top_level_name in self._top_level_names:
            substitute = importlib.import_module(f"{__package__}.substitutes.{top_level_name}")
            is_present = members in ([], ["*"]) or hasattr(substitute, members[0])
            return None if is_present else f"{top_level_name}.{members[0]}"
        if top_level_name in self._top_level_names or top_level_name in ("", SCRIPT_NAME):
            return None
        if top_level_name in sys.stdlib_module_names:
            return match[0] if (match := ABSENT_MODULES.match(name)) else None
        return None if top_level_name in TOP_LEVEL_MODULES else top_level_name

    def add_import(
        self, name: str, is_guarded: bool, importer: str, is_tested: bool = False
    ) -> None:
        """With `is_tested`, the import is by a tested package or one of its dependencies."""
        if missing_name := self._find_missing_module(name):
            importers = self.optional_importers if is_guarded else self.required_importers
            importers.setdefault(missing_name, importer)
            return
        for prefix in filter(self._owners.__contains__, list_prefixes(name)):
            owner = self._owners[prefix]
            is_tested = (
                is_tested and not packages.is_local_package(owner.name)
            ) or is_tested_package(owner)
            if not is_tested:
                self.searched_packages.add(owner.name)
                self._sources.setdefault(prefix, (prefix, scan_module(owner.archive, prefix)))
            if is_guarded and owner.name not in packages.SUBSTITUTE_NAMES:
                scope = scan_module(owner.archive, prefix).scopes[0]
                self._visit_scope(scope, True, prefix, is_tested)

    def add_function(self, source: str) -> None:
        self._sources[source, SCRIPT_NAME] = SCRIPT_NAME, scan_source(source, "")

    def has_side_effects(self, name: str) -> bool:
        return (
            name in self._owners and scan_module(self._owners[name].archive, name).has_side_effects
        )

    def has_guarded_call(self) -> bool:
        """Such a call may reach a library's import, which this search does not see."""
        return bool(self._guarded_calls)

    def _visit_scope(self, scope: Scope, is_guarded: bool, importer: str, is_tested: bool) -> None:
        if (scope, is_guarded, is_tested) in self._visits:
            return
        self._visits.add((scope, is_guarded, is_tested))
        self.references.update(() if is_tested else scope.references)
        for use in scope.imports:
            if not (is_tested and use.is_guarded):
                self.add_import(use.name, is_guarded or use.is_guarded, importer, is_tested)
        for use in () if is_tested else scope.calls:
            self._call_strings[use.name].update(use.strings)
            if is_guarded or use.is_guarded:
                self._guarded_calls.add(use.name)

    def _visit_source(self, importer: str, source: SourceImports) -> None:
        for scope in source.scopes:
            is_unused = scope.needs_reference and self.references.isdisjoint(scope.names)
            if is_unused and importer != SCRIPT_NAME:
                continue
            self._visit_scope(scope, False, importer, False)
            if self._guarded_calls.intersection(scope.names):
                self._visit_scope(scope, True, importer, False)
            if scope.has_computed_import:
                self.has_computed_import = True
                arguments = (text for name in scope.names for text in self._call_strings[name])
                for name in sorted({*source.strings, *arguments}):
                    self.add_import(name, True, importer)
        # A function that defines one with a guarded call may be a decorator that catches errors.
        wrappers = {x.names[0] for x in source.scopes[1:] if any(y.is_guarded for y in x.calls)}
        for scope in source.scopes[1:]:
            if any(use.name in wrappers for use in scope.calls):
                self._guarded_calls.add(f"@{scope.names[0]}")

    def finish_search(self) -> None:
        """Repeats until a pass finds nothing new, since a later source may call an earlier one."""
        counts = None
        while counts != (
            counts := (len(self._visits), len(self._guarded_calls), len(self._sources))
        ):
            for importer, source in [*self._sources.values()]:
                self._visit_source(importer, source)


def is_tested_package(package: packages.Package) -> bool:
    return package.name in TESTED_DISTRIBUTIONS and not packages.is_local_package(package.name)


def search_imports(
    script: str, sources: Iterable[str], mounted: Sequence[packages.Package], guards_all: bool
) -> ImportSearch:
    """`sources` are the functions in `script`.

    A step also imports the client's modules of local packages, and ignores their errors. That
    counts as a guard for those with side effects, or with `guards_all` for all.
    """
    search = ImportSearch(mounted)
    for name, attributes in sorted(set(SCRIPT_IMPORT.findall(script))):
        search.add_import(name, False, SCRIPT_NAME)
        search.references.update(attributes.split("."))
    local_names = {item.name for item in mounted if packages.is_local_package(item.name)}
    for name in sorted(name for name in [*sys.modules] if name.partition(".")[0] in local_names):
        search.add_import(name, guards_all or search.has_side_effects(name), SCRIPT_NAME)
    for source in sources:
        search.add_function(source)
    search.finish_search()
    return search


def find_used_packages(script: str, sources: Sequence[str], names: Iterable[str]) -> set[str]:
    """`names`, and the packages of `use_packages` that their code imports."""
    found = set(names)
    while True:
        search = search_imports(script, sources, packages.load_packages(found), guards_all=False)
        missing_names = search.optional_importers | search.required_importers
        used = (packages.find_package(name, includes_installed=False) for name in missing_names)
        if not (new_names := set(filter(None, used)) - found):
            return found
        found |= new_names


def is_installed(name: str) -> bool:
    parent_name, _, member_name = name.rpartition(".")
    if parent_name:
        return is_installed(parent_name) and (
            hasattr(importlib.import_module(parent_name), member_name)
            or importlib.util.find_spec(name) is not None
        )
    if name in sys.modules:
        return sys.modules[name] is not None
    if (spec := importlib.util.find_spec(name)) is None:
        return False
    # Any directory on `sys.path` is a namespace package, also one without modules.
    directories = map(Path, spec.submodule_search_locations or ())
    has_modules = spec.origin is not None or any(any(x.rglob("*.py")) for x in directories)
    return has_modules or name in packages.list_distributions()


def list_hidden_modules() -> tuple[str, ...]:
    """The accepted modules that this process has."""
    return tuple(sorted(filter(is_installed, _accepted_names)))


def check_optional_imports(
    name: str, script: str, sources: Sequence[str], mounted: Sequence[packages.Package]
) -> tuple[list[str], list[str]]:
    """Returns the modules that the steps of the function `name` may lack, and the checked packages.

    Those are all of `mounted` but the tested packages and the dependencies that only they import.
    """
    search = search_imports(script, sources, mounted, guards_all=False)
    importers = {
        module_name: importer
        for module_name, importer in sorted(search.optional_importers.items())
        if _accepted_names.isdisjoint(list_prefixes(module_name)) and is_installed(module_name)
    }
    if importers:
        causes = ", ".join(f"{module!r} (in {importer})" for module, importer in importers.items())
        raise UnsupportedOperationError(
            f"cannot capture {name}: its code may continue without {causes}, which this process "
            "has and a step lacks, so its result could differ. Mount a package in pure Python "
            "with hashfold.use_packages, or accept the absence with "
            f"hashfold.accept_missing_modules({', '.join(map(repr, importers))})"
        )
    search = search_imports(script, sources, mounted, guards_all=True)
    # An accepted name enters the hash only if the code may import it.
    is_named = search.required_importers.__contains__
    may_import_any = search.has_computed_import or search.has_guarded_call()
    accepted_names = (x for x in _accepted_names if may_import_any or is_named(x))
    tested = packages.load_packages(item.name for item in mounted if is_tested_package(item))
    unchecked_names = {item.name for item in tested} - search.searched_packages
    checked_names = [item.name for item in mounted if item.name not in unchecked_names]
    return sorted({*search.optional_importers, *accepted_names}), checked_names
