"""Builds graphs. A graph holds the lines of a graph file in a native table."""

import contextlib
import copy
import json
import os
from collections.abc import Iterable, Iterator, Mapping, Sequence
from json.encoder import encode_basestring_ascii as quote_string
from pathlib import Path
from typing import Literal, NamedTuple, TypeAlias, TypedDict, Unpack

from hashfold import _native
from hashfold.errors import InvalidInputError
from hashfold.graph_output import commit_graph_file

StrPath: TypeAlias = str | os.PathLike[str]

# In a template, it stands for a node's name. See `python/native/src/definitions/mod.rs`.
LINE_HOLE = "\0"
FILE_KEY = '"file":'
# Stands for an invocation's name while its steps are recorded.
INVOCATION_NAME = "{invocation}"


class Node:
    """A stored object or a step of one `Graph`."""

    __slots__ = ("_graph_token", "_index", "name")

    def __init__(self, graph_token: object, index: int, name: str) -> None:
        self._graph_token = graph_token
        self._index = index
        self.name = name

    def __repr__(self) -> str:
        return f"Node({self.name!r})"


class RecordedStep(NamedTuple):
    name: str
    template: str
    # A negative one is the complement of an index among the recording's inputs and then its steps.
    targets: list[int]


class Limits(TypedDict, total=False):
    memory_bytes: int
    fuel: int
    output_bytes: int


class StepOptions(TypedDict, total=False):
    """The keys of a graph file's `procedure` line that have the same names."""

    args: Sequence[str]
    env: Mapping[str, str]
    mounts: Mapping[str, Node]
    references: Mapping[str, Node]
    thunks: Mapping[str, Node]
    salt: str
    result: Literal["stdout", "directory"]
    limits: Limits


def format_file_version(status: os.stat_result) -> str:
    return f"{status.st_ino}:{status.st_size}:{status.st_mtime_ns}:{status.st_ctime_ns}"


def get_file_version(path: StrPath) -> str:
    """A string that changes when the file does."""
    return format_file_version(os.stat(path))


def encode_nodes(nodes: Iterable[Node] | Mapping[str, Node]) -> tuple[str, list[Node]]:
    """The template of a list or a map, and the node for each of its holes."""
    if not isinstance(nodes, list):
        if isinstance(nodes, Mapping):
            pairs = [f"{quote_string(key)}:{LINE_HOLE}" for key in nodes]
            return f"{{{','.join(pairs)}}}", list(nodes.values())
        nodes = list(nodes)
    return f"[{','.join(LINE_HOLE * len(nodes))}]", nodes


def encode_application(procedure: Node, options: StepOptions) -> tuple[str, list[Node]]:
    """The template of a step without its inputs, and the node for each of its holes."""
    template, targets = f'"procedure":{LINE_HOLE}', [procedure]
    for key, value in options.items():
        if key == "args" and isinstance(value, list | tuple):
            text = f"[{','.join(map(quote_string, value))}]"
        elif key in ("salt", "result") and isinstance(value, str):
            text = quote_string(value)
        elif key in ("mounts", "references", "thunks") and isinstance(value, Mapping):
            text, nodes = encode_nodes(value)
            targets += nodes
        elif key in StepOptions.__annotations__:
            text = json.dumps(value, default=dict)
        else:
            raise TypeError(f"unexpected step option {key!r}")
        template += f',"{key}":{text}'
    return template, targets


