"""Mounts packages in pure Python in the steps of functions, by the hash of their files."""

import ast
import functools
import importlib.metadata
import io
import os
import sys
import zipfile
from collections.abc import Collection, Iterable, Iterator, Mapping
from pathlib import Path
from typing import Any, NamedTuple
from weakref import WeakKeyDictionary

from packaging.requirements import InvalidRequirement, Requirement
from packaging.utils import canonicalize_name

from hashfold.errors import InvalidInputError, UnsupportedOperationError
from hashfold.functions import numeric_checks, runtime
from hashfold.graph import Graph, Node, StrPath

MOUNT_DIRECTORY = "/packages"
MAX_PACKAGE_BYTES = 256 << 20
COMPILED_SUFFIXES = (".dll", ".dylib", ".pyd", ".so")
SKIPPED_DIRECTORIES = frozenset(["..", "__pycache__", "tests"])
SUBSTITUTE_NAMES = ("cftime", "numba")
# xarray would prefer these, which are slow or fail without a compiler.
ACCELERATOR_NAMES = ("bottleneck", "flox", "numbagg")
# The runtime has its own versions of these.
RUNTIME_DISTRIBUTIONS = frozenset(
    """attrs cloudpickle contourpy cycler fonttools jinja2 joblib kiwisolver lxml markupsafe
    matplotlib more-itertools mpmath narwhals networkx numpy packaging pandas patsy pillow pyparsing
    python-dateutil pyyaml regex scikit-learn scipy six statsmodels sympy tabulate threadpoolctl
    toolz tqdm typing-extensions tzdata wrapt xarray""".split()  # noqa: SIM905
)
# Every byte of these affects the hashes of users' steps.
COMPILER_SCRIPT = f"""\
import pathlib, py_compile, warnings, zipfile
warnings.simplefilter("ignore")
zipfile.ZipFile("/in/archive").extractall("/out")
mode = py_compile.PycInvalidationMode.UNCHECKED_HASH
for path in sorted(pathlib.Path("/out").rglob("*.py")):
    name = str(path).replace("/out", "{MOUNT_DIRECTORY}", 1)
    py_compile.compile(str(path), dfile=name, invalidation_mode=mode, quiet=2)
"""
# Gives a package the client's integer types, as a captured function has.
CHECKED_COMPILER_SCRIPT = f"""\
{numeric_checks.PROLOGUE}import importlib.machinery, pathlib, py_compile, zipfile
loader = importlib.machinery.SourceFileLoader
loader.source_to_code = lambda _, source, path, *arguments, **options: compile(source, path, "exec")
{COMPILER_SCRIPT}"""
PROLOGUE = f"""\
import os, sys
sys.path += ["{MOUNT_DIRECTORY}/" + name for name in sorted(os.listdir("{MOUNT_DIRECTORY}"))]
# WASI has no users, but packages look them up when they are imported.
os.getuid = os.geteuid = lambda: 1000
os.environ["HOME"] = "/tmp"
# The runtime has it, but cannot read its data files.
sys.modules["matplotlib"] = None
import cftime, xarray.core.utils
xarray.core.utils.module_available.cache_clear()
for name, module in list(sys.modules.items()):
    if name.startswith("xarray.") and getattr(module, "cftime", 0) is None:
        module.cftime = cftime
"""


class Package(NamedTuple):
    name: str
    # A ZIP file that depends only on the names and contents of the files.
    archive: bytes
    # The distributions that it needs.
    dependencies: tuple[str, ...] = ()


# By the name of a top-level module, its path or distribution.
_used_packages: dict[str, Path | str] = {}
_package_nodes: WeakKeyDictionary[Graph, dict[tuple[Package, bool], Node]] = WeakKeyDictionary()


