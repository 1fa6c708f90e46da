"""Brings the modules that check arithmetic and imports into each step of a Python function.

Compiling them would take four times as long as a small step, so one step of the graph does that.
"""

from pathlib import Path
from weakref import WeakKeyDictionary

from hashfold.functions import runtime
from hashfold.graph import Graph, Node

MODULE_NAMES = (
    "wrapping",
    "indexes",
    "narrowing",
    "int32_results",
    "float_errors",
    "integer_checks",
    "import_checks",
)
# Every byte of these affects the hashes of users' steps.
COMPILER_SCRIPT = f"""\
import marshal, sys
codes = {{name: compile(open("/in/" + name, "rb").read(), name, "exec") for name in {MODULE_NAMES}}}
marshal.dump(codes, sys.stdout.buffer)
sys.stdout.flush()
"""
# It comes first, so that the function's names of NumPy's functions get the checks too.
PROLOGUE = """\
import marshal, sys, types
for name, code in marshal.loads(open("/in/checks", "rb").read()).items():
    checks = sys.modules["hashfold.functions." + name] = types.ModuleType(name)
    exec(code, vars(checks))
from hashfold.functions.float_errors import install_checks
from hashfold.functions.indexes import compile_function as compile, install_promotions
from hashfold.functions.int32_results import install_int32_results
from hashfold.functions.narrowing import install_narrowing
install_promotions()
install_narrowing()
install_int32_results()
install_checks()
"""

_compiler_nodes: WeakKeyDictionary[Graph, Node] = WeakKeyDictionary()


def add_checks(graph: Graph) -> Node:
    """The input `checks` of a step whose script is from `write_checked_script`."""
    if graph not in _compiler_nodes:
        inputs = {
            name: graph.add_bytes(Path(__file__).with_name(f"{name}.py").read_bytes())
            for name in MODULE_NAMES
        }
        nodes = runtime.add_runtime(graph)
        _compiler_nodes[graph] = graph.add_step(
            nodes[runtime.INTERPRETER.name],
            inputs | {"script": graph.add_bytes(COMPILER_SCRIPT.encode())},
            mounts=runtime.mount_libraries(nodes),
            name="runtime checks",
        )
    return _compiler_nodes[graph]


def write_checked_script(script: str, absent_names: list[str], directories: tuple[str, ...]) -> str:
    """Calls the `root` that `script` defines. The other arguments are those of `ImportWatcher`."""
    return (
        f"{PROLOGUE}from hashfold.functions.import_checks import ImportWatcher\n"
        f"import_watcher = ImportWatcher({absent_names!a}, {directories!a})\n"
        f"{script}root()\nraise_capture_error()\nimport_watcher.check_imports()\n"
    )
