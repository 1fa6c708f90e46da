"""Turns expressions into a graph, and the graph's results into NumPy arrays."""

import contextvars
import functools
import itertools
import math
import struct
from collections.abc import Callable, Iterator, Mapping, Sequence
from typing import Any, NamedTuple, TypeVar

import numpy as np
from numpy.typing import NDArray

from hashfold import _native
from hashfold.arrays.expressions.nodes import Expression, Reduction, Tiled
from hashfold.arrays.expressions.preconditions import explain_failure
from hashfold.arrays.expressions.storage import Coordinates, StoredFile, plan_listings, set_variable
from hashfold.arrays.input.remote import (
    find_stored_hashes,
    name_remote_files,
    save_hashes,
    upload_remote_files,
)
from hashfold.arrays.input.versions import get_content_hash, select_final_files
from hashfold.arrays.planning import results
from hashfold.arrays.planning.collector import pause_collector
from hashfold.arrays.planning.descriptions import Describer, count_tiles, describe_dtype
from hashfold.arrays.planning.failures import find_failed_call
from hashfold.arrays.planning.kernels import add_kernels
from hashfold.client import Client, Job
from hashfold.errors import StepFailedError
from hashfold.functions.runtime import use_stored_runtime
from hashfold.graph import Graph

MERGE_FAN_IN = 16
# Results are downloaded in batches of about this size.
DOWNLOAD_BYTES = 32 << 20
# Those of the labels and selectors that the native planner creates.
UNSIGNED_DTYPES = [np.dtype(f"u{size}") for size in (1, 2, 4, 8)]
# A plan with a greater `tiled_depth` runs on its own thread, where no signal interrupts it.
MAX_CALLER_STACK_DEPTH = 128
# An upper bound of the native planner's stack for each level of `tiled_depth`.
STACK_BYTES_PER_LEVEL = 32 << 10

Result = TypeVar("Result")


class Tile(NamedTuple):
    """A byte range of a step's result, which holds one tile of one of a plan's expressions."""

    root_index: int
    coordinates: Coordinates
    hash: str
    offset: int
    size: int


def get_tile_slices(expression: Tiled, coordinates: Coordinates) -> tuple[slice, ...]:
    pairs = zip(expression.boundaries, coordinates, strict=True)
    return tuple(slice(int(axis[index]), int(axis[index + 1])) for axis, index in pairs)


def get_tile_shape(expression: Tiled, coordinates: Coordinates) -> list[int]:
    return [item.stop - item.start for item in get_tile_slices(expression, coordinates)]


def call_planner(plan_steps: Callable[[], Result], tiled_depth: int) -> Result:
    """Calls `plan_steps` with a stack that is large enough for `tiled_depth` levels."""
    if tiled_depth <= MAX_CALLER_STACK_DEPTH:
        return plan_steps()
    context = contextvars.copy_context()
    stack_bytes = tiled_depth * STACK_BYTES_PER_LEVEL
    return _native.call_with_stack(stack_bytes, lambda: context.run(plan_steps))


