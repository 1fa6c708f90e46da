"""Complex lazy arrays, as pairs of real ones, and their Fourier transforms."""

import functools
from collections.abc import Callable, Sequence
from typing import Any, NoReturn

import numpy as np
from numpy.lib.array_utils import normalize_axis_index
from numpy.typing import DTypeLike, NDArray

from hashfold.arrays.array import (
    COMPLEX_IMPLEMENTATIONS,
    IMPLEMENTATIONS,
    LazyArray,
    convert_to_lazy,
    is_complex,
    refuse_operation,
)
from hashfold.arrays.operations.lines import reduce_lines, select_function
from hashfold.arrays.planning.planner import Plan
from hashfold.client import Client, get_default_client

# These treat both parts of their first argument alike.
PARTWISE_FUNCTIONS = """broadcast_to copy cumsum diff expand_dims flip mean moveaxis negative
    positive ravel repeat reshape roll squeeze sum swapaxes take transpose""".split()  # noqa: SIM905


class ComplexArray(LazyArray):
    """An operation that does not know this class is refused when it asks for `expression`."""

    def __init__(self, real: Any, imag: Any) -> None:
        real_dtype = np.result_type(real.dtype, imag.dtype, np.float32)
        shape = np.broadcast_shapes(real.shape, imag.shape)
        self.parts: list[Any] = [
            np.broadcast_to(convert_to_lazy(part, real_dtype), shape) for part in (real, imag)
        ]
        super().__init__((self.parts[0] + self.parts[1]).expression)
        self.dtype = np.result_type(real_dtype, np.complex64)

    @property
    def expression(self) -> NoReturn:
        refuse_operation("This operation on complex numbers", "Apply it to .real and .imag. ")

    def map_parts(self, function: Callable[[Any], Any]) -> "ComplexArray":
        return ComplexArray(*map(function, self.parts))

    def join_parts(self, real: NDArray[Any], imag: NDArray[Any]) -> NDArray[Any]:
        values = np.empty(self.shape, self.dtype)
        values.real, values.imag = real, imag
        return values

    def compute(self, client: Client | None = None) -> NDArray[Any]:
        client = client or get_default_client()
        plan = Plan([part.expression for part in self.parts], client)
        return self.join_parts(*plan.compute_arrays(client))

    def __getitem__(self, key: Any) -> "ComplexArray":
        return self.map_parts(lambda part: part[key])

    def __reduce__(self) -> Any:
        return ComplexArray, tuple(self.parts)

    def astype(self, dtype: DTypeLike, *, casting: Any = "unsafe", **_layout: Any) -> LazyArray:
        if np.dtype(dtype) not in (np.complex64, np.complex128):
            refuse_operation(f"Converting complex numbers to {np.dtype(dtype)}", "Use .real. ")
        return self.map_parts(lambda part: part.astype(np.finfo(dtype).dtype, casting=casting))

    def reshape(self, *shape: Any, order: str = "C") -> "ComplexArray":
        return self.map_parts(lambda part: part.reshape(*shape, order=order))

    def transpose(self, *axes: Any) -> "ComplexArray":
        return self.map_parts(lambda part: part.transpose(*axes))

    def copy(self) -> "ComplexArray":
        return ComplexArray(*self.parts)

    def conj(self) -> "ComplexArray":
        return ComplexArray(self.parts[0], -self.parts[1])

    @property
    def real(self) -> Any:
        return self.parts[0].copy()

    @property
    def imag(self) -> Any:
        return self.parts[1].copy()


def split_operands(*operands: Any) -> list[tuple[Any, Any]]:
    """The real and imaginary parts of each, in the precision of their result."""
    operands = tuple(np.asarray(x) if isinstance(x, list | tuple) else x for x in operands)
    dtypes = (item.dtype if isinstance(item, LazyArray) else item for item in operands)
    dtype = np.finfo(np.result_type(np.result_type(*dtypes), np.complex64)).dtype
    arrays = (item if isinstance(item, LazyArray) else np.asarray(item) for item in operands)
    return [(item.real.astype(dtype), item.imag.astype(dtype)) for item in arrays]


