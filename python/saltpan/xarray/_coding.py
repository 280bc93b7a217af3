"""Turning values into what a stored variable holds. No I/O.

xarray's coders do all the converting. They do not complain of a value that overflows its packing,
a time that is not a whole number of the stored units, or a string that is cut short. So whatever
they give is decoded again, as a reader would, and must equal what was given.
"""

from __future__ import annotations

import contextlib
import re
from dataclasses import dataclass
from typing import Any, Literal

import numpy as np
import pandas as pd
import xarray as xr
from numpy.typing import NDArray
from xarray import conventions
from xarray.core.common import contains_cftime_datetimes

from saltpan import _cf
from saltpan._encoding import encode_element
from saltpan._masks import may_be_masked
from saltpan.xarray._compat import decoding_times
from saltpan.xarray._limits import Limits

Origin = Literal["stored", "asked", "leftover"]
"""Of an encoding: a stored variable, the call's `encoding=`, or the file that values came from."""

_NO_PACKING = {"scale_factor": 1, "add_offset": 0}
_TIMES = ("units", "calendar")
_CODING_ATTRS = (*_cf.PACKING, *_cf.MARKS, *_TIMES, "_Unsigned", "_Encoding", "dtype")
_MOST_TIME_ERROR_NS = 1e9
"""A float32 of days since 1850 would move an hour by minutes."""
_MOST_LABEL_ERROR = 0.5
"""A float32 would make the date 20000103, or a station of that number, the next one."""
_CODING_ERRORS = (ArithmeticError, KeyError, TypeError, ValueError)


