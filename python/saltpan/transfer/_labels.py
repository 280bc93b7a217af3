"""The labels along a joined dimension: numbers, times and text, in a form that can be compared."""

import contextlib
import re
from collections import defaultdict
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from datetime import date, timedelta
from fractions import Fraction
from functools import cached_property
from itertools import pairwise
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from saltpan._dataset import Variable
from saltpan.transfer._coding import Coding
from saltpan.transfer._copying import read_tile

_BLOCK_STEPS = 1 << 14
_PACE_STEPS = 16
_YEAR_LAST = re.compile(r"\d\d?(?:[-/.]\d\d?[-/.]|[- ]?[A-Za-z]{3}[- ]?)\d{4}")
_MONTHS = ("jan", "feb", "mar", "apr", "may", "jun", "jul", "aug", "sep", "oct", "nov", "dec")
_CLOCK = (
    r"(?:[ T_:]*(?P<hour>\d\d?)(?:[:.]|-(?=\d\d-))?(?P<minute>\d\d)?"
    r"(?:[:.]|(?<=-\d\d)-)?(?P<second>\d\d(?:\.\d+)?)?)?"
    r" *(?:Z|UTC|(?P<zone>[+-]\d\d):?(?P<zone_minute>\d\d)?)?"
)
_DATES = [
    re.compile(form + _CLOCK, re.IGNORECASE)
    for form in (
        r"(?P<year>\d{4})-(?P<day_of_year>\d{3})(?!\d)",
        r"(?P<day>\d\d?)[-/.](?P<month>\d\d?)[-/.](?P<year>\d{4})(?P<may_be_swapped>)",
        r"(?P<year>-?\d{3,})[-/](?P<month>\d\d?)(?:[-/](?P<day>\d\d?))?",
        r"(?P<year>\d{4})\.(?P<month>\d\d)\.(?P<day>\d\d)",
        r"(?P<year>\d{4})(?P<month>\d\d)(?P<day>\d\d)",
        rf"(?P<day>\d\d?)[- ]?(?P<month>{'|'.join(_MONTHS)})[- ]?(?P<year>\d{{4}})",
    )
]


class _Text(NamedTuple):
    """Dates sort by time, and after any other text."""

    is_date: bool
    key: Fraction | str
    swapped_key: Fraction | str
    """With the day taken for the month, if the form leaves that open, as in 01/02/2001."""


