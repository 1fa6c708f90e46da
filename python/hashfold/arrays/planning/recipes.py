"""Caches the programs of blocks between runs, so that only the blocks of new files are lowered.

A *recipe* is a block's program and the origin of each input. One cache entry has those of up to
`RUN_LENGTH` consecutive blocks. Its key comes from one walk over the expression with the indexes of
all these blocks together, and covers everything that lowering reads for any of them.
"""

import io
import math
import pickle
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from hashfold import _native
from hashfold.arrays.expressions.blocks import find_blocks
from hashfold.arrays.expressions.nodes import (
    Concatenation,
    Constant,
    Elementwise,
    Expression,
    Reduction,
    Series,
    Source,
    TableLookup,
    Tiled,
    View,
)
from hashfold.arrays.expressions.storage import Blob, Chunk, Coordinates, StoredFile
from hashfold.arrays.expressions.views import orient_key
from hashfold.arrays.input.cache import describe_libraries, get_location, open_cache
from hashfold.arrays.planning.kernels import get_pinned_hash
from hashfold.arrays.planning.lowering import Indexes, Resolver, list_results, split_concatenation
from hashfold.graph import Node

RUN_LENGTH = 128
# With fewer blocks, the walk would take about as long as lowering them.
MIN_BLOCK_COUNT = 8
MAX_KEY_ELEMENTS = 1 << 22
MAX_ENTRY_BYTES = 16 << 20


class Recipe(NamedTuple):
    program: str
    sources: list[str]
    # The expression's index in `Run.tiled`, the coordinates, and `describe_tile`.
    tiles: list[tuple[int, Coordinates, tuple[int, ...]]]
    # Contents, or a blob with the range that is selected, if any. A blob is an index in
    # `Run.files`, or the complement of an index in `tiles`.
    inputs: list[bytes | tuple[int, ...]]


class UncacheableError(Exception):
    """The expression reads data that has no fingerprint, or its key would be too large."""


def describe_tile(chunk: Chunk, blobs: list[Blob]) -> tuple[int, ...]:
    """Tiles that share a step depend on what else is computed, so a recipe must check its own."""
    return chunk.offset, chunk.size, chunk.blob.size, blobs.index(chunk.blob)


def count_elements(indexes: Indexes, shape: tuple[int, ...]) -> int:
    """The size of `indexes.gather_values` for values of `shape`."""
    pairs = zip(indexes.arrays, shape, strict=True)
    return math.prod(np.broadcast_shapes(*(array.shape for array, length in pairs if length != 1)))


@dataclass
class Run:
    key: str = ""
    files: list[StoredFile] = field(default_factory=list)
    tiled: list[Tiled] = field(default_factory=list)
    recipes: dict[int, Recipe] = field(default_factory=dict)
    is_modified: bool = False

    def add_inputs(self, recipe: Recipe, resolver: Resolver) -> list[Node] | None:
        """Returns `None` if the recipe does not apply."""
        blobs: list[Blob] = []
        for index, coordinates, expected in recipe.tiles:
            chunk = resolver.find_tile(self.tiled[index], coordinates)
            blobs.append(chunk.blob)
            if describe_tile(chunk, blobs) != expected:
                return None
        nodes = []
        for item in recipe.inputs:
            if isinstance(item, bytes):
                nodes.append(resolver.add_bytes(item))
                continue
            blob = self.files[item[0]] if item[0] >= 0 else blobs[~item[0]]
            nodes.append(
                resolver.select_range(blob, *item[1:]) if item[1:] else resolver.add_blob(blob)
            )
        return nodes


