"""The two kinds of procedure that users apply to blocks."""

import functools
import json
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any, NoReturn

from hashfold.arrays.expressions.calls import Invocation
from hashfold.errors import InvalidInputError
from hashfold.functions import guest, numeric_checks, optional_imports, packages, runtime
from hashfold.functions.capture import capture_value
from hashfold.graph import Graph, Node, StrPath
from hashfold.options import get_limits


def get_function_name(function: Any) -> str:
    while isinstance(function, functools.partial):
        function = function.func
    return str(getattr(function, "__name__", type(function).__name__))


class PythonFunction:
    """`function` takes the blocks of the inputs, and returns a sequence of the outputs' blocks."""

    checks_outputs = True

    def __init__(self, function: Callable[..., Any], name: str) -> None:
        self.name = name
        self.function = function
        script = capture_value(functools.partial(guest.run_invocation, function), name)
        self._packages = packages.load_packages(script.package_names)
        prologue = packages.PROLOGUE if self._packages else ""
        absent_names, self._checked_names = optional_imports.check_optional_imports(
            name, script.text, script.sources, self._packages
        )
        directories = tuple(f"{packages.MOUNT_DIRECTORY}/{item}/" for item in self._checked_names)
        text = numeric_checks.write_checked_script(
            prologue + script.text, absent_names, directories
        )
        self._script = text.encode()
        self._limits = get_limits()
        self._add_script = functools.lru_cache(maxsize=1)(Graph.add_bytes)

    def add_step(self, graph: Graph, invocation: Invocation) -> Node:
        types = [
            [(dtype.newbyteorder("<").str, shape) for dtype, shape in group]
            for group in (invocation.input_types, invocation.output_types)
        ]
        inputs = {str(index): node for index, node in enumerate(invocation.inputs)}
        inputs["script"] = self._add_script(graph, self._script)
        inputs["types"] = graph.add_bytes(json.dumps(types).encode())
        inputs["checks"] = numeric_checks.add_checks(graph)
        nodes = runtime.add_runtime(graph)
        mounts = packages.mount_packages(graph, self._packages, self._checked_names)
        step = graph.add_step(
            nodes[runtime.INTERPRETER.name],
            inputs,
            mounts=runtime.mount_libraries(nodes) | mounts,
            limits=get_limits() | self._limits,
            result="directory",
            name=f"call of {invocation.name}",
        )
        return graph.select_path(step, "values", name=invocation.name)


class WasmFunction:
    """A WASI command to pass to `xarray.apply_ufunc` or `map_blocks` instead of a function.

    It reads block `I` of its inputs from `/in/I`, and writes its outputs to standard output, one
    after another, all in C order and little-endian. The environment variables `INPUT_I_DTYPE`,
    `INPUT_I_SHAPE`, `OUTPUT_I_DTYPE` and `OUTPUT_I_SHAPE` describe them, as `float32` and `31,180`.
    """

    checks_outputs = False

    def __init__(self, path: StrPath, args: Sequence[str] = ()) -> None:
        if isinstance(args, str) or not all(isinstance(item, str) for item in args):
            raise InvalidInputError(f"args={args!r} is not a sequence of strings")
        self.name = Path(path).name
        self._module = Path(path).read_bytes()
        self._args = list(args)
        self._limits = get_limits()
        self._add_module = functools.lru_cache(maxsize=1)(Graph.add_bytes)

    def __call__(self, *_: Any, **__: Any) -> NoReturn:
        raise InvalidInputError(
            f'{self.name} runs only on lazy arrays, by map_blocks or with dask="parallelized"'
        )

    def add_step(self, graph: Graph, invocation: Invocation) -> Node:
        environment = {}
        for role, types in [("INPUT", invocation.input_types), ("OUTPUT", invocation.output_types)]:
            for index, (dtype, shape) in enumerate(types):
                environment[f"{role}_{index}_DTYPE"] = dtype.name
                environment[f"{role}_{index}_SHAPE"] = ",".join(map(str, shape))
        module = self._add_module(graph, self._module)
        return graph.add_step(
            module,
            invocation.inputs,
            args=self._args,
            env=environment,
            limits=get_limits() | self._limits,
            name=invocation.name,
        )
