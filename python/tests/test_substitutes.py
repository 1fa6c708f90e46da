"""The sandbox's substitutes behave like the compiled packages."""

import collections
import datetime
from typing import Any

import cftime
import numba
import numpy as np
import pytest
from hashfold.functions.objects import describe_numba_function
from hashfold.functions.substitutes import cftime as plain_cftime
from hashfold.functions.substitutes import numba as plain_numba

ATTRIBUTES = (*plain_cftime.FIELDS, "calendar", "dayofwk", "dayofyr", "daysinmonth")


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("calendar", plain_cftime.DATE_TYPES)
def test_dates_agree_with_cftime(calendar: str) -> None:
    def describe_dates(module: Any) -> list[Any]:
        generator, units = np.random.default_rng(0), "days since 1582-09-25 06:00:00"
        numbers = np.append(np.arange(400.0), generator.integers(-5_000_000, 5_000_000, 600) / 8)
        dates = module.num2date(numbers, units, calendar)
        facts = [module.date2num(dates, "hours since 2000-01-01", calendar).tolist()]
        for date in dates:
            later = date + datetime.timedelta(days=40, microseconds=1)
            facts += [getattr(item, name) for item in (date, later) for name in ATTRIBUTES]
            facts += [repr(date), str(later), date.strftime("%Y-%m-%d %H %b"), date - dates[0]]
            facts += [date < dates[500], str(date.replace(month=1, day=2)), date.toordinal()]
        return facts

    assert describe_dates(plain_cftime) == describe_dates(cftime)


def test_decorators_agree_with_numba() -> None:
    def apply_decorators(module: Any) -> list[Any]:
        @module.guvectorize([(module.float32[:], module.float32, module.float32[:])], "(n),()->()")  # type: ignore[untyped-decorator]
        def count_above(values: Any, limit: Any, result: Any) -> None:
            result[0] = (values > limit).sum()

        values = np.arange(12, dtype="f4").reshape(3, 4)
        halve = module.vectorize(["float32(float32)", "float64(float64)"])(lambda x: x / 2)
        clip = module.vectorize(lambda x, limit: 0 if x < limit else x / 8)
        return [count_above(values, values[:2, :1]), halve(values), clip(values.astype("f8"), 1)]

    for actual, expected in zip(*map(apply_decorators, (plain_numba, numba)), strict=True):
        np.testing.assert_array_equal(actual, expected, strict=True)


@pytest.mark.parametrize(
    "signatures",
    [
        "float64(float64, float64)",
        "int64(f8, f8)",
        "(float64, float64)",
        ["int64(int64, int64)", "float32(float32, float32)", "float64(float64, float64)"],
    ],
)
def test_signatures_of_jit_agree_with_numba(signatures: Any) -> None:
    def compute_spread(first: Any, second: Any) -> Any:
        return (first * first - second * second) / second

    original: Any = numba.njit(signatures)(compute_spread)
    substitute = plain_numba.njit(signatures)(compute_spread)
    for arguments in [(np.float32(101335), np.float32(101325)), (5, 2), (5.0, 2)]:
        assert substitute(*arguments) == original(*arguments)


Bounds = collections.namedtuple("Bounds", ["lower", "upper"])


@pytest.mark.parametrize(
    ("signatures", "function", "arguments"),
    [
        (
            "optional(i8)(optional(f8))",
            lambda x: None if x is None else x * x,
            [None, np.float32(101325)],
        ),
        ("(f8,)", lambda x: [x, x * x], [np.float32(101325)]),
        ([(numba.typeof(Bounds(1.0, 2.0)),)], lambda x: x.upper, [Bounds(1.0, 2.0)]),  # type: ignore[no-untyped-call]
        ("(NPTimedelta('s'),)", lambda x: x / 2, [np.timedelta64(4, "s")]),
        (["i8(ListType(f8))", "f8(f8)"], lambda x: 0.5, [1.0, numba.typed.List([1.0])]),
    ],
)
def test_other_types_of_signatures_agree_with_numba(
    signatures: Any, function: Any, arguments: list[Any]
) -> None:
    original: Any = numba.njit(signatures)(function)
    description: Any = describe_numba_function(original)
    substitutes = [plain_numba.njit(*description[2])(function)]
    if isinstance(signatures[0], str):
        substitutes.append(plain_numba.njit(signatures)(function))
    for substitute in substitutes:
        assert list(map(substitute, arguments)) == list(map(original, arguments))


def test_date_finds_an_equal_standard_date() -> None:
    for module in (cftime, plain_cftime):
        assert module.DatetimeGregorian(2000, 12, 25) in {datetime.datetime(2000, 12, 25)}


def test_scalar_overflow_raises_instead_of_wrapping() -> None:
    add = plain_numba.vectorize(["int64(int8, int8)"])(lambda x, y: x + np.int8(y))
    assert add(np.full(1, 60, "i1"), np.full(1, 60, "i1")) == 120
    with pytest.raises(OverflowError, match="Numba"):
        add(np.full(1, 100, "i1"), np.full(1, 100, "i1"))
