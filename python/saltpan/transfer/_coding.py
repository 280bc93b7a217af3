"""What a variable's raw values mean, and converting them without changing that. No I/O.

There is one rule. Converted values are decoded again, by the netCDF and CF conventions, and must
equal the given ones exactly: the same numbers or dates, and missing in the same places.
"""

import enum
import math
import re
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass, replace
from functools import cached_property
from itertools import takewhile
from typing import Any

import numpy as np
from numpy.typing import NDArray

from saltpan import _cf, _encoding
from saltpan._cf import LIMITS, MARKS, PACKING
from saltpan._dataset import Dataset, Variable

RAW_ATTRS = (*MARKS, *LIMITS)
"""These hold raw values, and so have their variable's type."""
CONVERTIBLE = (*RAW_ATTRS, *PACKING, "_Unsigned")
_MEANING = (*_cf.MEANING, "_Encoding", "dtype")
"""No conversion makes up for a difference in these, except in the units of times."""
_OPTIONAL = ("axis", "cf_role", "computed_standard_name", *_cf.PROJECTION)
"""A file that leaves one of these out says nothing against another's."""
ATTRS = (*CONVERTIBLE, *_MEANING)

_CALENDARS = {"gregorian": "standard", "365_day": "noleap", "366_day": "all_leap"}
_GREGORIAN_START_NS = 2299161 * 86400 * 10**9
"""1582-10-15. From then on, the standard calendar is the proleptic Gregorian one."""
_DAILY = re.compile(r"midnight|noon|\bday\b|^\s*\d\d(:\d\d|\d\d ?(Z|UTC|GMT))", re.IGNORECASE)
_DATE = re.compile(r"(?<![\d:.])(?!0000 ?(?:Z|UTC|GMT))\d{4}|\d[-/.]\w+[-/.]\d")
_SPELLED_DATE = re.compile(r"yy|%y|hhmm", re.IGNORECASE)
_UNITS_NS = {
    **{"days": 86400 * 10**9, "hours": 3600 * 10**9, "minutes": 60 * 10**9, "seconds": 10**9},
    **{"milliseconds": 10**6, "microseconds": 10**3, "nanoseconds": 1},
}
_SLAB_ELEMENTS = 1 << 16

# The state of an element. xarray shows the last two as numbers, and other readers as missing.
_VALID, _MISSING, _UNWRITTEN, _OUT_OF_RANGE = range(4)


class InexactError(ValueError):
    """A value would not read back as it was given. `attr` names an attribute that seems wrong."""

    def __init__(self, problem: str, attr: str | None = None) -> None:
        super().__init__(problem)
        self.attr = attr


class Likeness(enum.IntEnum):
    """How two sources' values for the same elements compare."""

    EQUAL, ROUNDED, DIFFERENT = range(3)


