"""Makes Python's unbounded integers fail in a Numba function where Numba's would wrap around.

The substitute of Numba compiles each function again with these checks, wherever it was defined.
This runs in the sandbox. Any edit changes users' hashes.
"""

import ast
import builtins
import copy
import functools
import linecache
from collections.abc import Iterator
from types import CodeType, FunctionType
from typing import Any

from hashfold.functions.indexes import IndexWidener

CHECK_NAME, POWER_NAME = "__check_integer__", "__compute_power__"
GROWING_OPERATORS = (ast.Add, ast.FloorDiv, ast.LShift, ast.Mult, ast.Pow, ast.Sub)
# The low 64 bits of their results depend only on those of their operands.
MODULAR_OPERATORS = (ast.Add, ast.BitAnd, ast.BitOr, ast.BitXor, ast.LShift, ast.Mult, ast.Sub)
# Their results are no larger than their arguments, or are no integers.
BOUNDED_FUNCTIONS = ("enumerate", "float", "len", "max", "min", "prange", "range", "zip")
# Local variables for the parts of an assignment's target, which must be evaluated only once.
OWNER_NAME, KEY_NAME = "__owner__", "__key__"


def check_integer(value: Any) -> Any:
    if type(value) is int and not -(2**63) <= value < 2**63:
        raise OverflowError("overflow of a 64-bit integer in an interpreted Numba function")
    return value


def compute_power(base: Any, exponent: Any, is_in_place: bool = False) -> Any:
    """Python's power would be a float, and Numba's an integer."""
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


def is_constant(node: ast.AST) -> bool:
    """Python evaluates such an expression before Numba sees it."""
    operands = (item for item in ast.walk(node) if isinstance(item, ast.expr))
    return all(isinstance(item, ast.BinOp | ast.Constant | ast.UnaryOp) for item in operands)


def may_overflow(operator: ast.operator, *operands: ast.expr) -> bool:
    """Each check costs a call, so this excludes floats."""
    constants = (item.value for item in operands if isinstance(item, ast.Constant))
    return isinstance(operator, GROWING_OPERATORS) and all(isinstance(x, int) for x in constants)


def create_call(name: str, *arguments: ast.expr) -> ast.Call:
    call = ast.Call(ast.Name(name, ast.Load()), list(arguments), [])
    # The line of a decorator identifies its function's code.
    return ast.copy_location(call, arguments[0])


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


def remove_index_checks(index: ast.expr) -> ast.expr:
    """An index beyond 64 bits fails by itself, so `values[index + 1]` needs no check."""
    match index:
        case ast.Tuple(items):
            index.elts = list(map(remove_index_checks, items))
        case ast.Call(
            ast.Name(name), [ast.BinOp(_, ast.Add() | ast.Sub(), ast.Constant()) as value]
        ):
            return value if name == CHECK_NAME else index
    return index


def check_assignment(node: ast.AugAssign) -> list[ast.stmt]:
    statements: list[ast.stmt] = []

    def store_value(name: str, value: ast.expr) -> ast.expr:
        statements.append(ast.Assign([ast.Name(name, ast.Store())], value))
        return ast.Name(name, ast.Load())

    if not isinstance(target := node.target, ast.Name):
        target.value = store_value(OWNER_NAME, target.value)
    if isinstance(target, ast.Subscript):
        target.slice = store_value(KEY_NAME, target.slice)
    (current := copy.copy(target)).ctx = ast.Load()
    if isinstance(node.op, ast.Pow):
        power = create_call(POWER_NAME, current, node.value, ast.Constant(True))
        statements.append(ast.Assign([target], create_check(power)))
    else:
        statements += [node, ast.Expr(create_check(current))]
    return [ast.copy_location(statement, node) for statement in statements]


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
            case ast.Call(ast.Name("pow") | ast.Attribute(ast.Name("operator"), "pow"), [_, _]):
                return create_check(create_call(POWER_NAME, *node.args))
            case ast.BinOp(left, operator, right) if may_overflow(operator, left, right):
                return create_check(node)
            case ast.UnaryOp(ast.USub()):
                return create_check(node)
            case ast.Call(function) if getattr(function, "id", "") not in BOUNDED_FUNCTIONS:
                return create_check(node)
            case ast.AugAssign(_, operator, value) if may_overflow(operator, value):
                return check_assignment(node)
            case ast.Subscript():
                node.slice = remove_index_checks(node.slice)
        return node


def iterate_codes(code: CodeType) -> Iterator[CodeType]:
    yield code
    for constant in code.co_consts:
        if isinstance(constant, CodeType):
            yield from iterate_codes(constant)


@functools.cache
def parse_file(file_name: str) -> ast.Module:
    return ast.parse("".join(linecache.getlines(file_name)))


def compile_checked_code(code: CodeType) -> CodeType:
    """Compiles the top-level statement that contains `code`, so that its scopes stay the same."""
    statements = parse_file(code.co_filename).body
    enclosing = [item for item in statements if (item.end_lineno or 0) >= code.co_firstlineno][:1]
    tree = IntegerChecker().visit(ast.Module(copy.deepcopy(enclosing), []))
    tree = IndexWidener().visit_tree(ast.fix_missing_locations(tree))
    module = compile(ast.fix_missing_locations(tree), code.co_filename, "exec")
    key = (code.co_qualname, code.co_firstlineno, code.co_freevars)
    codes = [
        x for x in iterate_codes(module) if (x.co_qualname, x.co_firstlineno, x.co_freevars) == key
    ]
    if len(codes) != 1:
        raise TypeError(
            f"the Numba function {code.co_qualname} is interpreted, which needs its source; define "
            "it in a file, and on a line without another lambda"
        )
    return codes[0]


def add_integer_checks(function: FunctionType) -> FunctionType:
    """A copy of `function`, whose own callers keep Python's integers."""
    vars(builtins).update({CHECK_NAME: check_integer, POWER_NAME: compute_power})
    code = compile_checked_code(function.__code__)
    checked = FunctionType(
        code, function.__globals__, function.__name__, function.__defaults__, function.__closure__
    )
    checked.__kwdefaults__ = function.__kwdefaults__
    return checked