@dataclass(frozen=True)
class Codec:
    """The encoding that lies between some given values and a stored variable."""

    path: str
    dtype: np.dtype[Any]
    attrs: dict[str, Any]
    """The stored variable's attributes that have yet to be applied."""
    characters: int | None = None
    """The length of the last axis, if the stored variable spells strings out along it."""
    may_round: bool = False
    """Whether values may be rounded to the stored type, because an encoding asks for that."""
    marks: tuple[Any, ...] = ()
    """The given values that stand for missing ones, and so must not be packed."""
    is_given_packed: bool = False
    is_whole: bool = False
    """Whether its packing is no licence to round, since it only makes whole numbers of others."""
    is_index: bool = False
    known_marks: tuple[Any, ...] = ()
    """Those that the given variable itself has for a missing value. Any other is a number."""
    limits: Limits | None = None

    @classmethod
    def between(
        cls, given: xr.Variable, stored: xr.Variable, path: str, origin: Origin = "stored"
    ) -> Codec:
        """`given` may be undecoded in part, as from `mask_and_scale=False`."""
        attrs = {key: stored.attrs[key] for key in _CODING_ATTRS if key in stored.attrs}
        counts_time = any(" since " in str(each.attrs.get("units")) for each in (given, stored))
        for key in _CODING_ATTRS:
            if key in _TIMES and (is_time(given) or not counts_time):
                continue
            if key not in given.attrs:
                continue
            if not _same(_as_read(given, key), _as_read(stored, key)):
                raise ValueError(f"{path!r} is encoded with another {key}; decode it first")
            attrs.pop(key, None)
        if not is_time(given):
            attrs = {key: value for key, value in attrs.items() if key not in _TIMES}
        is_given_packed, marks = any(key in given.attrs for key in _cf.PACKING), []
        is_whole = False
        if packing := [key for key in _cf.PACKING if key in attrs]:
            # Packing is one step, and comes before the others.
            has_effect = any(np.any(attrs[key] != _NO_PACKING[key]) for key in packing)
            is_integral = all(np.all(np.round(attrs[key]) == attrs[key]) for key in packing)
            is_whole = {"stored": not has_effect, "leftover": is_integral, "asked": False}[origin]
            if has_effect and (is_given_packed or "_Unsigned" in given.attrs):
                raise ValueError(f"{path!r} is encoded with another {packing[0]}; decode it first")
            for key in (key for key in _cf.MARKS if key in given.attrs):
                attrs[key] = stored.attrs[key]
                marks += list(np.ravel(_as_read(given, key)))
        is_spelled = stored.dtype == "S1" and stored.ndim == given.ndim + 1
        characters = stored.shape[-1] if is_spelled else None
        return cls(
            path,
            stored.dtype,
            attrs,
            characters,
            may_round=origin == "asked",
            marks=tuple(marks),
            is_given_packed=is_given_packed,
            is_whole=is_whole,
            is_index=given.dims == (path,),
            known_marks=_marks_of(given.encoding) + _marks_of(given.attrs),
            limits=Limits.between(given, stored) if origin == "stored" else None,
        )

    def encode(self, values: NDArray[Any]) -> NDArray[Any]:
        """The raw values. Raises `ValueError` if they would not read back as `values`."""
        if may_be_masked(values):  # xarray sees only the masks that Dask has been told of.
            return self._encode_masked(np.ma.asarray(values))
        raw = self._encode(values)
        if self.limits:
            self.limits.check(self.path, values, raw)
        return raw

    def check_distinct(self, labels: NDArray[Any], last: NDArray[Any] | None = None) -> None:
        """Raise if rounding makes one label of two. They may follow a raw one, the `last`."""
        if self.dtype.kind != "f" and not self._is_packed():
            return
        raw = self.encode(labels := labels[~pd.isnull(labels)])
        # Labels that start before the last one, and reach it, are a repeat however they round.
        follows = np.isin(raw[:1], () if last is None else last).any()
        if len({*raw.tolist()}) < len({*labels.tolist()}) or (
            follows and not self._stands_for(raw[:1], labels[:1])
        ):
            raise self._misfit("these labels apart")

    def _stands_for(self, raw: NDArray[Any], labels: NDArray[Any]) -> bool:
        """Whether they decode to these labels, or print as them: the float32 0.3 stands for 0.3."""
        are_floats = labels.dtype.kind == "f" == raw.dtype.kind and not self._is_packed()
        if are_floats and (raw.astype(str).astype(labels.dtype) == labels).all():
            return True
        return bool((self._decode(raw, labels.dtype) == labels).all())

    def _encode_masked(self, values: np.ma.MaskedArray[Any, Any]) -> NDArray[Any]:
        raw = np.empty(values.shape + self._character_axis(), self.dtype)
        mask = np.ma.getmaskarray(values)
        raw[~mask] = self.encode(values.compressed())
        if mask.any():
            is_time = values.dtype.kind in "mM"
            raw[mask] = self._encode(np.array(["NaT"], values.dtype) if is_time else np.r_[np.nan])
        return raw

    def _encode(self, values: NDArray[Any]) -> NDArray[Any]:
        if values.dtype == self.dtype and self._is_verbatim():
            return values
        if values.size == 0:
            return np.empty(values.shape + self._character_axis(), self.dtype)
        flat = self._masked(values).reshape(-1)
        try:
            with np.errstate(all="ignore"):
                raw = self._convert(flat)
                wrong = flat[~self._agree(flat, raw)]
        except _CODING_ERRORS as error:
            raise self._misfit(f"its values ({error})") from error
        if wrong.size:
            raise self._misfit(f"the value {wrong[0]!r}")
        return raw.reshape(values.shape + self._character_axis())

    def matches(self, values: NDArray[Any], raw: NDArray[Any]) -> bool:
        """Whether `raw` reads as `values`."""
        if raw.shape != values.shape + self._character_axis():
            return False
        try:
            flat = (
                self._masked(values).reshape(-1),
                raw.reshape(values.size, *self._character_axis()),
            )
            return values.size == 0 or bool(self._agree(*flat).all())
        except _CODING_ERRORS:
            return False

    def _masked(self, values: NDArray[Any]) -> NDArray[Any]:
        if not self.marks or values.dtype.kind not in "iuf":
            return values
        return np.where(np.isin(values, self.marks), np.nan, values)

    def _is_verbatim(self) -> bool:
        return self.characters is None and all(
            key in _cf.MARKS and np.all(pd.isnull(value)) for key, value in self.attrs.items()
        )

    def _character_axis(self) -> tuple[int, ...]:
        return () if self.characters is None else (self.characters,)

    def _misfit(self, what: str) -> ValueError:
        how = "".join(f", {key}={value!s}" for key, value in self.attrs.items())
        return ValueError(
            f"{self.path!r} is stored as {self.dtype}{how}, which cannot hold {what}; "
            "change the values, or write the variable anew with another `encoding=`, or after "
            "`drop_encoding()`"
        )

    def _convert(self, values: NDArray[Any]) -> NDArray[Any]:
        if self.dtype.kind in "SU":
            return self._convert_strings(values)
        if self.dtype.kind not in "iuf":
            return values.astype(self.dtype)
        encoding = {key: value for key, value in self.attrs.items() if key != "dtype"}
        # xarray reads several missing values, but writes only if there is one.
        marks = [np.ravel(encoding.pop(key))[0] for key in _cf.MARKS if key in encoding]
        encoding |= {"dtype": self.dtype, "_FillValue": marks[0] if marks else None}
        if " since " in str(encoding.get("units")):
            encoding["calendar"] = self._calendar_for(values)
        if values.dtype.kind in "iu" and self._is_packed():
            values = values.astype(float)
        elif values.dtype.kind == "f" and (self._is_packed() or self.dtype.itemsize > 4):
            values = values.astype(float, copy=False)  # Or float32 would round along the way.
        variable = xr.Variable("element", values, encoding=encoding)
        encoded = conventions.encode_cf_variable(variable, name=self.path)
        return np.asarray(encoded.values).astype(self.dtype, copy=False)

    def _calendar_for(self, dates: NDArray[Any]) -> str:
        """The one to count in. If none is named, xarray would write another than it reads.

        In the standard one it refuses NumPy's dates if all are missing, or one is before 1582.
        NumPy's own calendar gives the same counts from any later reference date.
        """
        year = re.search(r" since +(\d{4})", str(self.attrs["units"]))
        counts_alike = year and int(year[1]) > 1582 and "calendar" not in self.attrs
        if dates.dtype.kind == "M" and (counts_alike or np.isnat(dates).all()):
            return "proleptic_gregorian"
        return str(self.attrs.get("calendar", "standard"))

    def _convert_strings(self, values: NDArray[Any]) -> NDArray[Any]:
        values = _without_gaps(values, self.attrs.get("_FillValue", ""))
        if self.dtype.kind == "S" and values.dtype.kind == "U":
            values = np.strings.encode(values, self.attrs.get("_Encoding", "ascii"))
        if self.characters is None:
            return values.astype(self.dtype)
        return values.astype(f"S{self.characters}").view("S1").reshape(-1, self.characters)

    def _agree(self, values: NDArray[Any], raw: NDArray[Any]) -> NDArray[np.bool_]:
        if self.dtype.kind in "SU":
            return self._agree_as_strings(values, raw)
        read = self._decode(raw, values.dtype)
        missing, lost = pd.isnull(values), pd.isnull(read)
        agree: NDArray[np.bool_] = missing & lost
        both = ~(missing | lost)
        agree[both] = self._are_close(values[both], read[both], raw[both])
        is_packed = self._is_packed() or self.is_given_packed
        if values.dtype.kind in "iuf" and not (is_packed or "_Unsigned" in self.attrs):
            is_mark = np.isclose(values[:, None], np.array(self.known_marks, float), atol=0).any(1)
            agree |= lost & is_mark & (values.astype(raw.dtype) == raw) & np.isclose(values, raw)
        return agree

    def _agree_as_strings(self, values: NDArray[Any], raw: NDArray[Any]) -> NDArray[np.bool_]:
        values = _without_gaps(values, self.attrs.get("_FillValue", ""))
        if self.characters is not None:
            raw = np.ascontiguousarray(raw).view(f"S{self.characters}").reshape(-1)
        if (raw.dtype.kind, values.dtype.kind) == ("S", "U"):
            raw = np.strings.decode(raw, self.attrs.get("_Encoding", "ascii"))
        return np.asarray(raw.astype(values.dtype.kind) == values)

    def _decode(self, raw: NDArray[Any], wanted: np.dtype[Any]) -> NDArray[Any]:
        unit: Any = np.datetime_data(wanted)[0] if wanted.kind == "M" else "ns"
        use_cftime = None if wanted.kind == "M" else True
        times = decoding_times(use_cftime, unit if unit in ("ms", "us", "ns") else "s")
        variable = xr.Variable("element", raw, self.attrs)
        decoded = conventions.decode_cf_variable(
            self.path, variable, decode_timedelta=wanted.kind == "m", **times
        )
        if (
            wanted.kind in "iu"
            and raw.dtype.kind in "iu"
            and not self._is_packed()
            and decoded.dtype != bool
        ):
            exact = "_Unsigned" not in self.attrs and not decoded.isnull().any()
            return raw if exact else np.asarray(decoded.values)  # Floats would round 64 bits.
        return np.asarray(decoded.values)

    def _are_close(self, values: NDArray[Any], read: NDArray[Any], raw: NDArray[Any]) -> Any:
        """Equal, but for the rounding that the stored type implies."""
        if values.dtype.kind == "O" and read.dtype.kind == "f":
            values = _as_python(values)
        equal = values == read
        if values.dtype.kind in "iu" and self.dtype.kind == read.dtype.kind == "f":
            with np.errstate(invalid="ignore"):  # They were compared as doubles, which round.
                equal &= values == read.astype(values.dtype)
        if equal.all():
            return equal
        step = abs(np.ravel(self.attrs.get("scale_factor", 1.0))[0])
        if values.dtype.kind in "iu" and not (self._is_packed() or self.may_round):
            return equal
        if self.dtype.kind in "fc":
            slack = step * np.spacing(np.abs(raw)).astype(float)
            if self.is_index and values.dtype.kind == "f" and not self.may_round:
                slack = np.minimum(slack, np.nextafter(_MOST_LABEL_ERROR, 0))
        elif self.is_whole:
            return equal
        elif self._is_packed() or (self.may_round and values.dtype.kind == "f"):
            slack = step * 0.501
        else:
            return equal
        error = np.abs(values - read)
        if error.dtype.kind in "mO":
            unit = pd.Timedelta(f"1 {self.attrs['units'].split()[0]}") / pd.Timedelta(1, "ns")
            error_ns = error.astype("m8[ns]").astype(float)
            most_ns = np.inf if self.may_round else _MOST_TIME_ERROR_NS
            # Model dates are in microseconds.
            return error_ns <= np.minimum(2 * slack * unit + 1000, most_ns)
        if self._is_packed():  # Unpacking rounds as well.
            offset = np.abs(self.attrs.get("add_offset", 0))
            slack = slack + 2 * np.finfo(read.dtype).eps * (np.abs(read) + offset)
        return equal | (error <= slack) & np.isfinite(read)

    def _is_packed(self) -> bool:
        return any(key in self.attrs for key in _cf.PACKING)