class Graph:
    """A job's description. Adding to it contacts no cluster.

    A `name` is a unique label for results and error messages, and enters no hash. Unless
    `mark_output` is called, the outputs are the steps that no other step uses.
    """

    def __init__(self) -> None:
        # Nodes refer to this instead of the graph, so that a large graph is no reference cycle.
        self._token = object()
        self._definitions = _native.Definitions()
        # While steps are recorded, the number of inputs, and the steps.
        self._recording: tuple[int, list[RecordedStep]] | None = None
        self._blobs: dict[str, tuple[Node, bytes]] = {}
        # The sizes of remote files that a graph for an estimate names by placeholder hashes.
        self._unsent_sizes: dict[str, int] = {}
        self._file_versions: dict[str, str] = {}
        # Of the files whose versions do not show every change.
        self._expected_hashes: dict[str, str] = {}
        # By absolute path, as of the last submission.
        self._file_hashes: dict[str, str] = {}

    def _add_line(self, name: str | None, template: str, targets: Sequence[Node] = ()) -> Node:
        """`template` has one `LINE_HOLE` for each of `targets`."""
        name = f"#{len(self._definitions)}" if name is None else name
        indexes = [*map(self._get_index, targets)] if targets else []
        if self._recording and name.endswith(INVOCATION_NAME):
            input_count, steps = self._recording
            steps.append(RecordedStep(name, template, indexes))
            return Node(self._token, -(input_count + len(steps)), name)
        return Node(self._token, self._definitions.add_line(name, template, indexes), name)

    @contextlib.contextmanager
    def _record_steps(self, input_count: int) -> Iterator[tuple[list[Node], list[RecordedStep]]]:
        """Yields placeholders for inputs, and a list of steps.

        A step whose name ends with `INVOCATION_NAME` is added to the list instead of the graph.
        """
        steps: list[RecordedStep] = []
        self._recording = (input_count, steps)
        try:
            yield [Node(self._token, ~index, f"#{~index}") for index in range(input_count)], steps
        finally:
            self._recording = None

    def _get_index(self, node: Node) -> int:
        if getattr(node, "_graph_token", None) is not self._token:
            raise InvalidInputError(f"{node!r} is not a node of this graph")
        return node._index

    def _get_node(self, index: int) -> Node:
        return Node(self._token, index, self._definitions.get_name(index))

    def add_file(
        self, path: StrPath, *, name: str | None = None, version: str | None = None
    ) -> Node:
        """Adds a local file or directory, which is uploaded at submission if the tenant lacks it.

        With `version`, from `get_file_version`, the submission fails if the file has changed.
        """
        path = str(Path(path).absolute())
        if version is not None:
            self._expect_version(path, version, None)
        return self._add_line(name, FILE_KEY + quote_string(path))

    def _expect_version(self, path: str, version: str, expected_hash: str | None) -> None:
        if self._file_versions.setdefault(path, version) != version:
            raise InvalidInputError(f"{path} changed after it was opened; open it again")
        if expected_hash is not None:
            self._expected_hashes[path] = expected_hash

    def add_object(self, hash: str, *, name: str | None = None) -> Node:
        """Adds a blob or tree that is already stored."""
        return self._add_line(name, f'"hash":{quote_string(hash)}')

    def _replace_object(self, node: Node, hash: str) -> None:
        self._replace_line(self._get_index(node), hash)

    def _replace_line(self, index: int, hash: str) -> None:
        self._definitions.replace_definition(index, f'"hash":{quote_string(hash)}')

    def add_bytes(self, contents: bytes) -> Node:
        """Adds a blob, which is uploaded at submission if the tenant lacks it."""
        hash = _native.hash_blob(contents)
        if hash not in self._blobs:
            self._blobs[hash] = (self.add_object(hash), contents)
        return self._blobs[hash][0]

    def add_text(self, text: str, *, name: str | None = None) -> Node:
        """Adds a UTF-8 blob that travels inside the job's description."""
        return self._add_line(name, f'"text":{quote_string(text)}')

    def add_step(
        self,
        procedure: Node,
        inputs: Sequence[Node] | Mapping[str, Node] = (),
        *,
        name: str | None = None,
        **options: Unpack[StepOptions],
    ) -> Node:
        """Applies a WebAssembly module to `inputs`, which it finds at `/in/INDEX` or `/in/KEY`."""
        return self._add_step(encode_application(procedure, options), inputs, name)

    def _add_step(
        self,
        application: tuple[str, list[Node]],
        inputs: Sequence[Node] | Mapping[str, Node],
        name: str | None,
    ) -> Node:
        (template, targets), (text, nodes) = application, encode_nodes(inputs)
        return self._add_line(name, f'{template},"inputs":{text}', targets + nodes)

    def select_path(self, tree: Node, path: str, *, name: str | None = None) -> Node:
        """Adds a step whose result is the entry of `tree` at `path`."""
        return self._add_line(name, f'"select":{LINE_HOLE},"path":{quote_string(path)}', [tree])

    def select_range(
        self, blob: Node, offset: int, length: int, *, name: str | None = None
    ) -> Node:
        """Adds a step whose result is a byte range of `blob`. Only those bytes are transferred."""
        template = f'"select":{LINE_HOLE},"offset":{offset:d},"length":{length:d}'
        return self._add_line(name, template, [blob])

    def map_nodes(
        self,
        procedure: Node,
        nodes: Iterable[Node],
        shared_inputs: Sequence[Node] = (),
        **options: Unpack[StepOptions],
    ) -> list[Node]:
        """Adds one step for each of `nodes`, whose inputs are that node, then `shared_inputs`."""
        application, shared_inputs = encode_application(procedure, options), [*shared_inputs]
        return [self._add_step(application, [node, *shared_inputs], None) for node in nodes]

    def reduce_nodes(
        self,
        procedure: Node,
        nodes: Iterable[Node],
        *,
        fan_in: int = 8,
        name: str | None = None,
        **options: Unpack[StepOptions],
    ) -> Node:
        """Combines `nodes` in a tree of steps with at most `fan_in` inputs, and returns its root.

        The groups are aligned to the nodes' indexes, so appending a node changes only one step on
        each level.
        """
        level = list(nodes)
        if fan_in < 2 or not level:
            raise InvalidInputError(f"cannot reduce {len(level)} nodes with fan_in={fan_in}")
        application = encode_application(procedure, options)
        while len(level) > fan_in:
            groups = (level[start : start + fan_in] for start in range(0, len(level), fan_in))
            level = [self._add_step(application, group, None) for group in groups]
        return self._add_step(application, level, name)

    def mark_output(self, *steps: Node) -> None:
        for step in steps:
            self._definitions.mark_output(self._get_index(step))

    def _copy_with_outputs(self, steps: Iterable[Node]) -> "Graph":
        graph = copy.copy(self)
        graph._definitions = copy.copy(self._definitions)
        graph._definitions.clear_outputs()
        graph.mark_output(*steps)
        return graph

    def write_file(self, path: StrPath) -> None:
        """Writes a graph file for `hashfold run`, and the added bytes under `PATH.blobs`.

        Steps name a file that has a `version` by its present hash, so they never read a later one.
        """
        path = Path(path)
        definitions = copy.copy(self._definitions)
        self._file_hashes = {
            item: _native.hash_file(item) for item in self._file_versions if os.path.exists(item)
        }
        self._check_file_versions()
        hashes = {FILE_KEY + quote_string(item): hash for item, hash in self._file_hashes.items()}
        for index, definition in definitions.find_lines(FILE_KEY):
            if hash := hashes.get(definition):
                definitions.replace_definition(index, f'"hash":"{hash}"')
                # No step names this line, which only uploads the file.
                name = f"{definitions.get_name(index)} (upload of {hash})"
                definitions.add_line(name, definition, [])
        blob_directory, blobs = path.parent / f"{path.name}.blobs", {}
        for hash, (node, contents) in self._blobs.items():
            blobs[hash] = contents
            relative_path = f"{blob_directory.name}/{hash}"
            definitions.replace_definition(node._index, FILE_KEY + quote_string(relative_path))
        commit_graph_file(path, definitions.encode_lines(), blob_directory, blobs)

    def _check_file_versions(self) -> None:
        for path, version in self._file_versions.items():
            try:
                is_unchanged = get_file_version(path) == version
            except OSError:
                is_unchanged = False
            expected = self._expected_hashes.get(path)
            if not is_unchanged or (expected and self._file_hashes.get(path, expected) != expected):
                raise InvalidInputError(f"{path} changed after it was opened; open it again")