@dataclass(frozen=True, eq=False)
class Labels:
    """One variable's values along the dimension."""

    raw: NDArray[Any]
    coding: Coding

    def __eq__(self, other: object) -> bool:
        return isinstance(other, Labels) and self._identity == other._identity

    def __hash__(self) -> int:
        return hash(self._identity)

    @property
    def _identity(self) -> tuple[Any, ...]:
        return self.coding, self.raw.dtype, self.raw.tobytes()

    @classmethod
    def of(cls, variable: Variable, coding: Coding, dim: str, source: str) -> "Labels | None":
        """Those of the dimension's coordinate, or of times along it. Reads no other in full.

        A scalar that has the dimension's name is the label of its file's only step.
        """
        is_scalar = variable.name == dim and variable.axis(dim) is None
        is_spelled = variable.dtype == "S1" and len(variable.shape) == 2 - is_scalar
        if len(variable.shape) != 1 + is_spelled - is_scalar:
            return None
        if variable.axis(dim) != 0 and not is_scalar:
            return None

        def read(rows: slice) -> Labels:
            raw = read_tile(variable, (rows, *[slice(None)] * is_spelled)[is_scalar:], source)
            raw = raw[None] if is_scalar else raw
            return cls(_joined(raw) if is_spelled else raw, coding)

        if variable.name == dim:
            return read(slice(None))
        if variable.dtype.kind not in "SU":
            return read(slice(None)) if coding.is_time or variable.dtype.kind == "M" else None
        if read(slice(1)).may_be_times and (labels := read(slice(None))).may_be_times:
            return labels
        return None

    @cached_property
    def values(self) -> list[Any]:
        """They can be compared with those of other files. A missing one is `None`."""
        if self.raw.dtype.kind in "SU":
            return [_text_label(_decoded(each)) for each in self.raw.tolist()]
        if self.raw.dtype.kind == "M":
            seconds = self.raw.astype("M8[s]")
            parts = seconds.astype("i8").tolist(), (self.raw - seconds).astype("m8[ns]").tolist()
            return [None if ns is None else s * 10**9 + ns for s, ns in zip(*parts, strict=True)]
        return self.coding.labels(self.raw)

    @cached_property
    def numbers(self) -> NDArray[np.complex128]:
        """The `values` of numeric labels, or NaN.

        Times in nanoseconds fit no real type. So each is the nearest float, with the rest as its
        imaginary part, which NumPy sorts second.
        """
        numbers = np.empty(len(self.raw), complex)
        for at in range(0, len(numbers), _BLOCK_STEPS):
            block = slice(at, at + _BLOCK_STEPS)
            numbers[block] = [
                np.nan if n is None else complex(n, n - type(n)(float(n)))
                for n in self[block].values
            ]
        return numbers

    def __getitem__(self, steps: slice) -> "Labels":
        return Labels(self.raw[steps], self.coding)

    @property
    def are_given(self) -> NDArray[np.bool_]:
        """Which are not missing."""
        if self.is_numeric:
            return ~np.isnan(self.numbers)
        return np.array([each is not None for each in self.values], bool)

    @property
    def has_an_order(self) -> bool:
        """Whether they are numbers or dates, and cannot be read as others."""
        texts = filter(None, self.values) if self.is_text else ()
        return all(each.is_date and each.key == each.swapped_key for each in texts)

    @property
    def is_numeric(self) -> bool:
        """Whether they are real numbers, or NumPy's times."""
        return self.raw.dtype.kind in "iufM"

    @property
    def is_text(self) -> bool:
        """Whether they are strings."""
        return self.raw.dtype.kind in "SU"

    @property
    def may_be_times(self) -> bool:
        """Whether they are times, or text in which there is nothing but dates."""
        if self.is_text:
            return all(each is None or each.is_date for each in self.values)
        return self.coding.is_time or self.raw.dtype.kind == "M"

    @property
    def has_dates(self) -> bool:
        """Whether they are times that mean the same in every file."""
        return self.coding.has_a_date if self.coding.is_time else self.may_be_times

    def show(self, position: int) -> str:
        """One of them, for a message."""
        if self.is_text:
            return repr(_decoded(self.raw[position]))
        if self.raw.dtype.kind == "M":
            return str(self.raw[position])
        return self.coding.show(self.raw[position : position + 1])


def identifying(files: Sequence[Mapping[str, Labels]], dim: str) -> list[str]:
    """The paths of the variables that together tell one step of these files from another."""
    shared = [path for path in files[0] if all(path in each for each in files)]
    coordinates = [path for path in shared if path.rpartition("/")[2] == dim]
    times = [
        path
        for path in shared
        if all(each[path].may_be_times for each in files)
        and not (files[0][path].is_text and not any(any(each[path].values) for each in files))
    ]
    dates = [path for path in times if all(each[path].has_dates for each in files)]
    counts = [path for path in times if path not in dates]
    if dates and counts:
        dates = _numbers_first(dates, files[0])
        others = [path for path in coordinates if path not in times]
        keeps_pace = _keeps_pace([(each[dates[0]], each[counts[0]]) for each in files])
        if keeps_pace and all(_are_distinct(each[dates[0]]) for each in files):
            return [path for path in coordinates if path in dates] or dates + others
        return [path for path in coordinates if path in dates] or dates + counts + others
    times = _numbers_first(times, files[0])
    # A coordinate that is no time may be a mere counter, which starts again in each file.
    return [path for path in coordinates if path in times] or times + coordinates


def disagreeing(files: Sequence[Mapping[str, Labels]], dim: str, *, stored: int) -> list[str]:
    """The paths of dates, and of a count from an event that repeats where those do not, if any.

    Unless the two keep pace, the dates may be the steps' own, or say when each was written. The
    first `stored` files have been joined already.
    """
    paths = identifying(files, dim)
    counts = [it for it in paths[1:] if files[0][it].coding.is_time and not files[0][it].has_dates]
    if not counts or not files[0][paths[0]].has_dates or files[0][counts[0]].coding.is_time_of_day:
        return []
    pairs = [(each[paths[0]], each[counts[0]]) for each in files]
    if _keeps_pace(pairs) is not False:
        return []
    seen = defaultdict[Any, set[Any]](set)
    for number, (dates, count) in enumerate(pairs):
        steps = [
            (day, n) for day, n in zip(dates.values, count.values, strict=True) if n is not None
        ]
        if number >= stored and any(n in seen and day not in seen[n] for day, n in steps):
            return [paths[0], counts[0]]
        for day, n in steps:
            seen[n].add(day)
    return []


