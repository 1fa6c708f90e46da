"""Makes Python's unbounded integers fail in a Numba function where Numba's would wrap around."""

import ast
from typing import Any

CHECK_NAME = "__check_integer__"
GROWING_OPERATORS = (ast.Add, ast.LShift, ast.Mult, ast.Pow, ast.Sub)


def check_integer(value: Any) -> Any:
    """Runs in the sandbox."""
    if type(value) is int and not -(2**63) <= value < 2**63:
        raise OverflowError("overflow of a 64-bit integer in an interpreted Numba function")
    return value


def is_constant(node: ast.AST) -> bool:
    """Python evaluates such an expression before Numba sees it."""
    operands = (item for item in ast.walk(node) if isinstance(item, ast.expr))
    return all(isinstance(item, ast.BinOp | ast.Constant | ast.UnaryOp) for item in operands)


def may_overflow(operator: ast.operator, *operands: ast.expr) -> bool:
    """Each check costs a call, so this excludes floats, and offsets such as `index + 1`."""
    constants = [item.value for item in operands if isinstance(item, ast.Constant)]
    is_sum = isinstance(operator, ast.Add | ast.Sub)
    return isinstance(operator, GROWING_OPERATORS) and all(
        isinstance(item, int) and not (is_sum and item < 2**32) for item in constants
    )


def create_check(value: ast.expr) -> ast.Call:
    return ast.Call(ast.Name(CHECK_NAME, ast.Load()), [value], [])


class IntegerChecker(ast.NodeTransformer):
    def visit(self, node: ast.AST) -> Any:
        if isinstance(node, ast.pattern) or (isinstance(node, ast.expr) and is_constant(node)):
            return node
        self.generic_visit(node)
        match node:
            case ast.BinOp(left, operator, right) if may_overflow(operator, left, right):
                return create_check(node)
            case ast.AugAssign(ast.Name(name), operator, value) if may_overflow(operator, value):
                return [node, ast.Expr(create_check(ast.Name(name, ast.Load())))]
        return node


def add_integer_checks(text: str) -> str:
    """The definition `text`, in which the global `CHECK_NAME` must be `check_integer`."""
    return ast.unparse(IntegerChecker().visit(ast.parse(text)))
