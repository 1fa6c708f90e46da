"""Turns many expressions of one structure into one with a further axis, which needs fewer steps.

`groupby(...).map` builds such an expression for each group.
"""

import math
from collections.abc import Hashable, Sequence
from contextvars import ContextVar

import numpy as np

from hashfold.arrays.expressions import blocks, rechunking, views
from hashfold.arrays.expressions.nodes import (
    Concatenation,
    Constant,
    Elementwise,
    Expression,
    MovingReduction,
    Reduction,
    SlidingWindow,
    TableLookup,
    View,
)

MIN_PART_COUNT = 8
MAX_KEY_ELEMENTS = 1 << 22

# While the results of groups are concatenated, the expressions that the groups select from.
group_sources: ContextVar[frozenset[Expression]] = ContextVar("group_sources", default=frozenset())


class UnbatchableError(Exception):
    pass


class Batcher:
    """A *leaf* is an expression that is the same for all groups, other than a constant."""

    def __init__(self, sources: frozenset[Expression]) -> None:
        self._sources = sources
        self._structures: dict[Expression, int] = {}
        self._structure_numbers: dict[Hashable, int] = {}
        self._batches: dict[tuple[Expression, ...], Expression] = {}

    def _is_leaf(self, expression: Expression) -> bool:
        is_known = type(expression) in (
            *(Concatenation, Constant, Elementwise, MovingReduction),
            *(Reduction, SlidingWindow, TableLookup, View),
        )
        return not is_known or expression in self._sources

    def number_structure(self, expression: Expression) -> int:
        """Expressions with one number differ only in their keys and constants."""
        if expression not in self._structures:
            facts: list[object] = [expression]
            if not self._is_leaf(expression):
                facts = [type(expression), expression.shape, expression.dtype]
                facts += map(self.number_structure, expression.operands)
                match expression:
                    case Constant():
                        facts.append(expression.values.shape)
                    case Elementwise():
                        facts += [expression.operator, getattr(expression, "table", None)]
                    case View():
                        facts += [key.shape for key in expression.keys]
                    case Concatenation():
                        facts.append(expression.axis)
                    case Reduction():
                        facts += [expression.axes, repr(expression.reducer), expression.overlap]
            numbers = self._structure_numbers
            self._structures[expression] = numbers.setdefault(tuple(facts), len(numbers))
        return self._structures[expression]

    def stack_expressions(self, items: tuple[Expression, ...]) -> Expression:
        """`items` have one structure. The first axis has length 1 if they are all equal."""
        if items not in self._batches:
            self._batches[items] = self._create_batch(items)
        return self._batches[items]

    def _create_batch(self, items: tuple[Expression, ...]) -> Expression:
        first = items[0]
        if all(item is first for item in items):
            return views.index_axes(first, (None,))
        if isinstance(first, Constant):
            values = stack_arrays([vars(item)["values"] for item in items])
            return Constant(np.broadcast_to(values, (len(values), *first.shape)))
        columns = zip(*(item.operands for item in items), strict=True)
        operands = list(map(self.stack_expressions, columns))
        count = max(operand.shape[0] for operand in operands)
        match first:
            case TableLookup(operator=str(function)):
                return TableLookup(function, np.frombuffer(first.table), operands[0], first.dtype)
            case Elementwise():
                ndim = len(first.shape) + 1
                operands = [
                    views.index_axes(item, (slice(None), *[None] * (ndim - len(item.shape))))
                    for item in operands
                ]
                return Elementwise(first.operator, rechunking.align_operands(operands), first.dtype)
            case View():
                return stack_views(items, operands[0])
            case Concatenation():
                operands = [views.broadcast_axes(x, (count, *x.shape[1:])) for x in operands]
                return Concatenation(operands, first.axis + 1)
        assert isinstance(first, Reduction)
        return stack_reduction(first, operands[0])


def stack_arrays(arrays: Sequence[blocks.Index]) -> blocks.Index:
    """The new axis has length 1 if they all have the same bytes."""
    contents = arrays[0].tobytes()
    if all(array.tobytes() == contents for array in arrays):
        return arrays[0][None]
    if len(arrays) * arrays[0].size > MAX_KEY_ELEMENTS:
        raise UnbatchableError
    return np.stack(arrays)


def stack_views(items: Sequence[Expression], operand: Expression) -> Expression:
    ndim = len(items[0].shape) + 1
    keys = [views.orient_key(np.arange(operand.shape[0]), 0, ndim)]
    keys += map(stack_arrays, zip(*(vars(item)["keys"] for item in items), strict=True))
    view = View(operand, keys, (max(map(len, keys)), *items[0].shape))
    axes = range(ndim)
    boundaries = blocks.split_blocks(view.boundaries, [0], axes, rechunking.LINE_BLOCK_ELEMENTS)
    return View(operand, keys, view.shape, boundaries)


def stack_reduction(first: Reduction, operand: Expression) -> Expression:
    if first.reducer == "copy":
        return operand
    axes = [axis + 1 for axis in first.axes]
    if not (isinstance(first.reducer, dict) and "lines" in first.reducer):
        return Reduction(operand, axes, first.reducer, first.dtype)
    operand, boundaries = rechunking.rechunk_lines(operand, axes[0] if axes else len(first.shape))
    if first.overlap is None:
        return Reduction(operand, axes, first.reducer, first.dtype, boundaries, first.shape[-1])
    boundaries = (*boundaries[:-1], np.array([0, first.shape[-1]]))
    return MovingReduction(operand, first.reducer, first.dtype, boundaries, first.overlap)


def concatenate_batches(parts: Sequence[Expression], axis: int) -> Expression | None:
    """Equals their concatenation. It is `None` unless few structures cover all `parts`."""
    if not (sources := group_sources.get()) or len(parts) < MIN_PART_COUNT:
        return None
    batcher, indexes_by_structure = Batcher(sources), dict[int, list[int]]()
    try:
        for index, part in enumerate(parts):
            indexes_by_structure.setdefault(batcher.number_structure(part), []).append(index)
        is_empty = any(math.prod(part.shape) == 0 for part in parts)
        if is_empty or 2 * len(indexes_by_structure) > len(parts):
            return None
        offsets = np.cumsum([0, *(part.shape[axis] for part in parts)])
        batches, positions = [], []
        for indexes in indexes_by_structure.values():
            shape = parts[indexes[0]].shape
            batch = batcher.stack_expressions(tuple(parts[index] for index in indexes))
            members, rows = np.divmod(np.arange(len(indexes) * shape[axis]), shape[axis])
            keys = [views.orient_key(np.arange(n), i, len(shape)) for i, n in enumerate(shape)]
            keys[axis] = views.orient_key(rows, axis, len(shape))
            keys.insert(0, views.orient_key(members % batch.shape[0], axis, len(shape)))
            batches.append(View(batch, keys, (*shape[:axis], len(rows), *shape[axis + 1 :])))
            positions.append(offsets[indexes][members] + rows)
    except (RecursionError, UnbatchableError):
        return None
    key = (*[slice(None)] * axis, np.argsort(np.concatenate(positions)))
    return views.index_axes(views.concatenate_expressions(batches, axis), key)