def _numbers_first(times: list[str], labels: Mapping[str, Labels]) -> list[str]:
    """Beside times as numbers, a date as text may be when the file was written."""
    return [path for path in times if not labels[path].is_text] or times


def _keeps_pace(files: Sequence[tuple[Labels, Labels]]) -> bool | None:
    """Whether dates mostly advance as a count from some event does, if anything shows that.

    They are then the model's own, and not those of writing. A month of text has 31 days.
    """
    steps = []
    for dates, count in files:
        unit_ns = count.coding.unit_ns
        if not (unit_ns and (dates.is_text or dates.coding._clock or dates.raw.dtype.kind == "M")):
            return None
        for day, n in zip(dates[:_PACE_STEPS].values, count[:_PACE_STEPS].values, strict=False):
            if day is not None and n is not None:
                steps.append((day.key * 10**9 if dates.is_text else day, n * unit_ns))
    ratios = [(b - a) / (n - m) for (a, m), (b, n) in pairwise(steps) if n > m]
    return 2 * sum(0.89 < each < 1.11 for each in ratios) >= len(ratios) if ratios else None


def _are_distinct(labels: Labels) -> bool:
    return len({*labels.values} - {None}) == len(labels.raw)


def are_out_of_order(texts: Sequence[str]) -> bool:
    """Whether these are all numbers, or all dates that begin with no year, and do not rise."""
    if all(re.fullmatch(r"[-+]?[0-9]+(\.[0-9]+)?", each) for each in texts):
        readings = [[*map(Fraction, texts)]]
    else:
        days = (_text_label(it[0]) for it in map(_YEAR_LAST.match, texts) if it)
        dates = [it for it in days if it and it.is_date]
        if len(dates) < len(texts):
            return False
        readings = [[Fraction(it.key) for it in dates], [Fraction(it.swapped_key) for it in dates]]
    return all(each != sorted(each) for each in readings)


def tell_steps_apart(labels: Mapping[str, Labels], dim: str) -> bool:
    """Whether a file's labels would show that a dataset has its steps already."""
    columns = [labels[path].are_given for path in identifying([labels], dim)]
    return bool(columns and np.all(columns, axis=0).any())


def swapped(label: Any) -> Any:
    """A label with the day taken for the month, if its form leaves that open."""
    return label._replace(key=label.swapped_key) if isinstance(label, _Text) else label


def _joined(letters: NDArray[Any]) -> NDArray[Any]:
    return np.array([row.tobytes() for row in letters], "S")


def _decoded(text: str | bytes) -> str:
    text = text.decode(errors="backslashreplace") if isinstance(text, bytes) else text
    return str(text).partition("\0")[0].strip()


def _text_label(text: str) -> _Text | None:
    if found := next(filter(None, (each.fullmatch(text) for each in _DATES)), None):
        parts = {key: value for key, value in found.groupdict().items() if value is not None}
        name, day = parts.get("month", "1").lower(), int(parts.get("day", 1))
        month = _MONTHS.index(name) + 1 if name in _MONTHS else int(name)
        readings = [(month, day), (day, month) if "may_be_swapped" in parts else (month, day)]
        if readings := [(m, d) for m, d in readings if 1 <= m <= 12 and 1 <= d <= 31]:
            return _Text(True, _seconds(parts, *readings[0]), _seconds(parts, *readings[-1]))
    return _Text(False, text, text) if text else None


def _seconds(parts: Mapping[str, str], month: int, day: int) -> Fraction:
    """Text names no calendar, so every month gets 31 days. That keeps any dates' order."""
    year, zone = int(parts["year"]), parts.get("zone", "+0")
    ahead = int(zone) * 60 + int(zone[0] + parts.get("zone_minute", "0"))
    days, minutes = divmod(
        int(parts.get("hour", 0)) * 60 + int(parts.get("minute", 0)) - ahead, 1440
    )
    days += int(parts.get("day_of_year", 1)) - 1
    if ahead:  # Only real dates have a zone, which may carry them into another month.
        with contextlib.suppress(OverflowError, ValueError):
            moved = date(year, month, day) + timedelta(days)
            year, month, day, days = moved.year, moved.month, moved.day, 0
    days += (year * 12 + month) * 31 + day
    return (days * 1440 + minutes) * 60 + Fraction(parts.get("second", 0))