def combine_parts(function: Callable[..., Any], *operands: Any) -> ComplexArray:
    return ComplexArray(*map(function, *split_operands(*operands)))


def multiply_numbers(left: Any, right: Any) -> ComplexArray:
    (a, b), (c, d) = split_operands(left, right)
    return ComplexArray(a * c - b * d, a * d + b * c)


@np.errstate(all="ignore")
def divide_numbers(left: Any, right: Any) -> ComplexArray:
    """Smith's algorithm, as in NumPy."""
    (a, b), (c, d) = split_operands(left, right)
    is_swapped = abs(c) < abs(d)
    a, b, c, d = (np.where(is_swapped, x, y) for x, y in ((b, a), (-a, b), (d, c), (-c, d)))
    ratio = np.where(c == 0, 0, d / c)
    divisor = np.where(c == 0, 0, c + d * ratio)
    return ComplexArray((a + b * ratio) / divisor, (b - a * ratio) / divisor)


def raise_to_power(base: Any, exponent: Any) -> ComplexArray:
    if not (np.isscalar(exponent) and exponent == 2):
        refuse_operation("A power of complex numbers other than the square")
    return multiply_numbers(base, base)


def reduce_numbers(function: Any, array: ComplexArray, *args: Any, **options: Any) -> ComplexArray:
    """A number is missing if either part is."""
    if options.pop("dtype", None) not in (None, array.dtype):
        refuse_operation("A reduction of complex numbers with another dtype")
    if function in (np.nanmean, np.nansum):
        array = array.map_parts(lambda part: np.where(np.isnan(array), np.nan, part))
    return array.map_parts(lambda part: function(part, *args, **options))


def apply_to_parts(function: Any, array: ComplexArray, *args: Any, **options: Any) -> ComplexArray:
    if any(map(is_complex, (*args, *options.values()))) or not isinstance(array, ComplexArray):
        refuse_operation(f"numpy.{function.__name__} with these complex arguments")
    return array.map_parts(lambda part: function(part, *args, **options))


def join_arrays(function: Any, arrays: Sequence[Any], axis: int = 0) -> ComplexArray:
    return combine_parts(lambda *parts: function(parts, axis), *arrays)


COMPLEX_IMPLEMENTATIONS.update(
    {
        **{
            getattr(np, name): functools.partial(apply_to_parts, getattr(np, name))
            for name in PARTWISE_FUNCTIONS
        },
        **{
            f: functools.partial(reduce_numbers, f)
            for f in (np.mean, np.nanmean, np.nansum, np.sum)
        },
        **{f: functools.partial(combine_parts, f) for f in (np.add, np.subtract)},
        **{f: functools.partial(join_arrays, f) for f in (np.concatenate, np.stack)},
        **{f: IMPLEMENTATIONS[f] for f in (np.ndim, np.result_type, np.shape)},
        np.absolute: lambda z: np.hypot(z.real, z.imag),
        np.angle: lambda z, deg=False: np.arctan2(z.imag, z.real) * (180 / np.pi if deg else 1),
        np.astype: lambda array, dtype, **_: combine_parts(np.positive, array).astype(dtype),
        np.conjugate: ComplexArray.conj,
        np.divide: divide_numbers,
        np.exp: lambda z: ComplexArray(np.cos(z.imag), np.sin(z.imag)) * np.exp(z.real),
        np.imag: lambda z: z.imag,
        np.iscomplexobj: lambda _: True,
        np.isfinite: lambda z: np.isfinite(z.real) & np.isfinite(z.imag),
        np.isnan: lambda z: np.isnan(z.real) | np.isnan(z.imag),
        np.multiply: multiply_numbers,
        np.power: raise_to_power,
        np.real: lambda z: z.real,
        np.square: lambda z: multiply_numbers(z, z),
        np.where: lambda mask, x, y: combine_parts(functools.partial(np.where, mask), x, y),
    }
)