class Recorder:
    """A resolver that notes what each node is, in the terms of `Recipe`."""

    def __init__(self, resolver: Resolver, run: Run, contents: dict[bytes, bytes]) -> None:
        self._resolver, self._run, self._contents = resolver, run, contents
        self._blobs: list[Blob] = []
        self._tiles: list[tuple[int, Coordinates, tuple[int, ...]]] = []
        self._origins: dict[Node, bytes | tuple[int, ...]] = {}

    def _note_origin(self, node: Node, blob: Blob, *bounds: int) -> Node:
        if isinstance(blob, StoredFile):
            files = enumerate(self._run.files)
            index = next(index for index, file in files if file.path == blob.path and file == blob)
        else:
            index = ~self._blobs.index(blob)
        self._origins[node] = (index, *bounds)
        return node

    def add_bytes(self, contents: bytes) -> Node:
        node = self._resolver.add_bytes(contents)
        # Equal contents become one object, which is pickled once.
        self._origins[node] = self._contents.setdefault(contents, contents)
        return node

    def add_blob(self, blob: Blob) -> Node:
        return self._note_origin(self._resolver.add_blob(blob), blob)

    def select_range(self, blob: Blob, start: int, stop: int) -> Node:
        return self._note_origin(self._resolver.select_range(blob, start, stop), blob, start, stop)

    def find_tile(self, expression: Tiled, coordinates: Coordinates) -> Chunk:
        chunk = self._resolver.find_tile(expression, coordinates)
        self._blobs.append(chunk.blob)
        index = self._run.tiled.index(expression)
        self._tiles.append((index, coordinates, describe_tile(chunk, self._blobs)))
        return chunk

    def save_recipe(self, index: int, program: str, sources: list[str], inputs: list[Node]) -> None:
        origins = [self._origins[node] for node in inputs]
        self._run.recipes[index] = Recipe(program, sources, self._tiles, origins)
        self._run.is_modified = True


