"""Patches the compiled NumPy of the pinned 32-bit module, so that its default integer has 64 bits.

Unpatched, C's `long` is the default integer, `int32` and the index type `intp`. The patches make
the first `long long` and the second `int`. Only indexes remain `long`: NumPy accepts `int64`
wherever it needs one, and checks the range of a 64-bit integer or a float that it casts to one.
A cast of a float that C leaves undefined gets the value that it has on x86-64.
Every byte here affects the interpreter's hash.
"""

import io
import struct

from hashfold.errors import HashfoldError
from hashfold.functions.wasm import (
    CALL,
    CODE,
    DATA,
    DROP,
    END,
    I32_CONST,
    IMPORT_COUNT,
    PROC_EXIT,
    add_length,
    append_function,
    call_function,
    encode_integer,
    push_constant,
    read_integer,
)

# NumPy's type numbers.
INT, UINT, LONG, ULONG, LONGLONG, ULONGLONG = range(5, 11)

# Function indexes, by the names in the module's name section.
CAN_CAST_ARRAY_TO, FROM_ARRAY, ARRAY_ASTYPE = 10478, 10421, 10349
DISCOVER_DESCRIPTOR_FROM_PYLONG, INT_DEFAULT_DESCRIPTOR, INT_COMMON_DTYPE = 10452, 10453, 10454
ARANGE_OBJ, CONVERT_FROM_ANY, DESCR_FROM_TYPE, MULTIARRAY_UMATH_EXEC = 10438, 10564, 10685, 12717
UFUNC_GENERIC_FASTCALL, REDUCELIKE_PROMOTE_AND_RESOLVE = 13878, 13920
GIL_ERROR, EVAL_GET_FRAME, TRACEBACK_HERE, ERR_PRINT = 13740, 3790, 5092, 4800
# The four variants each of `_cast_ulonglong_to_long` and `_cast_longlong_to_long`.
CASTS_TO_LONG = (*range(9055, 9059), *range(9415, 9419))
# The same for each floating-point type and its complex type. Every `half` fits.
FLOAT_CASTS = (*range(9559, 9563), *range(9775, 9779))
DOUBLE_CASTS = (*range(9631, 9635), *range(9847, 9851))
LONG_DOUBLE_CASTS = (*range(9703, 9707), *range(9919, 9923))
# Their unrolled loops have six conversions, but those of aligned `long double` have seven.
CONVERSION_COUNT, CONVERSION_COUNT_OVERRIDES = 6, {9703: 7, 9705: 7}
# For `half`, `float`, `double`, `cfloat` and `cdouble`: the first of its casts to integers, whether
# it is computed as a `double`, and the number of conversions in each cast.
INTEGER_CASTS = (
    (9455, False, 3),
    (9527, False, CONVERSION_COUNT),
    (9599, True, CONVERSION_COUNT),
    (9743, False, CONVERSION_COUNT),
    (9815, True, CONVERSION_COUNT),
)
VARIANT_COUNT = 4
# Among the ten integer types. `FLOAT_CONVERSIONS` covers these casts.
LONG_CAST_OFFSET = 8
# The compiler's conversions of `long double` to `int` and to `double`.
FIXTFSI, TRUNCTFDF2 = 89079, 89089

# Addresses of `PyLong_Type`, `PyArray_IntpDType` and `PyArray_Int64DType`.
PYTHON_INT_ADDRESS, INTP_DTYPE_ADDRESS, INT64_DTYPE_ADDRESS = 26106228, 27642972, 27642964
# Of `PyExc_ValueError`, and of the string that `patch_data` replaces by `NARROWING_MESSAGE`.
VALUE_ERROR_ADDRESS, MESSAGE_ADDRESS = 26079184, 17395630

GET_LOCAL, I32_AND, I32_OR = b"\x20", b"\x71", b"\x72"
I32_EQ, I32_NE, I32_LE_U, I32_GE_S = b"\x46", b"\x47", b"\x4d", b"\x4e"
IF, I32_LOAD, I64_NE, I64_EXTEND32_S = b"\x04\x40", b"\x28\2\0", b"\x52", b"\xc4"
F64_CONST, F64_LT, F64_ABS, F64_PROMOTE_F32 = b"\x44", b"\x63", b"\x99", b"\xbb"
I32_TRUNC_SAT_F32, I32_TRUNC_SAT_F64, I64_TRUNC_SAT_F64 = b"\xfc\0", b"\xfc\2", b"\xfc\6"
I64_CONST, I32_SHL, I64_SHL, I64_XOR, I32_WRAP_I64 = b"\x42", b"\x74", b"\x86", b"\x85", b"\xa7"
F64_GE, F64_SUB, SELECT = b"\x66", b"\xa1", b"\x1b"
# Loads of an array's `descr`, a descriptor's `type_num`, and the `flags` of a cast's context.
LOAD_DESCRIPTOR, LOAD_TYPE_NUMBER, LOAD_FLAGS = b"\x28\2\x1c", b"\x28\2\x10", b"\x2d\0\x10"
SAFE_CASTING, SAME_VALUE_FLAG = 2, 1
NARROWING_MESSAGE = b"an index exceeds the runtime's 32-bit intp"