def is_time(variable: xr.Variable) -> bool:
    """Whether it holds dates or durations, and not numbers that stand for them."""
    return variable.dtype.kind in "mM" or contains_cftime_datetimes(variable)


def fixed_width(variable: xr.Variable, path: str) -> xr.Variable:
    """Strings of any length as strings of the longest one's, which is all that an array holds."""
    values = variable.values.astype(object)
    kinds = {isinstance(value, str | bytes) for value in values[~pd.isnull(values)]}
    if len(kinds) > 1:
        raise ValueError(f"{path!r} mixes strings with other values; give it one type")
    fill = variable.encoding.get("_FillValue") or variable.attrs.get("_FillValue") or ""
    fixed = _without_gaps(values, fill) if True in kinds else np.array(values.tolist())
    if fixed.dtype.kind == "f":
        is_rounded = (_as_python(values.ravel()) != fixed.ravel()) & ~np.isnan(fixed.ravel())
        if is_rounded.any():
            raise ValueError(
                f"{path!r} mixes floats or gaps with {values.ravel()[is_rounded][0]}, which no "
                "float holds; give it an integer type and a `_FillValue`"
            )
    fixed = np.full(values.shape, fill) if values.size == 0 else fixed
    encoding = {key: value for key, value in variable.encoding.items() if key != "dtype"}
    return xr.Variable(variable.dims, fixed, variable.attrs, encoding)