class Plan:
    """The graph that computes `expressions`.

    Its outputs are their tiles and, with `descriptions`, a tree that describes each one's tiles.
    From each of `section_starts` on, the expressions get the steps that they would get alone.
    With `is_estimate`, remote files are not stored, so the graph may not be able to run.
    """

    def __init__(
        self,
        expressions: Sequence[Expression],
        client: Client | None,
        descriptions: Sequence[results.Description] = (),
        section_starts: Sequence[int] = (0,),
        is_estimate: bool = False,
    ) -> None:
        self.graph = Graph()
        self.roots = [
            item if isinstance(item, Tiled) else Reduction(item, (), "copy", item.dtype)
            for item in expressions
        ]
        self._descriptions = descriptions
        names = [item.name for item in descriptions] or ["array"] * len(expressions)
        root_names, kernels = dict(zip(self.roots, names, strict=True)), add_kernels(self.graph)
        sections = itertools.starmap(slice, itertools.pairwise([*section_starts, len(self.roots)]))
        describers = [
            Describer(self.graph, kernels, self.roots[section], descriptions[section], root_names)
            for section in sections
        ]
        plan_steps = functools.partial(
            _native.plan_steps,
            self.graph._definitions,
            describers,
            kernels._index,
            MERGE_FAN_IN,
            list(map(describe_dtype, UNSIGNED_DTYPES)),
        )
        with pause_collector(), set_variable(plan_listings, {}):
            self._outputs, self._files, self._file_indexes, self._invocations = call_planner(
                plan_steps, max((root.tiled_depth for root in self.roots), default=0)
            )
        self.has_tiles = any(0 not in root.shape for root in self.roots)
        remote_files = []
        for file in self._files:
            if file.file_system is None:
                self.graph._expect_version(file.path, file.version, get_content_hash(file))
            else:
                remote_files.append(file)
        use_stored_runtime(self.graph, client)
        if is_estimate and client:
            hashes, self.graph._unsent_sizes = name_remote_files(remote_files, client)
        else:
            hashes = upload_remote_files(remote_files, client)
        self._replace_files(hashes)

    def _replace_files(self, hashes: Mapping[StoredFile, str]) -> None:
        """Makes the graph name the files in `hashes` by those, so that it does not upload them."""
        for file, index in zip(self._files, self._file_indexes, strict=True) if hashes else ():
            if file in hashes:
                self.graph._replace_line(index, hashes[file])

    def _run_graph(self, client: Client, **job_options: Any) -> Job:
        """Does not read a local file that an earlier run has hashed and stored."""
        files = [file for file in self._files if file.file_system is None]
        hashes = find_stored_hashes([file for file in files if not get_content_hash(file)], client)
        self._replace_files(hashes)
        final_files = select_final_files([file for file in files if file not in hashes])
        job = client.run_graph(self.graph, **job_options)
        save_hashes({file: self.graph._file_hashes[file.path] for file in final_files})
        return job

    def compute_tiles(
        self, client: Client, **job_options: Any
    ) -> tuple[list[Tile], dict[int, str]]:
        """Runs the job. Also returns the computation hash of each described expression."""
        try:
            outputs = self._run_graph(client, **job_options).get_results() if self.has_tiles else {}
        except StepFailedError as error:
            error.reason = explain_failure(error.reason)
            error.args = (error.name, error.computation, error.reason)
            if failed_call := find_failed_call(error.reason, self._invocations, self.graph, client):
                error.failed_call = failed_call
                error.add_note("error.rerun_locally() repeats the failed call in this process")
            raise
        get_name, tiles, computations = self.graph._definitions.get_name, [], {}
        for index, (fields, tree) in enumerate(self._outputs):
            positions = itertools.product(*map(range, count_tiles(self.roots[index])))
            rows = struct.iter_unpack("<3Q", fields)
            tiles += [
                Tile(index, coordinates, outputs[get_name(line)].hash, offset, size)
                for coordinates, (line, offset, size) in zip(positions, rows, strict=True)
            ]
            if tree is not None:
                computations[index] = outputs[get_name(tree)].computation
        return tiles, computations

    def download_tiles(
        self, tiles: Sequence[Tile], client: Client
    ) -> Iterator[tuple[Tile, NDArray[Any]]]:
        """Holds only one batch of results in memory."""
        tiles_by_hash: dict[str, list[Tile]] = {}
        for tile in tiles:
            tiles_by_hash.setdefault(tile.hash, []).append(tile)
        batches: dict[int, list[str]] = {}
        total_size = 0
        for hash, members in tiles_by_hash.items():
            batches.setdefault(total_size // DOWNLOAD_BYTES, []).append(hash)
            total_size += max(tile.offset + tile.size for tile in members)
        for hashes in batches.values():
            for hash, blob in zip(hashes, client.read_blobs(hashes), strict=True):
                for tile in tiles_by_hash[hash]:
                    root = self.roots[tile.root_index]
                    shape, dtype = (
                        get_tile_shape(root, tile.coordinates),
                        root.dtype.newbyteorder("<"),
                    )
                    values = np.frombuffer(blob, dtype, math.prod(shape), tile.offset)
                    yield tile, values.reshape(shape)

    def compute_arrays(self, client: Client, **job_options: Any) -> list[NDArray[Any]]:
        arrays = [np.empty(root.shape, root.dtype) for root in self.roots]
        tiles, computations = self.compute_tiles(client, **job_options)
        for (index, coordinates, *_), values in self.download_tiles(tiles, client):
            arrays[index][get_tile_slices(self.roots[index], coordinates)] = values
        for index, computation in computations.items():
            results.record_computation(arrays[index], computation, self._descriptions[index])
        return arrays
