"""The dates of cftime, and the functions that xarray uses for them."""

import datetime as standard
import functools
import itertools
import re
from types import SimpleNamespace
from typing import Any, Self

import numpy as np

__version__ = "1.6.7"

ALIASES = {"gregorian": "standard", "365_day": "noleap", "366_day": "all_leap"}
YEAR_LENGTHS = {"360_day": 360, "noleap": 365, "all_leap": 366}
MONTH_LENGTHS = (31, 28, 31, 30, 31, 30, 31, 31, 30, 31, 30, 31)
FIELDS = ("year", "month", "day", "hour", "minute", "second", "microsecond")
# The Julian day of 15 October 1582, which follows 4 October in the standard calendar.
REFORM_DAY = 2299161
MICROSECOND = standard.timedelta(microseconds=1)
DAY_MICROSECONDS = 86_400_000_000
UNIT_MICROSECONDS = {
    "day": DAY_MICROSECONDS,
    "hour": 3_600_000_000,
    "minute": 60_000_000,
    "second": 1_000_000,
    "millisecond": 1000,
    "microsecond": 1,
}


def has_default_year_zero(calendar: str) -> bool:
    return calendar not in ("julian", "standard")


def count_days_before(year: int, calendar: str) -> int:
    """The ordinal of 1 January of an astronomical year. The standard calendar is not proleptic."""
    if calendar in YEAR_LENGTHS:
        return year * YEAR_LENGTHS[calendar]
    days = 365 * (year - 1) + (year - 1) // 4 + 1721424
    is_julian = calendar == "julian" or (calendar == "standard" and year <= 1582)
    return days if is_julian else days + 2 - (year - 1) // 100 + (year - 1) // 400


@functools.cache
def describe_year(year: int, calendar: str) -> tuple[int, list[tuple[int, int]], list[int]]:
    """The ordinal of its first day, the month and day of each day, and the months' lengths."""
    start = count_days_before(year, calendar)
    length = count_days_before(year + 1, calendar) - start
    lengths = [30] * 12 if length == 360 else [31, 28 + (length == 366), *MONTH_LENGTHS[2:]]
    days = [(month, day + 1) for month, n in enumerate(lengths, 1) for day in range(n)]
    if length == 355:
        days, lengths[9] = [item for item in days if not (10, 4) < item < (10, 15)], 21
    return start, days, lengths


def is_leap_year(year: int, calendar: str, has_year_zero: bool | None = None) -> bool:
    date = datetime(year, 2, 1, calendar=calendar, has_year_zero=has_year_zero)
    return date.daysinmonth == 29


