"""Makes Python's unbounded integers fail in a Numba function where Numba's would wrap around."""

import ast
from typing import Any

CHECK_NAME, POWER_NAME = "__check_integer__", "__compute_power__"
GROWING_OPERATORS = (ast.Add, ast.LShift, ast.Mult, ast.Pow, ast.Sub)
# The low 64 bits of their results depend only on those of their operands.
MODULAR_OPERATORS = (ast.Add, ast.BitAnd, ast.BitOr, ast.BitXor, ast.LShift, ast.Mult, ast.Sub)


def check_integer(value: Any) -> Any:
    """Runs in the sandbox."""
    if type(value) is int and not -(2**63) <= value < 2**63:
        raise OverflowError("overflow of a 64-bit integer in an interpreted Numba function")
    return value


def compute_power(base: Any, exponent: Any, is_in_place: bool = False) -> Any:
    """Runs in the sandbox. Python's power would be a float, and Numba's an integer."""
    if isinstance(base, int) and isinstance(exponent, int) and exponent < 0:
        # 1 and -1 are their own reciprocals, so Numba's integer is exact.
        if abs(base) == 1:
            return base**-exponent
        raise ValueError(
            f"the integer {base} has the negative exponent {exponent} in an interpreted Numba "
            "function; convert the base to a float"
        )
    if is_in_place:
        base **= exponent
        return base
    return base**exponent


CHECK_FUNCTIONS = {CHECK_NAME: check_integer, POWER_NAME: compute_power}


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


def create_call(name: str, *arguments: ast.expr) -> ast.Call:
    return ast.Call(ast.Name(name, ast.Load()), list(arguments), [])


def create_check(value: ast.expr) -> ast.Call:
    return create_call(CHECK_NAME, value)


def defer_checks(node: ast.BinOp) -> ast.expr:
    """`node` is an integer. If it fits in 64 bits, it has Numba's value despite any overflow."""

    def remove_checks(item: ast.expr) -> ast.expr:
        match item:
            case ast.Call(ast.Name(name), [ast.BinOp(op=operator) as value]) if (
                name == CHECK_NAME and isinstance(operator, MODULAR_OPERATORS)
            ):
                return remove_checks(value)
            case ast.BinOp(left, ast.LShift() as operator, right):
                return ast.BinOp(remove_checks(left), operator, right)
            case ast.BinOp(left, operator, right) if isinstance(operator, MODULAR_OPERATORS):
                return ast.BinOp(remove_checks(left), operator, remove_checks(right))
        return item

    unchecked = remove_checks(node)
    return node if ast.dump(unchecked) == ast.dump(node) else create_check(unchecked)


class IntegerChecker(ast.NodeTransformer):
    def visit(self, node: ast.AST) -> Any:
        if isinstance(node, ast.pattern) or (isinstance(node, ast.expr) and is_constant(node)):
            return node
        self.generic_visit(node)
        match node:
            case ast.BinOp(op=ast.BitAnd()):
                return defer_checks(node)
            case ast.BinOp(
                ast.Call(ast.Name(name), [ast.BinOp(op=ast.LShift())]), ast.Sub(), ast.Constant(1)
            ) if name == CHECK_NAME:
                return defer_checks(node)
            case ast.BinOp(left, ast.Pow(), right) if not isinstance(right, ast.Constant):
                return create_check(create_call(POWER_NAME, left, right))
            case ast.AugAssign(ast.Name(name) as target, ast.Pow(), value):
                arguments = ast.Name(name, ast.Load()), value, ast.Constant(True)
                power = create_check(create_call(POWER_NAME, *arguments))
                return ast.copy_location(ast.Assign([target], power), node)
            case ast.BinOp(left, operator, right) if may_overflow(operator, left, right):
                return create_check(node)
            case ast.AugAssign(ast.Name(name), operator, value) if may_overflow(operator, value):
                return [node, ast.Expr(create_check(ast.Name(name, ast.Load())))]
        return node


def add_integer_checks(text: str) -> str:
    """The definition `text`, whose globals must include `CHECK_FUNCTIONS`."""
    return ast.unparse(IntegerChecker().visit(ast.parse(text)))