def encode_relocation(value: int) -> bytes:
    """The linker pads an address or a function index to five bytes."""
    return bytes((value >> shift & 127) | (128 if shift < 28 else 0) for shift in range(0, 35, 7))


# For each floating-point type: its casts, its WebAssembly types, and the instructions that convert
# it to `double` and to `long`.
FLOAT_CONVERSIONS = (
    (FLOAT_CASTS, b"\x7d", F64_PROMOTE_F32, I32_TRUNC_SAT_F32),
    (DOUBLE_CASTS, b"\x7c", b"", I32_TRUNC_SAT_F64),
    (LONG_DOUBLE_CASTS, b"\x7e\x7e", call_function(TRUNCTFDF2), CALL + encode_relocation(FIXTFSI)),
)


def replace_bytes(contents: bytes, old: bytes, new: bytes, expected_count: int = 1) -> bytes:
    if (count := contents.count(old)) != expected_count:
        raise HashfoldError(f"the runtime has {old!r} {count} times, expected {expected_count}")
    return contents.replace(old, new)


def append_cast_rule(sections: dict[int, bytes]) -> int:
    """Adds a `PyArray_CanCastArrayTo(array, descr, casting)` for which int64 to intp is safe."""
    array, descriptor, casting = (GET_LOCAL + bytes([index]) for index in range(3))
    body = b"\0" + array + LOAD_DESCRIPTOR + LOAD_TYPE_NUMBER + push_constant(LONGLONG) + I32_EQ
    body += descriptor + LOAD_TYPE_NUMBER + push_constant(LONG) + I32_EQ + I32_AND
    body += casting + push_constant(SAFE_CASTING) + I32_GE_S + I32_AND
    body += array + descriptor + casting + call_function(CAN_CAST_ARRAY_TO) + I32_OR + END
    return append_function(sections, b"\x60\3\x7f\x7f\x7f\1\x7f", body)


def append_fatal_error(sections: dict[int, bytes]) -> int:
    """Adds an `npy_gil_error(type, format, arguments)` that prints the exception and exits.

    NumPy's indexing ignores a failed cast, and would go on with an uninitialized buffer.
    """
    body = b"\0" + b"".join(GET_LOCAL + bytes([index]) for index in range(3))
    body += b"".join(map(call_function, (GIL_ERROR, EVAL_GET_FRAME, TRACEBACK_HERE))) + DROP
    body += call_function(ERR_PRINT) + push_constant(1) + call_function(PROC_EXIT) + END
    return append_function(sections, b"\x60\3\x7f\x7f\x7f\0", body)


def append_conversion(
    sections: dict[int, bytes],
    fatal_error: int,
    parameter_types: bytes,
    to_double: bytes,
    to_long: bytes,
) -> int:
    """Adds a function that applies `to_long` to a float, and exits if only `int64` can hold it.

    NaN and values beyond `int64` pass: their cast is undefined on the client too, and libraries
    cast them before they mask them.
    """
    value = b"".join(GET_LOCAL + bytes([index]) for index in range(len(parameter_types)))
    integer = value + to_double + I64_TRUNC_SAT_F64
    body = b"\0" + integer + integer + I64_EXTEND32_S + I64_NE
    body += value + to_double + F64_ABS + push_double(2**63) + F64_LT + I32_AND
    body += IF + push_constant(VALUE_ERROR_ADDRESS) + I32_LOAD + push_constant(MESSAGE_ADDRESS)
    body += push_constant(0) + call_function(fatal_error) + END + value + to_long + END
    return append_function(sections, b"\x60" + add_length(parameter_types) + b"\1\x7f", body)


def push_double(value: float) -> bytes:
    return F64_CONST + struct.pack("<d", value)


def append_truncations(sections: dict[int, bytes]) -> list[tuple[int, bytes]]:
    """Adds x86-64's conversions of a `double`, which give the least integer instead of saturating.

    Returns an entry for each integer type in the order of its casts: the second byte of the
    instruction that converts a `float` to it, and the replacement for a `double`.
    """

    def append_truncation(result_type: bytes, body: bytes) -> bytes:
        function_type = b"\x60\1\x7c\1" + result_type
        return call_function(append_function(sections, function_type, b"\0" + body + END))

    value, limit = GET_LOCAL + b"\0", push_double(2**63)
    min_int32 = push_constant(1) + push_constant(31) + I32_SHL
    min_int64 = I64_CONST + b"\1" + I64_CONST + encode_integer(63) + I64_SHL
    body = value + I32_TRUNC_SAT_F64 + min_int32 + value + push_double(2**31) + F64_LT + SELECT
    to_int32 = append_truncation(b"\x7f", body)
    body = value + I64_TRUNC_SAT_F64 + min_int64 + value + limit + F64_LT + SELECT
    to_int64 = append_truncation(b"\x7e", body)
    body = value + limit + F64_SUB + to_int64 + min_int64 + I64_XOR + value + to_int64
    to_uint64 = append_truncation(b"\x7e", body + value + limit + F64_GE + SELECT)
    unsigned = [(1, to_int32)] * 2 + [(1, to_int64 + I32_WRAP_I64)] * 2 + [(5, to_uint64)]
    return unsigned + [(0, to_int32)] * 4 + [(4, to_int64)]