def create_archive(name: str, files: Mapping[str, Path]) -> bytes:
    if (size := sum(path.stat().st_size for path in files.values())) > MAX_PACKAGE_BYTES:
        raise InvalidInputError(f"the package {name} has {size} bytes, over {MAX_PACKAGE_BYTES}")
    stream = io.BytesIO()
    with zipfile.ZipFile(stream, "w") as archive:
        for entry_name, path in sorted(files.items()):
            entry = zipfile.ZipInfo(entry_name)
            entry.create_system = 3
            archive.writestr(entry, path.read_bytes())
    return stream.getvalue()


@functools.cache
def list_distributions() -> Mapping[str, list[str]]:
    """By the name of a top-level module."""
    return importlib.metadata.packages_distributions()


def find_distribution(module_name: str) -> str | None:
    """`None` for a module that is not an installed file, as in an editable installation."""
    package = module_name.partition(".")[0]
    if package in SUBSTITUTE_NAMES:
        return package
    path = getattr(sys.modules.get(package), "__file__", None)
    if path and not {"dist-packages", "site-packages"} & set(Path(path).parts):
        return None
    names = sorted(set(list_distributions().get(package, ())))
    return canonicalize_name(names[0]) if len(names) == 1 else None


def is_skipped(path: Any) -> bool:
    return any(part in SKIPPED_DIRECTORIES or part.startswith(".") for part in path.parts)


@functools.cache
def load_distribution(name: str) -> Package | None:
    """`None` if it is not installed, or has compiled code."""
    if name in SUBSTITUTE_NAMES:
        path = Path(__file__).with_name("substitutes") / f"{name}.py"
        return Package(name, create_archive(name, {path.name: path}))
    try:
        distribution = importlib.metadata.distribution(name)
    except importlib.metadata.PackageNotFoundError:
        return None
    paths = [path for path in distribution.files or () if not is_skipped(path)]
    if any(path.suffix in COMPILED_SUFFIXES for path in paths):
        return None
    files = {
        str(path): Path(path.locate())
        for path in paths
        # The other metadata describes this installation.
        if not path.parts[0].endswith(".dist-info") or path.name == "METADATA"
    }
    dependencies = [
        canonicalize_name(item.name)
        for item in map(Requirement, distribution.requires or ())
        if item.marker is None or item.marker.evaluate({"extra": ""})
    ]
    dependencies = [item for item in dependencies if item not in ACCELERATOR_NAMES]
    return Package(name, create_archive(name, files), tuple(dependencies))


def list_package_files(path: Path, parents: tuple[Path, ...] = ()) -> Iterator[Path]:
    """Follows symbolic links. `parents` are the resolved directories on the way to `path`."""
    if path.is_file():
        yield path
    elif path.is_dir():
        if (resolved := path.resolve()) in parents:
            raise InvalidInputError(f"{path} is a symbolic link to a directory that contains it")
        for child in path.iterdir():
            if not is_skipped(child.relative_to(path)):
                yield from list_package_files(child, (*parents, resolved))


def load_path(root: Path) -> Package:
    paths = [*list_package_files(root)]
    if compiled := [path for path in paths if path.suffix in COMPILED_SUFFIXES]:
        raise UnsupportedOperationError(f"the package {root} has the compiled file {compiled[0]}")
    imported_names: set[str] = set()
    for path in (path for path in paths if path.suffix == ".py"):
        for node in ast.walk(ast.parse(path.read_bytes(), path)):
            if isinstance(node, ast.Import):
                imported_names.update(alias.name for alias in node.names)
            elif isinstance(node, ast.ImportFrom) and node.module and not node.level:
                imported_names.add(node.module)
    names = {name.partition(".")[0] for name in imported_names} - {*sys.stdlib_module_names}
    dependencies = (name if name in _used_packages else find_distribution(name) for name in names)
    files = {path.relative_to(root.parent).as_posix(): path for path in paths}
    archive = create_archive(root.stem, files)
    return Package(root.stem, archive, tuple(sorted(filter(None, dependencies))))


