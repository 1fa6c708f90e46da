"""Reductions by label, which read each block once for all of its groups.

The groups are cut into *tiles*. A block's step writes one *section* for each tile that it touches,
which spans the block's first to last group there. A tile is the merge of its sections.
"""

import itertools
import math
from collections.abc import Iterator, Sequence
from typing import Any, NamedTuple

import numpy as np

from hashfold import _native
from hashfold.arrays.expressions import blocks
from hashfold.arrays.expressions.blocks import Boundaries, Index
from hashfold.arrays.expressions.nodes import Expression, Reducer, Reduction, plan_blocks
from hashfold.arrays.expressions.storage import Coordinates

MAX_TILE_RESULTS = 1 << 20
# A tile's groups start within this many blocks, so that selecting a few groups reads few blocks.
MAX_TILE_STARTS = 8


class Section(NamedTuple):
    """The groups from `start` to `stop`."""

    start: int
    stop: int
    is_final: bool


def cut_groups(block_ids: Index, groups: Index, group_count: int, tile_length: int) -> Index:
    """The boundaries of the tiles, given each pair of a block and one of its groups, in order."""
    firsts = np.flatnonzero(np.diff(block_ids, prepend=-1))
    lasts = np.flatnonzero(np.diff(block_ids, append=-1))
    opened, closed = (np.bincount(groups[item], minlength=group_count) for item in (firsts, lasts))
    # A cut that no block spans costs no section.
    is_cut = (np.cumsum(opened - closed) == opened - closed) & (opened > 0)
    present_groups, first_pairs = np.unique(groups, return_index=True)
    batches = np.maximum.accumulate(block_ids[first_pairs]) // MAX_TILE_STARTS
    is_cut[present_groups[1:][np.diff(batches) > 0]] = True
    is_cut[present_groups[:1]], is_cut[0] = False, True
    cuts = np.append(np.flatnonzero(is_cut), group_count)
    return blocks.split_blocks((cuts,), [0], [0], tile_length)[0]