def _without_gaps(strings: NDArray[Any], fill: str | bytes) -> NDArray[Any]:
    """A missing string becomes `fill`, which is empty by default, as in xarray's files."""
    if strings.dtype.kind in "SU":
        return strings
    strings = strings.astype(object)
    missing = pd.isnull(strings)
    present = strings[~missing]
    if not all(isinstance(value, str | bytes) for value in present):
        raise TypeError("they are not all strings")
    strings[missing] = fill or (present[0][:0] if present.size else "")
    return np.array(strings.tolist())


def _as_python(objects: NDArray[Any]) -> NDArray[Any]:
    """Python compares an integer with a float exactly, where NumPy rounds it first."""
    return np.array([int(it) if isinstance(it, np.integer) else it for it in objects], object)


def _as_read(variable: xr.Variable, key: str) -> Any:
    """An attribute. Readers get the `_FillValue` of floats in their own type, as from a file."""
    value = variable.attrs.get(key, ())
    if key == "_FillValue" and variable.dtype.kind == "f":
        with contextlib.suppress(TypeError, ValueError):
            return np.frombuffer(encode_element(value, variable.dtype), variable.dtype)
    return value


def _marks_of(attrs: _cf.Attrs) -> tuple[Any, ...]:
    found = (np.ravel(attrs.get(key, ())) for key in _cf.MARKS)
    return tuple(mark for each in found if each.dtype.kind in "iuf" for mark in each)


def _same(one: Any, other: Any) -> bool:
    return xr.DataArray(np.ravel(one)).equals(xr.DataArray(np.ravel(other)))
