"""Reductions by label, which read each block once for all of its groups.

The groups are cut into *tiles*. A block's step writes one *section* for each tile that it touches,
which spans the block's first to last group there. A tile is the merge of its sections.
"""

import math
from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from hashfold import _native
from hashfold.arrays.expressions import blocks
from hashfold.arrays.expressions.blocks import Boundaries, Index
from hashfold.arrays.expressions.nodes import Expression, Reducer, Reduction, plan_blocks

MAX_TILE_RESULTS = 1 << 20
# A tile's groups start within this many blocks, so that selecting a few groups reads few blocks.
MAX_TILE_STARTS = 8


class Sections(NamedTuple):
    """Section `i` holds the groups from `starts[i]` to `stops[i]` of `tiles[i]`.

    They are sorted by `block_ids`, the blocks' flat indexes on the label axes, and then by tile.
    """

    block_ids: Index
    tiles: Index
    starts: Index
    stops: Index
    # Whether it is its tile's only section, and so spans the tile.
    is_final: NDArray[np.bool_]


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
        self.label_axes: list[int] = []
        self.identity: object = labels
        if isinstance(labels, Expression):
            block_ids, groups = np.zeros(count, np.intp), np.arange(count)
        else:
            self.identity = (labels.shape, _native.hash_blob(labels.tobytes()))
            self.label_axes = [axis for axis in self.axes if labels.shape[axis] > 1]
            block_ids, groups = self._list_pairs(labels, boundaries)
        self.tile_boundaries = cut_groups(block_ids, groups, count, tile_length)
        other_axes = set(self.axes) - set(self.label_axes)
        repeat_count = math.prod(len(boundaries[axis]) - 1 for axis in other_axes)
        self.sections = self._cut_sections(block_ids, groups, repeat_count)
        firsts = np.flatnonzero(np.diff(self.sections.block_ids, prepend=-1))
        local_counts = np.add.reduceat(self.sections.stops - self.sections.starts, firsts)
        limit = max(1, blocks.MAX_BLOCK_RESULTS // int(local_counts.max(initial=1)))
        self.input_boundaries = blocks.split_blocks(boundaries, kept_axes, kept_axes, limit)

    def _list_pairs(self, labels: Index, boundaries: Boundaries) -> tuple[Index, Index]:
        block_ids = np.zeros((1,) * labels.ndim, np.int64)
        for axis in self.label_axes:
            indexes = blocks.find_blocks(boundaries[axis], np.arange(labels.shape[axis]))
            trailing_shape = [1] * (labels.ndim - 1 - axis)
            block_ids = block_ids * (len(boundaries[axis]) - 1)
            block_ids = block_ids + indexes.reshape(-1, *trailing_shape)
        keys = (block_ids * self.count + labels)[labels < self.count]
        return np.divmod(np.unique(keys[np.diff(keys, prepend=-1) != 0]), self.count)

    def _cut_sections(self, block_ids: Index, groups: Index, repeat_count: int) -> Sections:
        """Each of `block_ids` stands for `repeat_count` of a tile's blocks."""
        cuts = self.tile_boundaries
        tiles = blocks.find_blocks(cuts, groups)
        keys = block_ids * len(cuts) + tiles
        firsts = np.flatnonzero(np.diff(keys, prepend=-1))
        lasts = np.flatnonzero(np.diff(keys, append=-1))
        tiles = tiles[firsts]
        is_final = np.bincount(tiles)[tiles] * repeat_count == 1
        starts = np.where(is_final, cuts[tiles], groups[firsts])
        stops = np.where(is_final, cuts[tiles + 1], groups[lasts] + 1)
        return Sections(block_ids[firsts], tiles, starts, stops, is_final)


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