@functools.total_ordering
class datetime:
    tzinfo = None
    default_calendar = "standard"

    def __init__(
        self,
        year: int,
        month: int,
        day: int,
        hour: int = 0,
        minute: int = 0,
        second: int = 0,
        microsecond: int = 0,
        calendar: str | None = None,
        has_year_zero: bool | None = None,
    ) -> None:
        calendar = (calendar or self.default_calendar).lower()
        self.calendar = ALIASES.get(calendar, calendar)
        if self.calendar not in DATE_TYPES:
            raise ValueError(f"the calendar {calendar!r} is not one of {list(DATE_TYPES)}")
        if has_year_zero is None or self.calendar in YEAR_LENGTHS:
            has_year_zero = year == 0 or has_default_year_zero(self.calendar)
        self.has_year_zero = has_year_zero
        fields = tuple(map(int, (year, month, day, hour, minute, second, microsecond)))
        self.year, self.month, self.day, self.hour, self.minute, self.second, *_ = fields
        self.microsecond = fields[-1]
        start, days, lengths = describe_year(
            self.year + (year < 0 and not has_year_zero), self.calendar
        )
        if fields[1:3] not in days or (year == 0 and not has_year_zero):
            raise ValueError(f"{fields[:3]} is no date of the calendar {calendar!r}")
        standard.time(*fields[3:])  # type: ignore[arg-type]
        self.dayofyr = days.index((self.month, self.day)) + 1
        self.daysinmonth = lengths[self.month - 1]
        self._ordinal = start + self.dayofyr - 1
        self.dayofwk = self._ordinal % 7
        seconds = (self.hour * 60 + self.minute) * 60 + self.second
        self._microseconds = (self._ordinal * 86400 + seconds) * 1_000_000 + self.microsecond
        self._fields = fields

    @property
    def datetime_compatible(self) -> bool:
        is_reformed = self.calendar == "standard" and self._ordinal >= REFORM_DAY
        return is_reformed or self.calendar == "proleptic_gregorian"

    def toordinal(self) -> int:
        return self._ordinal

    def replace(self, **fields: Any) -> Self:
        own_fields: dict[str, Any] = dict(zip(FIELDS, self._fields, strict=True))
        own_fields |= {"calendar": self.calendar, "has_year_zero": self.has_year_zero}
        return type(self)(**own_fields | fields)

    def _add_microseconds(self, count: int) -> Self:
        ordinal, rest = divmod(self._microseconds + count, DAY_MICROSECONDS)
        year = self.year + (ordinal - self._ordinal) // 366
        while ordinal < describe_year(year, self.calendar)[0]:
            year -= 1
        while ordinal >= describe_year(year + 1, self.calendar)[0]:
            year += 1
        start, days, _ = describe_year(year, self.calendar)
        seconds, microsecond = divmod(rest, 1_000_000)
        time = (seconds // 3600, seconds // 60 % 60, seconds % 60, microsecond)
        year -= year <= 0 and not self.has_year_zero
        return type(self)(year, *days[ordinal - start], *time, self.calendar, self.has_year_zero)

    def _subtract_date(self, other: Any) -> int:
        """In microseconds."""
        if isinstance(other, standard.datetime) and self.datetime_compatible:
            fields = (getattr(other, name) for name in FIELDS)
            return self._microseconds - DatetimeProlepticGregorian(*fields)._microseconds
        if not isinstance(other, datetime) or other.calendar != self.calendar:
            raise TypeError(f"cannot compare or subtract {self!r} and {other!r}")
        return self._microseconds - other._microseconds

    def __add__(self, other: Any) -> Any:
        if not isinstance(other, standard.timedelta):
            return NotImplemented
        return self._add_microseconds(other // MICROSECOND)

    __radd__ = __add__

    def __sub__(self, other: Any) -> Any:
        if isinstance(other, datetime | standard.datetime):
            return standard.timedelta(microseconds=self._subtract_date(other))
        return self + -other if isinstance(other, standard.timedelta) else NotImplemented

    def __eq__(self, other: object) -> Any:
        if not isinstance(other, datetime | standard.datetime):
            return NotImplemented
        return self._subtract_date(other) == 0

    def __lt__(self, other: object) -> Any:
        if not isinstance(other, datetime | standard.datetime):
            return NotImplemented
        return self._subtract_date(other) < 0

    def __hash__(self) -> int:
        if self.datetime_compatible and standard.MINYEAR <= self.year <= standard.MAXYEAR:
            return hash(standard.datetime(*self._fields))  # type: ignore[arg-type]
        return hash(self._fields)

    def __repr__(self) -> str:
        fields = ", ".join(map(str, self._fields))
        return f"cftime.{type(self).__name__}({fields}, has_year_zero={self.has_year_zero})"

    def __str__(self) -> str:
        return self.isoformat(" ")

    def isoformat(self, sep: str = "T", timespec: str = "auto") -> str:
        time = standard.time(*self._fields[3:]).isoformat(timespec)  # type: ignore[arg-type]
        return f"{self.year:0{4 + (self.year < 0)}}-{self.month:02}-{self.day:02}{sep}{time}"

    def strftime(self, format: str = "%Y-%m-%d %H:%M:%S") -> str:
        own_fields = {
            "%Y": f"{self.year:0{4 + (self.year < 0)}}",
            "%d": f"{self.day:02}",
            "%j": f"{self.dayofyr:03}",
        }
        sample = standard.datetime(2000, self.month, 1, *self._fields[3:])  # type: ignore[arg-type]

        def format_field(match: re.Match[str]) -> str:
            if match[0] not in own_fields and match[0][1] not in "BHIMSbfmp%":
                raise ValueError(f"the sandbox's cftime does not support the directive {match[0]}")
            return own_fields.get(match[0]) or sample.strftime(match[0])

        return re.sub("%.", format_field, format)


class Datetime360Day(datetime):
    default_calendar = "360_day"


class DatetimeAllLeap(datetime):
    default_calendar = "all_leap"


class DatetimeGregorian(datetime):
    default_calendar = "standard"


class DatetimeJulian(datetime):
    default_calendar = "julian"


class DatetimeNoLeap(datetime):
    default_calendar = "noleap"


class DatetimeProlepticGregorian(datetime):
    default_calendar = "proleptic_gregorian"


DATE_TYPES = {kind.default_calendar: kind for kind in datetime.__subclasses__()}
# xarray reads that table from cftime's compiled module.
_cftime = SimpleNamespace(DATE_TYPES=DATE_TYPES | {k: DATE_TYPES[x] for k, x in ALIASES.items()})


def parse_units(units: str, calendar: str, has_year_zero: bool | None) -> tuple[int, datetime]:
    pattern = r"(\w+?)s? since (-?\d+)-(\d+)-(\d+)(?:[ T](\d+):(\d+)(?::(\d+)(\.\d+)?)?)?Z?"
    if not (match := re.fullmatch(pattern, units.strip())) or match[1] not in UNIT_MICROSECONDS:
        raise ValueError(f"the sandbox's cftime does not support units={units!r}")
    fields = [int(item or 0) for item in match.groups()[1:7]] + [round(float(match[8] or 0) * 1e6)]
    kind = DATE_TYPES[ALIASES.get(calendar.lower(), calendar.lower())]
    return UNIT_MICROSECONDS[match[1]], kind(*fields, has_year_zero=has_year_zero)  # type: ignore[misc, arg-type]


def num2date(
    times: Any,
    units: str,
    calendar: str = "standard",
    only_use_cftime_datetimes: bool = True,
    has_year_zero: bool | None = None,
) -> Any:
    if not only_use_cftime_datetimes:
        raise ValueError("the sandbox's cftime does not support only_use_cftime_datetimes=False")
    factor, origin = parse_units(units, calendar, has_year_zero)

    def convert_time(time: Any) -> datetime:
        whole, fraction = divmod(time, 1)
        rest = round(fraction * factor)
        # As in cftime, a float that is a microsecond from a whole second is rounded to it.
        rest += {1: -1, 999_999: 1}.get(rest % 1_000_000, 0) * (factor >= 1_000_000)
        return origin._add_microseconds(int(whole) * factor + rest)

    return np.frompyfunc(convert_time, 1, 1)(times)


def date2num(
    dates: Any,
    units: str,
    calendar: str | None = None,
    has_year_zero: bool | None = None,
    longdouble: bool = False,
) -> Any:
    items = np.ravel(dates)
    calendar = calendar or next(itertools.chain((item.calendar for item in items), ["standard"]))
    factor, origin = parse_units(units, calendar, has_year_zero)
    counts = [-origin._subtract_date(item) for item in items]
    is_whole = all(count % factor == 0 for count in counts)
    numbers = np.array([count // factor if is_whole else count / factor for count in counts])
    return numbers.reshape(np.shape(dates))[()]
