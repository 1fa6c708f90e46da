"""Conditions on values that only a step can test.

A step that finds one violated looks up its index, which is out of any table's bounds, and so fails.
"""

import enum


class Precondition(enum.Enum):
    FINITE_MATRIX = (-(1 << 52) - 1, "the matrix of numpy.linalg.svd has NaN or infinity")
    NONZERO_WEIGHTS = (-(1 << 52) - 2, "the weights of numpy.average sum to zero")

    def __init__(self, index: int, violation: str) -> None:
        self.index, self.violation = index, violation


def explain_failure(reason: str) -> str:
    """Replaces the kernels' message about the index of a precondition."""
    for item in Precondition:
        reason = reason.replace(f"index {item.index} is out of bounds for length 1", item.violation)
    return reason