class Grouping:
    """Assigns each position of `operand` to one of `count` groups, or to none by the label `count`.

    `labels` has the dimensions of `operand`, and broadcasts to it. As an array, it varies only
    along the reduced `axes`. These include axis 0, which has length 1, and holds the groups of a
    result.
    """

    def __init__(
        self, operand: Expression, labels: Expression | Index, count: int, axes: Sequence[int]
    ) -> None:
        self.labels, self.count, self.axes = labels, count, tuple(sorted(axes))
        boundaries = plan_blocks(operand, self.axes)
        kept_axes = [axis for axis in range(len(boundaries)) if axis not in self.axes]
        kept_size = math.prod(blocks.get_block_shape([boundaries[axis] for axis in kept_axes]))
        tile_length = 1 << max(0, (MAX_TILE_RESULTS // kept_size).bit_length() - 1)
        # The axes along which blocks differ in their groups.
        self._label_axes: list[int] = []
        self.identity: object = labels
        if isinstance(labels, Expression):
            block_ids, groups = np.zeros(count, np.intp), np.arange(count)
        else:
            self.identity = (labels.shape, _native.hash_blob(labels.tobytes()))
            self._label_axes = [axis for axis in self.axes if labels.shape[axis] > 1]
            block_ids, groups = self._list_pairs(labels, boundaries)
        self._block_counts = [len(axis) - 1 for axis in boundaries]
        self.tile_boundaries = cut_groups(block_ids, groups, count, tile_length)
        self._add_sections(block_ids, groups)
        local_counts = (sum(b - a for a, b, _ in item) for item in self._sections.values())
        limit = max(1, blocks.MAX_BLOCK_RESULTS // max(local_counts, default=1))
        self.input_boundaries = blocks.split_blocks(boundaries, kept_axes, kept_axes, limit)

    def _list_pairs(self, labels: Index, boundaries: Boundaries) -> tuple[Index, Index]:
        block_ids = np.zeros((1,) * labels.ndim, np.int64)
        for axis in self._label_axes:
            indexes = blocks.find_blocks(boundaries[axis], np.arange(labels.shape[axis]))
            trailing_shape = [1] * (labels.ndim - 1 - axis)
            block_ids = block_ids * (len(boundaries[axis]) - 1)
            block_ids = block_ids + indexes.reshape(-1, *trailing_shape)
        keys = (block_ids * self.count + labels)[labels < self.count]
        return np.divmod(np.unique(keys[np.diff(keys, prepend=-1) != 0]), self.count)

    def _add_sections(self, block_ids: Index, groups: Index) -> None:
        cuts = self.tile_boundaries.tolist()
        tiles = blocks.find_blocks(self.tile_boundaries, groups)
        keys = block_ids * len(cuts) + tiles
        firsts = np.flatnonzero(np.diff(keys, prepend=-1))
        lasts = np.flatnonzero(np.diff(keys, append=-1))
        other_axes = set(self.axes) - set(self._label_axes)
        repeat_count = math.prod(self._block_counts[axis] for axis in other_axes)
        section_counts = (np.bincount(tiles[firsts]) * repeat_count).tolist()
        self._sections: dict[int, list[Section]] = {}
        # For each tile, its blocks and the index of its section in each.
        self._sources: dict[int, list[tuple[int, int]]] = {}
        columns = (block_ids[firsts], tiles[firsts], groups[firsts], groups[lasts] + 1)
        for block_id, tile, start, stop in zip(*(item.tolist() for item in columns), strict=True):
            sections = self._sections.setdefault(block_id, [])
            self._sources.setdefault(tile, []).append((block_id, len(sections)))
            sections.append(
                Section(cuts[tile], cuts[tile + 1], True)
                if section_counts[tile] == 1
                else Section(start, stop, False)
            )

    def get_sections(self, block: Coordinates) -> list[Section]:
        block_id = 0
        for axis in self._label_axes:
            block_id = block_id * self._block_counts[axis] + block[axis]
        return self._sections[block_id]

    def list_sources(self, coordinates: Coordinates) -> Iterator[tuple[Coordinates, int]]:
        """The blocks that the tile at `coordinates` needs, with its section's index in each."""
        choices: list[Any] = [
            range(self._block_counts[axis]) if axis in self.axes else [index]
            for axis, index in enumerate(coordinates)
        ]
        for block_id, section_index in self._sources.get(coordinates[0], ()):
            for axis in reversed(self._label_axes):
                block_id, index = divmod(block_id, self._block_counts[axis])
                choices[axis] = [index]
            yield from ((block, section_index) for block in itertools.product(*choices))

    def compute_local_labels(self, block: Coordinates) -> Index:
        """Numbers the groups of the block's sections from 0."""
        assert not isinstance(self.labels, Expression)
        key = tuple(
            slice(cuts[index], cuts[index + 1]) if axis in self._label_axes else slice(None)
            for axis, (cuts, index) in enumerate(zip(self.input_boundaries, block, strict=True))
        )
        labels, sections = self.labels[key], self.get_sections(block)
        starts = np.array([*(item.start for item in sections), self.count])
        offsets = np.cumsum([0, *(item.stop - item.start for item in sections)])
        local_labels = labels - (starts - offsets)[blocks.find_blocks(starts, labels)]
        return np.asarray(local_labels, np.min_scalar_type(offsets[-1]))


class GroupedReduction(Reduction):
    """Its second operand, if it has one, holds the labels."""

    def __init__(
        self, operand: Expression, grouping: Grouping, reducer: Reducer, dtype: np.dtype[Any]
    ) -> None:
        labels = [grouping.labels] if isinstance(grouping.labels, Expression) else []
        super().__init__(operand, grouping.axes, reducer, dtype, grouping.input_boundaries)
        self.grouping = grouping
        self.operands += tuple(labels)
        self.boundaries = (grouping.tile_boundaries, *self.boundaries[1:])
        self.shape = (grouping.count, *self.shape[1:])
