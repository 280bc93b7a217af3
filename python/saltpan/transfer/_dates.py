"""Dates that are written as text, in a variable or in a file's name. No I/O."""

import contextlib
import re
from bisect import bisect_left
from collections.abc import Sequence
from datetime import UTC, datetime
from fractions import Fraction
from itertools import accumulate

Date = tuple[int, int, int, int, int, Fraction]
"""From the year to the second. Text names no calendar, so it may be February 30, or in year 0."""

_MONTH_DAYS = (31, 28, 31, 30, 31, 30, 31, 31, 30, 31, 30, 31)
_YEAR_LAST = {6: ("%m%Y", "%d%m%y", "%m%d%y"), 8: ("%d%m%Y", "%m%d%Y")}
"""By their number of digits."""
_USUAL_YEARS = range(1800, 2200)
_ISO = re.compile(
    r"(\d{4})-(0[1-9]|1[0-2])(?:-([0-3]\d)"
    r"(?:[T_ ](\d\d)(?::(\d\d)(?::(\d\d(?:\.\d+)?))?(Z|[+-]\d\d:?\d\d)?)?)?)?",
    re.ASCII,
)


def parse(text: str, format: str | None) -> Date | None:
    """By a format of `strptime`, or else as ISO 8601, with `T`, `_` or a space before the hour."""
    with contextlib.suppress(OverflowError, ValueError, re.error):
        if format:
            return _fields(datetime.strptime(text, format))
        if found := _ISO.fullmatch(text):
            year, month, day, hour, minute, second, zone = found.groups()
            if zone:
                return (*_fields(datetime.fromisoformat(text))[:5], Fraction(second or 0))
            clock = int(hour or 0), int(minute or 0), Fraction(second or 0)
            return int(year), int(month), int(day or 1), *clock
    return None


def other_order(texts: Sequence[str]) -> str | None:
    """A format with the year last, in which all these digits are dates that rise otherwise."""
    widths = {*map(len, texts)}
    formats = _YEAR_LAST.get(widths.pop(), ()) if len(widths) == 1 else ()
    for format in formats:
        dates = [parse(text, format) for text in sorted(texts)]
        known = [date for date in dates if date and date[0] in _USUAL_YEARS]
        is_year_first = format.endswith("%y") and any(
            all(parse(text, first) for text in texts) for first in ("%Y%m", "%y%m%d")
        )
        if len(known) == len(dates) and known != sorted(known) and not is_year_first:
            return format
    return None


def seconds(dates: Sequence[Date]) -> list[float]:
    """From year 0, in a calendar that has February 29 or 30 only where these dates show it."""
    late = {date[:3] for date in dates if date[1] == 2 and date[2] > 28}
    is_360_day = any(day > 29 for _, _, day in late)
    starts = [*accumulate([30] * 12 if is_360_day else _MONTH_DAYS, initial=0)]
    leaps = [] if is_360_day else sorted(late)

    def days(year: int, month: int, day: int) -> int:
        return year * starts[-1] + starts[month - 1] + day + bisect_left(leaps, (year, month, 0))

    return [((days(*it[:3]) * 24 + it[3]) * 60 + it[4]) * 60 + float(it[5]) for it in dates]


def _fields(date: datetime) -> Date:
    date = date.astimezone(UTC) if date.tzinfo else date
    second = date.second + Fraction(date.microsecond, 10**6)
    return date.year, date.month, date.day, date.hour, date.minute, second
