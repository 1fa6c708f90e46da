"""Builds graphs. A graph is held as the lines of a graph file, which the Rust client parses."""

import copy
import json
import os
from collections.abc import Iterable, Mapping, Sequence
from json.encoder import encode_basestring_ascii as quote_string
from pathlib import Path
from typing import Literal, TypeAlias, TypedDict, Unpack

from hashfold import _native
from hashfold.errors import InvalidInputError
from hashfold.graph_output import commit_graph_file

StrPath: TypeAlias = str | os.PathLike[str]


class Node:
    """A stored object or a step of one `Graph`."""

    __slots__ = ("_graph_token", "_quoted_name", "name")

    def __init__(self, graph_token: object, name: str) -> None:
        self._graph_token = graph_token
        self._quoted_name = quote_string(name)
        self.name = name

    def __repr__(self) -> str:
        return f"Node({self.name!r})"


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


class Graph:
    """A job's description. Adding to it contacts no cluster.

    A `name` is a unique label for results and error messages, and enters no hash. Unless
    `mark_output` is called, the outputs are the steps that no other step uses.
    """

    def __init__(self) -> None:
        # Nodes refer to this instead of the graph, so that a large graph is no reference cycle.
        self._token = object()
        # By quoted name.
        self._definitions: dict[str, str] = {}
        self._output_names: set[str] = set()
        self._blobs: dict[str, tuple[Node, bytes]] = {}
        # The sizes of remote files that a graph for an estimate names by placeholder hashes.
        self._unsent_sizes: dict[str, int] = {}
        self._file_versions: dict[str, str] = {}
        # Of the files whose versions do not show every change.
        self._expected_hashes: dict[str, str] = {}
        # By absolute path, as of the last submission.
        self._file_hashes: dict[str, str] = {}

    def _add_line(self, name: str | None, definition: str) -> Node:
        node = Node(self._token, f"#{len(self._definitions)}" if name is None else name)
        if node._quoted_name in self._definitions:
            raise InvalidInputError(f"the graph already has a node named {node.name!r}")
        self._definitions[node._quoted_name] = definition
        return node

    def _encode_node(self, node: Node) -> str:
        if getattr(node, "_graph_token", None) is not self._token:
            raise InvalidInputError(f"{node!r} is not a node of this graph")
        return node._quoted_name

    def _encode_nodes(self, nodes: Iterable[Node] | Mapping[str, Node]) -> str:
        if not isinstance(nodes, list) and isinstance(nodes, Mapping):
            pairs = (
                f"{quote_string(key)}:{self._encode_node(node)}" for key, node in nodes.items()
            )
            return f"{{{','.join(pairs)}}}"
        return f"[{','.join(map(self._encode_node, nodes))}]"

    def add_file(
        self, path: StrPath, *, name: str | None = None, version: str | None = None
    ) -> Node:
        """Adds a local file or directory, which is uploaded at submission if the tenant lacks it.

        With `version`, from `get_file_version`, the submission fails if the file has changed.
        """
        return self._add_absolute_file(str(Path(path).absolute()), name, version, None)

    def _add_absolute_file(
        self, path: str, name: str | None, version: str | None, expected_hash: str | None
    ) -> Node:
        if version is not None and self._file_versions.setdefault(path, version) != version:
            raise InvalidInputError(f"{path} changed after it was opened; open it again")
        if expected_hash is not None:
            self._expected_hashes[path] = expected_hash
        return self._add_line(name, f'"file":{quote_string(path)}')

    def add_object(self, hash: str, *, name: str | None = None) -> Node:
        """Adds a blob or tree that is already stored."""
        return self._add_line(name, f'"hash":{quote_string(hash)}')

    def _replace_object(self, node: Node, hash: str) -> None:
        self._definitions[self._encode_node(node)] = f'"hash":{quote_string(hash)}'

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
        return self._add_step(self._encode_application(procedure, options), inputs, name)

    def _encode_application(self, procedure: Node, options: StepOptions) -> str:
        definition = f'"procedure":{self._encode_node(procedure)}'
        for key, value in options.items():
            if key == "args" and isinstance(value, list | tuple):
                text = f"[{','.join(map(quote_string, value))}]"
            elif key in ("salt", "result") and isinstance(value, str):
                text = quote_string(value)
            elif key in ("mounts", "references", "thunks") and isinstance(value, Mapping):
                text = self._encode_nodes(value)
            elif key in StepOptions.__annotations__:
                text = json.dumps(value, default=dict)
            else:
                raise TypeError(f"unexpected step option {key!r}")
            definition += f',"{key}":{text}'
        return definition

    def _add_step(
        self, application: str, inputs: Sequence[Node] | Mapping[str, Node], name: str | None
    ) -> Node:
        return self._add_line(name, f'{application},"inputs":{self._encode_nodes(inputs)}')

    def select_path(self, tree: Node, path: str, *, name: str | None = None) -> Node:
        """Adds a step whose result is the entry of `tree` at `path`."""
        return self._add_line(
            name, f'"select":{self._encode_node(tree)},"path":{quote_string(path)}'
        )

    def select_range(
        self, blob: Node, offset: int, length: int, *, name: str | None = None
    ) -> Node:
        """Adds a step whose result is a byte range of `blob`. Only those bytes are transferred."""
        definition = f'"select":{self._encode_node(blob)},"offset":{offset:d},"length":{length:d}'
        return self._add_line(name, definition)

    def map_nodes(
        self,
        procedure: Node,
        nodes: Iterable[Node],
        shared_inputs: Sequence[Node] = (),
        **options: Unpack[StepOptions],
    ) -> list[Node]:
        """Adds one step for each of `nodes`, whose inputs are that node, then `shared_inputs`."""
        application, shared_inputs = self._encode_application(procedure, options), [*shared_inputs]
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
        application = self._encode_application(procedure, options)
        while len(level) > fan_in:
            groups = (level[start : start + fan_in] for start in range(0, len(level), fan_in))
            level = [self._add_step(application, group, None) for group in groups]
        return self._add_step(application, level, name)

    def mark_output(self, *steps: Node) -> None:
        self._output_names.update(map(self._encode_node, steps))

    def _copy_with_outputs(self, steps: Iterable[Node]) -> "Graph":
        graph = copy.copy(self)
        graph._output_names = set()
        graph.mark_output(*steps)
        return graph

    def write_file(self, path: StrPath) -> None:
        """Writes a graph file for `hashfold run`, and the added bytes under `PATH.blobs`.

        Steps name a file that has a `version` by its present hash, so they never read a later one.
        """
        path = Path(path)
        definitions = dict(self._definitions)
        self._file_hashes = {
            item: _native.hash_file(item) for item in self._file_versions if os.path.exists(item)
        }
        self._check_file_versions()
        hashes = {f'"file":{quote_string(item)}': hash for item, hash in self._file_hashes.items()}
        for name, definition in self._definitions.items():
            if definition in hashes:
                definitions[name] = f'"hash":"{hashes[definition]}"'
                # No step names this line, which only uploads the file.
                upload_name = f'{name[:-1]} (upload of {hashes[definition]})"'
                definitions[upload_name] = definition
        blob_directory, blobs = path.parent / f"{path.name}.blobs", {}
        for hash, (node, contents) in self._blobs.items():
            blobs[hash] = contents
            relative_path = f"{blob_directory.name}/{hash}"
            definitions[node._quoted_name] = f'"file":{quote_string(relative_path)}'
        commit_graph_file(path, self._encode_lines(definitions), blob_directory, blobs)

    def _encode_lines(self, definitions: dict[str, str]) -> bytes:
        ends = {True: ',"output":true}\n', False: "}\n"}
        lines = [
            f'{{"name":{name},{definition}{ends[name in self._output_names]}'
            for name, definition in definitions.items()
        ]
        return "".join(lines).encode()

    def _check_file_versions(self) -> None:
        for path, version in self._file_versions.items():
            try:
                is_unchanged = get_file_version(path) == version
            except OSError:
                is_unchanged = False
            expected = self._expected_hashes.get(path)
            if not is_unchanged or (expected and self._file_hashes.get(path, expected) != expected):
                raise InvalidInputError(f"{path} changed after it was opened; open it again")