class RecipeBook:
    """The recipes that one plan uses. `close` saves the new ones."""

    def __init__(self) -> None:
        self._context = open_cache(f"recipes {describe_libraries()} {get_pinned_hash()}")
        self._cache = self._context.__enter__()
        self._axes: dict[Reduction, int | None] = {}
        self._runs: dict[object, Run | None] = {}
        self._constant_hashes: dict[object, str] = {}
        self._contents: dict[bytes, bytes] = {}

    def close(self) -> None:
        for run in self._runs.values():
            if run is not None and run.is_modified:
                self._cache.store_entry(run.key, "", pickle.dumps(run.recipes), MAX_ENTRY_BYTES)
        self._runs.clear()
        self._context.__exit__(None, None, None)

    def create_recorder(self, resolver: Resolver, run: Run) -> Recorder:
        return Recorder(resolver, run, self._contents)

    def find_run(
        self, group: list[Reduction], block: Coordinates, is_final: bool
    ) -> tuple[Run | None, int]:
        """The run that contains `block`, if it can be cached, and the block's index in it."""
        first = group[0]
        if first not in self._axes:
            counts = [len(axis) - 1 for axis in first.input_boundaries]
            is_useful = max(counts, default=0) >= MIN_BLOCK_COUNT and first.operands[0].reads_series
            self._axes[first] = int(np.argmax(counts)) if is_useful else None
        if (axis := self._axes[first]) is None:
            return None, 0
        index = block[axis] % RUN_LENGTH
        key = (first, (*block[:axis], block[axis] - index, *block[axis + 1 :]), is_final)
        if key not in self._runs:
            try:
                self._runs[key] = self._load_run(group, axis, key[1], is_final)
            except UncacheableError:
                self._runs[key] = self._axes[first] = None
        return self._runs[key], index

    def _load_run(
        self, group: list[Reduction], long_axis: int, first_block: Coordinates, is_final: bool
    ) -> Run:
        first, run = group[0], Run()
        pairs = enumerate(zip(first.input_boundaries, first_block, strict=True))
        cuts = [
            boundaries[index : index + 1 + (RUN_LENGTH if axis == long_axis else 1)]
            for axis, (boundaries, index) in pairs
        ]
        ranges = [np.arange(item[0], item[-1]) for item in cuts]
        if first.overlap is not None:
            ranges[-1] = np.arange(cuts[-1][0], cuts[-1][-1] + first.overlap)
        if any(len(item) == 0 for item in ranges):
            raise UncacheableError
        indexes = Indexes([orient_key(item, axis, len(cuts)) for axis, item in enumerate(ranges)])
        facts: list[Any] = [first.axes, first.overlap, is_final, [item.tobytes() for item in cuts]]
        facts += [(item.reducer, item.dtype.str) for item in group]
        facts += self._walk_expressions(list_results(group), indexes, run)
        stream = io.BytesIO()
        pickler = pickle.Pickler(stream)
        # Without its memo, a pickle does not depend on which equal values are one object.
        pickler.fast = True
        pickler.dump(facts)
        run.key = _native.hash_blob(stream.getvalue())
        if contents := self._cache.find_entry(run.key, ""):
            run.recipes = pickle.loads(contents)
        return run

    def _hash_constant(self, expression: Constant, indexes: Indexes) -> str:
        """A constant that grows with the files is hashed only where the blocks read it."""
        values: NDArray[Any] = expression.values
        is_gathered = count_elements(indexes, values.shape) < values.size
        pairs = zip(indexes.keys, values.shape, strict=True)
        key = (expression, is_gathered and tuple(item for item, length in pairs if length != 1))
        if key not in self._constant_hashes:
            values = indexes.gather_values(values) if is_gathered else values
            contents_hash = _native.hash_blob(values.tobytes())
            self._constant_hashes[key] = f"{is_gathered} {values.shape} {contents_hash}"
        return self._constant_hashes[key]

    def _walk_expressions(
        self, roots: Sequence[Expression], root_indexes: Indexes, run: Run
    ) -> Iterator[Any]:
        """Follows `ProgramBuilder._lower_node`, and fills `run.files` and `run.tiled`."""
        stack = [(root, root_indexes) for root in roots]
        numbers: dict[Expression, int] = {}
        visited = set()
        while stack:
            expression, indexes = stack.pop()
            yield numbers.setdefault(expression, len(numbers)), indexes.keys
            if (expression, indexes.keys) in visited:
                continue
            visited.add((expression, indexes.keys))
            yield type(expression).__name__, expression.dtype.str, len(expression.operands)
            files: list[Any] = []
            match expression:
                case Elementwise():
                    yield (
                        expression.operator,
                        isinstance(expression, TableLookup) and expression.table,
                    )
                    stack += [
                        (item, indexes.adapt_to_shape(expression.shape, item.shape))
                        for item in expression.operands
                    ]
                case View(operands=[operand], keys=keys):
                    if any(count_elements(indexes, key.shape) > MAX_KEY_ELEMENTS for key in keys):
                        raise UncacheableError
                    stack.append((operand, Indexes(list(map(indexes.gather_values, keys)))))
                case Constant():
                    yield self._hash_constant(expression, indexes)
                case Concatenation():
                    labels, pieces = split_concatenation(expression, indexes)
                    yield labels.shape, labels.tobytes()
                    stack += [(expression.operands[part], item) for part, item in pieces]
                case Series(axis=axis, offsets=offsets):
                    parts = np.unique(find_blocks(offsets, indexes.arrays[axis]))
                    yield expression.identity, axis, offsets[parts].tobytes()
                    files = [expression.files[part] for part in parts.tolist()]
                case Source(stored=stored):
                    yield stored.group, stored.name, stored.shape, repr(stored.encoding)
                    files = [stored.file]
                case Tiled():
                    yield [axis.tobytes() for axis in expression.boundaries]
                    run.tiled.append(expression)
                case _:
                    raise UncacheableError
            if not all(file and file.fingerprint for file in files):
                raise UncacheableError
            yield "\0".join([f"{get_location(file)}\0{file.fingerprint}" for file in files])
            run.files += files