def use_packages(*packages: StrPath) -> None:
    """Mounts packages in pure Python, with their dependencies, in the steps that use them.

    Each is the path of a package's directory or a module's file, or a requirement such as
    `xsdba==0.8.0` that this environment fulfills.
    """
    for package in packages:
        text = os.fspath(package)
        if not isinstance(package, str) or os.sep in text or text.endswith(".py"):
            path = Path(text).resolve()
            if not (path.exists() and path.stem.isidentifier()):
                raise InvalidInputError(f"{text!r} is not the path of a package or a module")
            load_path(path)
            _used_packages[path.stem] = path
            sys.path += [] if str(path.parent) in sys.path else [str(path.parent)]
            continue
        try:
            requirement = Requirement(text)
            version = importlib.metadata.version(requirement.name)
        except (InvalidRequirement, importlib.metadata.PackageNotFoundError):
            raise InvalidInputError(
                f"{text!r} is not an installed package; install it, or give a path as ./{text}"
            ) from None
        if not requirement.specifier.contains(version, prereleases=True):
            raise InvalidInputError(f"{text!r} is required, but version {version} is installed")
        name = canonicalize_name(requirement.name)
        if name in RUNTIME_DISTRIBUTIONS:
            raise InvalidInputError(f"the runtime has its own version of {name}; omit {text!r}")
        if load_distribution(name) is None:
            raise UnsupportedOperationError(f"the package {name} has compiled code")
        for module_name, names in list_distributions().items():
            if name in map(canonicalize_name, names):
                _used_packages[module_name] = name


def find_package(module_name: str, includes_installed: bool) -> str | None:
    """The name under which `load_packages` finds the module, if the sandbox can import it."""
    package = module_name.partition(".")[0]
    source = _used_packages.get(package)
    if isinstance(source, Path):
        path = Path(getattr(sys.modules.get(package), "__file__", None) or source).resolve()
        if not path.is_relative_to(source):
            raise InvalidInputError(f"{package} was imported from {path}, and not from {source}")
        return package
    if source is not None or package in SUBSTITUTE_NAMES:
        return source or package
    name = find_distribution(package) if includes_installed and package != "hashfold" else None
    return name if name and (name in RUNTIME_DISTRIBUTIONS or load_distribution(name)) else None


def is_local_package(name: str) -> bool:
    return isinstance(_used_packages.get(name), Path)


def load_packages(names: Iterable[str]) -> list[Package]:
    """With their dependencies. One that has compiled code is omitted, so its import fails."""
    pending = list(names)
    pending += ["cftime"] if pending else []
    packages: dict[str, Package | None] = dict.fromkeys(RUNTIME_DISTRIBUTIONS)
    while pending:
        if (name := pending.pop()) not in packages:
            source = _used_packages.get(name, name)
            package = load_path(source) if isinstance(source, Path) else load_distribution(source)
            packages[name] = package
            pending += package.dependencies if package else ()
    return sorted(filter(None, packages.values()))


def mount_packages(
    graph: Graph, packages: Iterable[Package], checked_names: Collection[str]
) -> dict[str, Node]:
    """One step compiles each package. Those in `checked_names` get the client's integer types."""
    nodes, mounts = _package_nodes.setdefault(graph, {}), {}
    for package in packages:
        is_checked = package.name in checked_names
        if (package, is_checked) not in nodes:
            script = CHECKED_COMPILER_SCRIPT if is_checked else COMPILER_SCRIPT
            inputs = {
                "archive": graph.add_bytes(package.archive),
                "script": graph.add_bytes(script.encode()),
            }
            if is_checked:
                inputs["checks"] = numeric_checks.add_checks(graph)
            runtime_nodes = runtime.add_runtime(graph)
            count = sum(other.name == package.name for other, _ in nodes)
            nodes[package, is_checked] = graph.add_step(
                runtime_nodes[runtime.INTERPRETER.name],
                inputs,
                mounts=runtime.mount_libraries(runtime_nodes),
                result="directory",
                name=f"package {package.name}" + (f" #{count + 1}" if count else ""),
            )
        mounts[f"{MOUNT_DIRECTORY}/{package.name}"] = nodes[package, is_checked]
    return mounts