def patch_code(sections: dict[int, bytes]) -> None:
    cast_rule, fatal_error = append_cast_rule(sections), append_fatal_error(sections)
    truncations = append_truncations(sections)
    _, to_long = truncations[LONG_CAST_OFFSET]
    conversions = [
        (indexes, old, append_conversion(sections, fatal_error, types, to_double, new))
        for indexes, types, to_double, old in FLOAT_CONVERSIONS
        # A `double` cannot hold every `long double`.
        for new in [old if indexes is LONG_DOUBLE_CASTS else to_double + to_long]
    ]
    stream = io.BytesIO(sections[CODE])
    bodies = [stream.read(read_integer(stream)) for _ in range(read_integer(stream))]

    def patch_function(index: int, old: bytes, new: bytes, expected_count: int = 1) -> None:
        index -= IMPORT_COUNT
        bodies[index] = replace_bytes(bodies[index], old, new, expected_count)

    # The types of Python integers, `dtype=int`, `arange`, sums of booleans, and `bool + int`.
    narrow, wide = push_constant(LONG), push_constant(LONGLONG)
    patch_function(DISCOVER_DESCRIPTOR_FROM_PYLONG, narrow, wide, expected_count=2)
    for index in (
        INT_DEFAULT_DESCRIPTOR,
        CONVERT_FROM_ANY,
        ARANGE_OBJ,
        REDUCELIKE_PROMOTE_AND_RESOLVE,
    ):
        patch_function(index, narrow, wide)
    patch_function(
        INT_COMMON_DTYPE,
        encode_relocation(INTP_DTYPE_ADDRESS),
        encode_relocation(INT64_DTYPE_ADDRESS),
        expected_count=2,
    )
    # The array that stands for a Python integer when a ufunc selects its loop.
    call = CALL + encode_relocation(DESCR_FROM_TYPE)
    patch_function(MULTIARRAY_UMATH_EXEC, narrow + call, wide + call)
    # Sums and products promote every integer type whose item size is at most 7.
    patch_function(
        REDUCELIKE_PROMOTE_AND_RESOLVE, push_constant(3) + I32_LE_U, push_constant(7) + I32_LE_U
    )
    # Skips the fast path of unary ufuncs, which converts a Python integer to `long`.
    python_int = I32_CONST + encode_relocation(PYTHON_INT_ADDRESS)
    patch_function(UFUNC_GENERIC_FASTCALL, python_int + I32_NE, python_int + I32_OR)
    for index in (FROM_ARRAY, ARRAY_ASTYPE):
        patch_function(index, CALL + encode_relocation(CAN_CAST_ARRAY_TO), call_function(cast_rule))
    # These casts always take the branch of `casting="same_value"`.
    flag_test = LOAD_FLAGS + push_constant(SAME_VALUE_FLAG)
    for index in CASTS_TO_LONG:
        patch_function(index, flag_test + I32_AND, flag_test + I32_OR)
        patch_function(index, CALL + encode_relocation(GIL_ERROR), call_function(fatal_error))
    for indexes, old, conversion in conversions:
        for index in indexes:
            expected_count = CONVERSION_COUNT_OVERRIDES.get(index, CONVERSION_COUNT)
            patch_function(index, old, call_function(conversion), expected_count)
    for first_index, is_double, expected_count in INTEGER_CASTS:
        for offset, (opcode, call) in enumerate(truncations):
            old, start = bytes([0xFC, opcode + 2 * is_double]), first_index + VARIANT_COUNT * offset
            new = call if is_double else F64_PROMOTE_F32 + call
            for index in range(start, start + VARIANT_COUNT) if offset != LONG_CAST_OFFSET else ():
                patch_function(index, old, new, expected_count)
    sections[CODE] = encode_integer(len(bodies)) + b"".join(map(add_length, bodies))


def patch_data(sections: dict[int, bytes]) -> None:
    # The types of "i1" to "u8", for type strings and for DLPack.
    old, new = (
        bytes([1, 3, signed, 9, 2, 4, unsigned, 10])
        for signed, unsigned in [(LONG, ULONG), (INT, UINT)]
    )
    data = replace_bytes(sections[DATA], old, new, expected_count=2)
    # The type of a sum or product, by the operand's type number.
    old, new = (bytes(pair * 5)[:9] for pair in [(ULONG, LONG), (ULONGLONG, LONGLONG)])
    data = replace_bytes(data, old, new)
    for source in (b"longlong", b"ulonglong"):
        old = b"could not cast 'same_value' %b to long\0" % source
        data = replace_bytes(data, old, NARROWING_MESSAGE.ljust(len(old), b"\0"))
    sections[DATA] = data


def patch_numpy(sections: dict[int, bytes]) -> None:
    patch_code(sections)
    patch_data(sections)
