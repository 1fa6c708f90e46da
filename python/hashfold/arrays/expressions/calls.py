"""The expressions of a user's own procedure, which one step applies to each block of a grid."""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any, NamedTuple, Protocol, TypeAlias

import numpy as np
from numpy.typing import NDArray

from hashfold.arrays.expressions.blocks import Boundaries
from hashfold.arrays.expressions.nodes import Expression, Tiled
from hashfold.arrays.expressions.storage import Coordinates
from hashfold.graph import Graph, Node

# The dtype and shape of one block, which is stored in C order and little-endian.
BlockType: TypeAlias = tuple[np.dtype[Any], list[int]]


class Layout(NamedTuple):
    """How an input or output is cut into blocks."""

    dtype: np.dtype[Any]
    boundaries: Boundaries
    # The grid's axis for each axis, or `None` if that has one block.
    grid_axes: tuple[int | None, ...]

    def find_block(self, position: Coordinates) -> Coordinates:
        return tuple(0 if axis is None else position[axis] for axis in self.grid_axes)

    def get_slices(self, position: Coordinates) -> tuple[slice, ...]:
        pairs = zip(self.boundaries, self.find_block(position), strict=True)
        return tuple(slice(int(axis[index]), int(axis[index + 1])) for axis, index in pairs)

    def get_block_type(self, position: Coordinates) -> BlockType:
        return self.dtype, [item.stop - item.start for item in self.get_slices(position)]


class Invocation(NamedTuple):
    """One block's step. Its result is the concatenation of the outputs."""

    name: str
    inputs: list[Node]
    input_types: list[BlockType]
    output_types: list[BlockType]


class Procedure(Protocol):
    name: str
    # Whether the step itself fails unless it wrote the outputs' exact size.
    checks_outputs: bool

    def add_step(self, graph: Graph, invocation: Invocation) -> Node:
        """It is called once for each combination of block types, and the planner repeats its steps.

        Those are the steps whose names end with `invocation.name`. The last one is returned.
        """


@dataclass(frozen=True, eq=False)
class Call:
    procedure: Procedure
    grid_ndim: int
    inputs: Sequence[tuple[Expression | NDArray[Any], Layout]]
    outputs: Sequence[Layout]


class CallResult(Tiled):
    """Output `index` of `call`."""

    def __init__(self, call: Call, index: int) -> None:
        operands = [item for item, _ in call.inputs if isinstance(item, Expression)]
        super().__init__(call.outputs[index].boundaries, call.outputs[index].dtype, operands)
        self.call = call
        self.index = index