@dataclass(frozen=True)
class Coding:
    """A variable's type, and those of its attributes that give its raw values their meaning."""

    dtype: np.dtype[Any]
    text: str
    """The attributes, encoded so that they can be compared and hashed."""
    has_default_fill: bool
    """netCDF has a fill value for variables that name none. Zarr does not.

    It is false for one that names its own, which is then coded alike in both formats.
    """

    @classmethod
    def of(cls, variable: Variable, dataset: Dataset) -> "Coding":
        """The coding of one of a dataset's variables."""
        attrs = dataset.attrs_in_force(variable)
        has_default_fill = "zarr_format" not in variable.storage and "_FillValue" not in attrs
        return cls(variable.dtype, "", has_default_fill)._with(attrs)

    @cached_property
    def attrs(self) -> dict[str, Any]:
        """The attributes."""
        return _encoding.decode_attrs(self.text)

    @property
    def is_time(self) -> bool:
        """Whether the values count from a date, or from some event."""
        return self.dtype.kind in "iuf" and " since " in str(self.attrs.get("units"))

    @property
    def has_time_units(self) -> bool:
        """Whether they are times or durations, of NumPy's types or by their units."""
        is_duration = _cf.is_duration(str(self.attrs.get("units")))
        return self.is_time or is_duration or self.dtype.kind in "mM"

    @property
    def may_number_steps(self) -> bool:
        """Whether they are plain integers that measure nothing, or their units spell a date."""
        units = str(self.attrs.get("units", "")).strip()
        is_plain = self.dtype.kind in "iu" and not self.attrs.keys() & {*PACKING, "flag_meanings"}
        return (is_plain and units in ("", "1")) or bool(_SPELLED_DATE.search(units))

    @property
    def has_a_date(self) -> bool:
        """Whether they count from a date, even an odd one, and not from "midnight" or the like."""
        since = str(self.attrs.get("units")).partition(" since ")[2]
        return self.is_time and bool(_DATE.search(since) or self._clock)

    @property
    def is_time_of_day(self) -> bool:
        """Whether they count from "midnight", or from another time that comes each day."""
        since = str(self.attrs.get("units")).partition(" since ")[2]
        return self.is_time and not self.has_a_date and bool(_DAILY.search(since))

    @property
    def unit_ns(self) -> int | None:
        """The length of a time's unit, if that is the same in every calendar."""
        unit = str(self.attrs.get("units")).partition(" since ")[0]
        return _UNITS_NS.get(unit.strip().lower().rstrip("s") + "s")

    @property
    def mark(self) -> Any:
        """The raw value to write for a missing number, if there is one."""
        marks = self._marks.astype(self.dtype) if self.dtype.kind in "iuf" else ()
        return next(iter(marks), None)

    @property
    def doubtful_limit(self) -> str | None:
        """A limit of packed integers that netCDF4 takes for a raw value, and others do not."""
        scale, offset = self._packing
        if self.dtype.kind not in "iu" or (scale in (None, 1) and not offset):
            return None
        floats = (key for key in LIMITS if np.asarray(self.attrs.get(key)).dtype.kind == "f")
        return next((key for key in floats if self._raw_values(key).size), None)

    def conflict(self, other: "Coding") -> str | None:
        """An attribute in which the two differ, and which no conversion makes up for."""
        is_numeric = {self.dtype.kind, other.dtype.kind} <= set("iuf")
        ours, theirs = self._meaning(), other._meaning()
        if self._clock and other._clock:
            theirs["units"] = ours["units"]
            if {ours["calendar"], theirs["calendar"]} == {"standard", "proleptic_gregorian"}:
                theirs["calendar"] = ours["calendar"]
        # Readers disagree on what a number means that is written as text, so it is never converted.
        texts = [
            key
            for key in CONVERTIBLE
            for it in (ours, theirs)
            if isinstance(it.get(key), str) and key != "_Unsigned"
        ]
        keys = (*texts, *_MEANING) if is_numeric else ATTRS
        needed = (key for key in keys if key not in _OPTIONAL)
        return _cf.difference(ours, theirs, needed) or _cf.conflict(ours, theirs, _OPTIONAL)

    def convert(self, raw: NDArray[Any], target: "Coding", *, lossy: bool = False) -> NDArray[Any]:
        """The same values in another coding. Raises `InexactError` if that cannot hold them.

        With `lossy`, numbers may be rounded, and become missing if they are outside their own valid
        range or equal the target's fill value.
        """
        if self == target or (self._has_raw_values_of(target) and self.reads_alike(raw, target)):
            return raw
        flat, converted = raw.reshape(-1), np.empty(raw.size, target.dtype)
        for start in range(0, raw.size, _SLAB_ELEMENTS):
            slab = slice(start, start + _SLAB_ELEMENTS)
            with np.errstate(all="ignore"):
                converted[slab], is_right = self._convert(flat[slab], target, lossy)
            if not is_right.all():
                raise InexactError(
                    f"{self.show(flat[slab][~is_right][:1])} would not read back from {target}"
                )
        return converted.reshape(raw.shape)

    def reads_alike(self, raw: NDArray[Any], other: "Coding") -> bool:
        """Whether the same raw values are valid, and missing, in a coding with the same packing."""
        slabs = _in_slabs(raw)
        return all(np.array_equal(self._states(each), other._states(each)) for each in slabs)

    def compare(
        self, raw: NDArray[Any], other: "Coding", theirs: NDArray[Any], *, may_be_rounded: bool
    ) -> tuple[Likeness, str]:
        """Whether they mean the same. If they are different, also the first two that are."""
        if self == other and raw.tobytes() == theirs.tobytes():
            return Likeness.EQUAL, ""
        likeness, is_axis = Likeness.EQUAL, raw.ndim == 1
        for ours, others in zip(_in_slabs(raw), _in_slabs(theirs), strict=True):
            with np.errstate(all="ignore"):
                is_equal, is_close = self._compare(ours, other, others, is_axis)
            if not (is_same := is_equal | (is_close & may_be_rounded)).all():
                pair = self.show(ours[~is_same][:1]), other.show(others[~is_same][:1])
                return Likeness.DIFFERENT, ", not ".join(pair)
            likeness = likeness if is_equal.all() else Likeness.ROUNDED
        return likeness, ""

    def widened(self, others: Sequence["Coding"]) -> "Coding":
        """The same, but each of its limits takes in those that the others have."""
        if self.dtype.kind not in "iuf":
            return self
        limits = [*self._limits]
        for side, outermost in enumerate((min, max)):
            found = [each._limits[side] for each in others if self._has_raw_values_of(each)]
            if self.dtype.kind == "f" and self._packing == (None, None):
                found = [_limit(each, side, self) for each in others]
            if limits[side] is not None:
                limit = outermost([limits[side], *(it for it in found if it is not None)])
                with np.errstate(over="ignore"):
                    limits[side] = self._viewed.type(limit)
        if (*limits,) == self._limits:
            return self
        if len(self._raw_values("valid_range")) == 2:
            return self._with(self.attrs | {"valid_range": np.array(limits).astype(self.dtype)})
        pairs = zip(LIMITS[1:], limits, strict=True)
        return self._with(self.attrs | {k: v.astype(self.dtype) for k, v in pairs if v is not None})

    def changed_default(self, raw: NDArray[Any], converted: NDArray[Any]) -> Any:
        """The default fill, if it is an integer, and an element that had it no longer does."""
        fill = self._default_fill if self.dtype.kind in "iu" else None
        if fill is None or any(mark == fill for mark in self._marks):
            return None
        return fill if (converted[raw == fill] != fill).any() else None

    def labels(self, raw: NDArray[Any]) -> list[Any]:
        """Values that can be compared with those of other codings. Times are in nanoseconds."""
        if self.dtype.kind not in "iuf":
            return list(raw.tolist())
        values, states = self._decode(raw)
        labels = values.astype(object)
        labels[(states != _VALID) | ~np.isfinite(values)] = None
        if not self._clock:
            return list(labels)
        unit_ns, epoch_ns = self._clock
        # As a float, a time is exact to about a microsecond.
        in_ns = (lambda n: round(n * unit_ns / 1000) * 1000) if values.dtype.kind == "f" else None
        return [
            None if n is None else epoch_ns + (in_ns(n) if in_ns else n * unit_ns) for n in labels
        ]

    def round_off_ns(self, raw: NDArray[Any]) -> NDArray[Any]:
        """How far the `labels` of valid times may be from those meant. Whole numbers are exact."""
        values, _ = self._decode(raw)
        if not self._clock or values.dtype.kind != "f":
            return np.zeros(raw.shape)
        last_bits_ns = 2 * np.spacing(abs(values)).astype(float) * self._clock[0]
        return np.where(values == np.rint(values), 0, last_bits_ns + 1000)

    def resolution(self, raw: NDArray[Any]) -> float:
        """The last bit of the largest of these floats, in the units of their `labels`."""
        values, states = self._decode(raw)
        largest = abs(values[(states == _VALID) & np.isfinite(values)]).max(initial=0)
        bit = float(np.spacing(largest))
        return max(bit * self._clock[0], 1000) if self._clock else bit

    def show(self, raw: NDArray[Any]) -> str:
        """One element, for a message."""
        if self.dtype.kind not in "iuf":
            return repr(raw.item())
        (value,), (state,) = self._decode(raw)
        if state in (_MISSING, _UNWRITTEN):
            return "a missing value"
        if state == _VALID and self._clock and abs(value * float(self._clock[0])) < 1e21:
            import cftime

            since = _spelt_out(self.attrs["units"].partition(" since ")[2])
            seconds = float(value) * self._clock[0] / 1e9
            return str(cftime.num2date(seconds, f"seconds since {since}", self._calendar))
        return f"{value!s}{', which is outside its valid range,' * int(state == _OUT_OF_RANGE)}"

    def __str__(self) -> str:
        keys = [key for key in (*CONVERTIBLE, *["units"] * self.is_time) if key in self.attrs]
        how = ", ".join(f"{key}={self.attrs[key]!s}" for key in keys)
        return f"{self.dtype} with {how}" if how else str(self.dtype)

    def _with(self, attrs: Mapping[str, Any], dtype: np.dtype[Any] | None = None) -> "Coding":
        text = _encoding.encode_attrs({key: attrs[key] for key in ATTRS if key in attrs})
        return replace(self, text=text, dtype=self.dtype if dtype is None else dtype)

    def _has_raw_values_of(self, other: "Coding") -> bool:
        """Whether a raw number means the same in both, if it is valid in both."""
        return (
            self.dtype == other.dtype
            and self.dtype.kind in "iuf"
            and (self._viewed, self._clock) == (other._viewed, other._clock)
            and self._calendar == other._calendar
            and repr(self._packing) == repr(other._packing)  # Their types decide the rounding.
        )

    def _compare(
        self, raw: NDArray[Any], other: "Coding", theirs: NDArray[Any], is_axis: bool
    ) -> tuple[NDArray[np.bool_], NDArray[np.bool_]]:
        """Which are equal, and which differ by no more than round-off."""
        if not {self.dtype.kind, other.dtype.kind} <= set("iuf"):
            return (is_equal := (raw == theirs) | (raw != raw) & (theirs != theirs)), is_equal
        (values, states), (others, other_states) = self._decode(raw), other._decode(theirs)
        given, read = self._in_units_of(values, other), other._in_units_of(others, other)
        is_equal, is_close = given == read, np.zeros(raw.shape, bool)
        floats = [each.dtype for each in (values, others) if each.dtype.kind == "f"]
        if floats and self._clock and other._clock:
            is_equal |= abs(read - given) * other._clock[0] < min(1000, self._clock[0] / 2)
        elif floats and not self.is_time:
            steps = abs(np.diff(read)) if is_axis else read[:0]
            spacing = steps[steps > 0].min(initial=np.inf)
            is_close = is_round_off(given, read, min(floats, key=lambda it: it.itemsize), spacing)
        ours, theirs = (np.isin(each, (_MISSING, _UNWRITTEN)) for each in (states, other_states))
        return np.where(ours | theirs, ours & theirs, is_equal), is_close & ~(ours | theirs)

    def _meaning(self) -> dict[str, Any]:
        positive = str(self.attrs.get("positive")).lower()
        return self.attrs | {"calendar": self._calendar, "positive": positive}

    @property
    def _calendar(self) -> str:
        name = str(self.attrs.get("calendar", "standard")).lower()
        return _CALENDARS.get(name, name)

    @cached_property
    def _clock(self) -> tuple[int, int] | None:
        """The length of a time's unit, and the date that it counts from, in nanoseconds."""
        if not self.is_time:
            return None
        import cftime

        unit, _, since = self.attrs["units"].partition(" since ")
        unit_ns = self.unit_ns
        try:
            since = _spelt_out(since)
            units = f"{'days' if unit_ns else unit} since {since}"
            epoch, later = cftime.num2date([0, 1], units, self._calendar)
        except (OverflowError, TypeError, ValueError):
            return None
        seconds = ((epoch.toordinal() * 24 + epoch.hour) * 60 + epoch.minute) * 60 + epoch.second
        digits = "".join(takewhile(str.isdigit, since.partition(":")[2].partition(".")[2]))
        epoch_ns = seconds * 10**9 + int(digits.ljust(9, "0")[:9])
        return unit_ns or round((later - epoch).total_seconds() * 1e6) * 1000, epoch_ns

    @cached_property
    def _viewed(self) -> np.dtype[Any]:
        """The type that the raw values really have."""
        kind = {"true": "u", "false": "i"}.get(str(self.attrs.get("_Unsigned")).lower())
        is_other = kind and self.dtype.kind in "iu"
        return np.dtype(f"{kind if is_other else self.dtype.kind}{self.dtype.itemsize}")

    def _raw_values(self, key: str) -> NDArray[Any]:
        """An attribute's values. Readers ignore those that the variable's type cannot hold."""
        values = np.ravel(self.attrs.get(key, ()))
        for dtype in (self.dtype, self._viewed) if values.dtype.kind in "iuf" else ():
            with np.errstate(all="ignore"):
                if same(values.astype(dtype), values):
                    return values.astype(dtype).astype(self._viewed)
        return np.empty(0, self._viewed)

    @cached_property
    def _marks(self) -> NDArray[Any]:
        """The raw values that mean missing. The first is the one to write."""
        marks = [self._raw_values(key) for key in MARKS]
        if self._viewed.kind == "f":
            marks.append(np.full(1, np.nan, self._viewed))
        elif self._viewed == np.int64 and (self.is_time or "dtype" in self.attrs):
            marks.append(np.full(1, np.iinfo(np.int64).min))  # NumPy's NaT, as xarray writes it.
        return np.concatenate(marks)

    @cached_property
    def _default_fill(self) -> Any:
        is_plain = self._viewed.kind == self.dtype.kind and "_FillValue" not in self.attrs
        return _default_fill(self._viewed) if self.has_default_fill and is_plain else None

    @cached_property
    def _limits(self) -> tuple[Any, Any]:
        if len(both := self._raw_values("valid_range")) == 2:
            return both[0], both[1]
        low, high = (next(iter(self._raw_values(key)), None) for key in LIMITS[1:])
        return low, high

    @cached_property
    def _packing(self) -> tuple[Any, Any]:
        scale, offset = (np.ravel(self.attrs.get(key, [None]))[0] for key in PACKING)
        return scale, offset

    def _unpack(self, raw: NDArray[Any]) -> NDArray[Any]:
        scale, offset = self._packing
        with np.errstate(all="ignore"):
            raw = raw if scale is None else raw * scale
            return raw if offset is None else raw + offset

    def _decode(self, raw: NDArray[Any]) -> tuple[NDArray[Any], NDArray[np.uint8]]:
        """Each element's number, and its state."""
        return self._unpack(raw.astype(self._viewed, copy=False)), self._states(raw)

    def _states(self, raw: NDArray[Any]) -> NDArray[np.uint8]:
        raw = raw.astype(self._viewed, copy=False)
        states, (low, high) = np.zeros(raw.shape, np.uint8), self._limits
        if low is not None:
            states[raw < low] = _OUT_OF_RANGE
        if high is not None:
            states[raw > high] = _OUT_OF_RANGE
        if self._default_fill is not None:
            states[raw == self._default_fill] = _UNWRITTEN
        for mark in self._marks:
            states[raw == mark if mark == mark else raw != raw] = _MISSING
        return states

    def _in_units_of(self, values: NDArray[Any], target: "Coding") -> NDArray[Any]:
        """In a type that holds both codings' values. A long double has 64 bits or more."""
        types = (values.dtype, target._viewed)
        is_long = self.is_time or any(each.kind in "iu" and each.itemsize == 8 for each in types)
        values = values.astype(np.longdouble if is_long else np.float64)
        if not (self._clock and target._clock) or self._clock == target._clock:
            return values
        ratio = self._clock[0], self._clock[1] - target._clock[1], target._clock[0]
        ours, shift, theirs = (np.longdouble(each // math.gcd(*ratio)) for each in ratio)
        return np.asarray((values * ours + shift) / theirs)

    def _is_limited_unpacked(self, values: NDArray[Any], states: NDArray[np.uint8]) -> bool:
        """Whether the limits were meant for unpacked values, though their type says otherwise."""
        outside, (low, high) = values[states == _OUT_OF_RANGE], self._limits
        if not outside.size or (states == _VALID).any():
            return False
        return (low is None or low <= outside.min()) and (high is None or outside.max() <= high)

    def _convert(
        self, raw: NDArray[Any], target: "Coding", lossy: bool
    ) -> tuple[NDArray[Any], NDArray[np.bool_]]:
        """The raw values for `target`, and which of them read back as they were given."""
        if not {self.dtype.kind, target.dtype.kind} <= set("iuf"):
            new = raw.astype(target.dtype)
            return new, (new.astype(raw.dtype) == raw) | (raw != raw) & (new != new)
        values, states = self._decode(raw)
        if lossy:
            states[states == _OUT_OF_RANGE] = _MISSING
        elif self._packing != target._packing and self._is_limited_unpacked(values, states):
            key = next(key for key in LIMITS if key in self.attrs)
            problem = f"its {key} takes in these values unpacked, but none as they are packed"
            raise InexactError(problem, attr=key)
        given = self._in_units_of(values, target)
        scale, offset = target._packing
        ideal = (given - (offset or 0)) / (1 if scale is None else scale)
        ideal = ideal if target._viewed.kind == "f" else np.rint(ideal)
        new = ideal.astype(target._viewed)
        is_absent = (states == _MISSING) | (states == _UNWRITTEN)
        if target._marks.size:
            new[is_absent] = target._marks[0]
        if target._default_fill is not None and "missing_value" not in target.attrs:
            new[states == _UNWRITTEN] = target._default_fill

        read, read_states = target._decode(new)
        is_equal = read == given
        if lossy:
            is_equal |= np.isfinite(new) if new.dtype.kind == "f" else new == ideal
        if self._clock and target._clock:
            if "f" in (values.dtype.kind, read.dtype.kind):  # Model dates are in microseconds.
                is_equal |= abs(read - given) * target._clock[0] < min(1000, self._clock[0] / 2)
            if self._calendar != target._calendar:
                is_equal &= given * target._clock[0] >= _GREGORIAN_START_NS - target._clock[1]
        if lossy:
            states[is_equal & (read_states == _MISSING)] = _MISSING
        is_kept = (read_states == states) & (is_absent | is_equal)
        return new, is_kept | (states == _UNWRITTEN) & (read_states == _MISSING)


def common_coding(codings: Sequence[Coding], units: str | None) -> Coding:
    """One that holds the values of all these. `units` are from `common_time_units`.

    It is unpacked, unless they differ only in their valid ranges.
    """
    first = codings[0]
    if any(each.dtype.kind not in "iuf" for each in codings):
        return replace(first, dtype=np.result_type(*(each.dtype for each in codings)))
    if not units and first.mark is not None and len({*map(_but_for_limits, codings)}) == 1:
        return first.widened(codings)
    attrs = {key: value for key, value in first.attrs.items() if key in _MEANING}
    dtype = np.result_type(*(each._unpack(np.zeros(1, each._viewed)) for each in codings))
    if units:
        attrs["units"] = units
        dtype = np.dtype("f8" if dtype.kind == "f" else "i8")
    is_mixed = len({each.has_default_fill for each in codings}) > 1 and not units
    if is_mixed or any(each.attrs.keys() & RAW_ATTRS for each in codings):
        # A wider type has a fill that no file can use for a value. NCO and CDO misread NaN.
        wider = 2 * dtype.itemsize if dtype.kind in "iu" else max(dtype.itemsize, 4)
        dtype = np.dtype(f"{dtype.kind}{min(wider, 8)}")
        attrs["_FillValue"] = _default_fill(dtype)
    common = first._with(attrs, dtype)
    for side, (key, outermost) in enumerate([("valid_min", min), ("valid_max", max)]):
        limits = [_limit(each, side, common) for each in codings]
        if all(limit is not None for limit in limits):
            attrs[key] = dtype.type(outermost(limits))
    if "valid_range" in first.attrs and attrs.keys() >= {"valid_min", "valid_max"}:
        attrs["valid_range"] = np.array([attrs.pop("valid_min"), attrs.pop("valid_max")])
    return first._with(attrs, dtype)


def _but_for_limits(coding: Coding) -> tuple[Any, ...]:
    """Equal for codings that differ only in the values of their limits."""
    attrs = {key: value for key, value in coding.attrs.items() if key not in LIMITS}
    return coding._with(attrs), *(each is None for each in coding._limits)


def is_round_off(
    one: NDArray[Any], other: NDArray[Any], narrowest: np.dtype[Any], spacing: float
) -> NDArray[np.bool_]:
    """Which of a grid's numbers differ only by their type, or in the last bits of the narrower one.

    Near zero, a double may have the error of the grid's largest. Two whole numbers are never the
    same, nor two that are apart by much of the `spacing` of the grid's points.
    """
    size, apart = np.maximum(abs(one), abs(other)), abs(one - other)
    largest = size[size < 1e15].max(initial=0)  # Larger ones are marks, whatever the file says.
    slack = np.maximum(2 * float(np.finfo(narrowest).eps) * size, 8 * np.finfo("f8").eps * largest)
    are_whole = (one == np.rint(one)) & (other == np.rint(other))
    return np.asarray((apart <= np.minimum(slack, spacing / 16)) & np.isfinite(apart) & ~are_whole)


def spare_fill(dtype: np.dtype[Any], attrs: Mapping[str, Any]) -> Any:
    """A `_FillValue` for integers that name none: netCDF's default for the type that they have."""
    viewed = Coding(dtype, "", True)._with(attrs)._viewed
    fill = {"i1": -127, "u1": 255}.get(viewed.str[1:]) or _default_fill(viewed)
    return viewed.type(fill).astype(dtype)


def _in_slabs(values: NDArray[Any]) -> Iterator[NDArray[Any]]:
    flat = values.reshape(-1)
    return (flat[at : at + _SLAB_ELEMENTS] for at in range(0, flat.size, _SLAB_ELEMENTS))


def _spelt_out(since: str) -> str:
    """A reference time as cftime reads it whole. It ignores whatever it cannot match."""
    time = r"(?:[ T] *(\d\d?)(:\d\d?(?::\d\d?(?:\.\d*)?)?)?)?"
    zone = r" *(?:Z|UTC|GMT|0+:00|([+-])(\d\d?):?(\d\d)?)?"
    if not (found := re.fullmatch(rf"([+-]?\d+-\d+-\d+){time}{zone}", since.strip(), re.I)):
        raise ValueError(f"cannot read the reference time {since!r}")
    date, hour, rest, sign, zone_hour, zone_minute = found.groups()
    offset = f" {sign}{zone_hour:0>2}:{zone_minute or '00'}" if sign else ""
    return f"{date} {hour or 0}{rest or ':00'}{offset}"


def common_time_units(codings: Sequence[Coding]) -> str | None:
    """The coarsest units in which each unit and each first date of these is a whole number."""
    clocks = [each._clock for each in codings if each._clock]
    if len(clocks) < len(codings):
        return None
    step_ns = math.gcd(*(n for unit_ns, at in clocks for n in (unit_ns, at - clocks[0][1])))
    unit = next(name for name, unit_ns in _UNITS_NS.items() if step_ns % unit_ns == 0)
    return f"{unit} since {codings[0].attrs['units'].partition(' since ')[2]}"


def same(one: Any, other: Any) -> bool:
    """Whether two attributes have equal values, whatever their types."""
    ours, theirs = np.ravel(np.asarray(one, object)), np.ravel(np.asarray(other, object))
    pairs = zip(ours.tolist(), theirs.tolist(), strict=False)
    return ours.size == theirs.size and all(a == b or (a != a and b != b) for a, b in pairs)


def _limit(coding: Coding, side: int, target: Coding) -> Any:
    """The lowest (0) or highest (1) valid value of `coding`, in the units of `target`."""
    is_reversed = (coding._packing[0] or 1) < 0
    raw = coding._limits[1 - side if is_reversed else side]
    return None if raw is None else coding._in_units_of(coding._unpack(np.ravel(raw)), target)[0]


def _default_fill(dtype: np.dtype[Any]) -> Any:
    """The `NC_FILL_*` of netcdf.h. Bytes have none that readers agree on."""
    fills = {
        **{"i2": -32767, "i4": -(2**31) + 1, "i8": -(2**63) + 2, "f4": 15 * 2.0**119},
        **{"u2": 65535, "u4": 2**32 - 1, "u8": 2**64 - 2, "f8": 15 * 2.0**119},
    }
    return dtype.type(fills[dtype.str[1:]]) if dtype.str[1:] in fills else None