def resize_axis(array: Any, length: int) -> Any:
    """Truncates the last axis, or pads it with zeros."""
    widths = [(0, 0)] * (array.ndim - 1) + [(0, max(0, length - array.shape[-1]))]
    return np.pad(array[..., :length], widths)


def transform_axis(
    name: str, a: Any, n: int | None = None, axis: int = -1, norm: str | None = None
) -> Any:
    """`name` is `fft`, `ifft`, `rfft` or `irfft`."""
    axis, is_inverse = normalize_axis_index(axis, a.ndim), name.startswith("i")
    length = n if n is not None else 2 * a.shape[axis] - 2 if name == "irfft" else a.shape[axis]
    exponent = {None: is_inverse, "backward": is_inverse, "ortho": 0.5, "forward": not is_inverse}
    if length < 1 or norm not in exponent or (name == "rfft" and is_complex(a)):
        raise ValueError(f"{name} of {a.dtype} with {length} points and norm={norm!r} is invalid")
    [parts] = split_operands(np.moveaxis(a if a.dtype.kind in "fc" else a.astype(float), axis, -1))
    real, imag = (
        resize_axis(part, length // 2 + 1 if name == "irfft" else length) for part in parts
    )
    if name == "irfft":
        indexes = np.arange(length)
        mirrored = np.minimum(indexes, length - indexes)
        signs = np.sign(length - 2 * indexes) * (indexes > 0)
        real, imag = real[..., mirrored], imag[..., mirrored] * signs.astype(real.dtype)
    reducer = select_function({"fourier": {"is_inverse": is_inverse}})
    pairs: Any = reduce_lines(real, [a.ndim - 1], reducer, 2 * length, real.dtype, imag)
    pairs = pairs / length ** exponent[norm] if exponent[norm] else pairs
    result: Any = ComplexArray(pairs[..., 0::2], pairs[..., 1::2])
    result = result.real if name == "irfft" else result
    return np.moveaxis(result[..., : length // 2 + 1] if name == "rfft" else result, -1, axis)


def transform_axes(name: str, a: Any, s: Any = None, axes: Any = None, norm: Any = None) -> Any:
    """`name` applies to the last of `axes`, and its complex counterpart to the others."""
    if axes is None:
        axes = range(-(a.ndim if s is None else len(s)), 0)
    lengths = [None] * len(axes) if s is None else s
    pairs = [(a.shape[i] if n == -1 else n, i) for n, i in zip(lengths, axes, strict=True)]
    steps = [(name.replace("r", ""), *pair) for pair in pairs[:-1]] + [(name, *pairs[-1])]
    for step_name, length, axis in steps if name == "irfft" else steps[::-1]:
        a = transform_axis(step_name, a, length, axis, norm)
    return a


def transform_plane(
    name: str, a: Any, s: Any = None, axes: Any = (-2, -1), norm: Any = None
) -> Any:
    return transform_axes(name, a, s, axes, norm)


def shift_spectrum(sign: int, x: Any, axes: Any = None) -> Any:
    axes = tuple(np.ravel(range(x.ndim) if axes is None else axes).tolist())
    return np.roll(x, [sign * (x.shape[axis] // 2) for axis in axes], axes)


for _table in (IMPLEMENTATIONS, COMPLEX_IMPLEMENTATIONS):
    _table[np.fft.fftshift] = functools.partial(shift_spectrum, 1)
    _table[np.fft.ifftshift] = functools.partial(shift_spectrum, -1)
    for _name in ("fft", "ifft", "rfft", "irfft"):
        _table[getattr(np.fft, _name)] = functools.partial(transform_axis, _name)
        _table[getattr(np.fft, f"{_name}2")] = functools.partial(transform_plane, _name)
        _table[getattr(np.fft, f"{_name}n")] = functools.partial(transform_axes, _name)
