"""Valid ranges. xarray ignores them, but netCDF4 and CDO mask what is outside them. No I/O."""

from __future__ import annotations

from dataclasses import dataclass
from typing import Any

import numpy as np
import pandas as pd
import xarray as xr
from numpy.typing import NDArray

from saltpan import _cf

_DECIDING = (*_cf.LIMITS, *_cf.PACKING, "_Unsigned", "units")


@dataclass(frozen=True)
class Limits:
    """A value must be valid where it is stored if, and only if, it was valid as it was given."""

    given: dict[str, Any]
    """Its attributes, with those that xarray has applied already."""
    stored: dict[str, Any]
    is_unpacked: bool
    """Whether the given values are no longer the raw ones that their limits speak of."""

    @classmethod
    def between(cls, given: xr.Variable, stored: xr.Variable) -> Limits | None:
        """Nothing if every value fares alike in both."""
        new, old = (
            {key: attrs[key] for key in (*_DECIDING, *_cf.MARKS) if attrs.get(key) is not None}
            for attrs in (given.encoding | given.attrs, stored.attrs)
        )
        has_packing = not new.keys().isdisjoint((*_cf.PACKING, "_Unsigned"))
        if not (has_packing or _cf.difference(new, old, _cf.LIMITS)) and given.dtype.kind == "f":
            return None  # They are the stored ones. `where` keeps them, and drops their packing.
        has_any = stored.dtype.kind in "iuf" and any(key in new | old for key in _cf.LIMITS)
        if not (has_any and _cf.difference(new, old, _DECIDING)):
            return None
        return cls(new, old, any(key in given.encoding for key in _cf.PACKING))

    def check(self, path: str, values: NDArray[Any], raw: NDArray[Any]) -> None:
        """Raise if one of the values, which are to be stored as `raw`, would change sides."""
        marks = [mark for key in _cf.MARKS for mark in np.ravel(self.stored.get(key, ()))]
        is_there = ~(pd.isnull(values) | np.isin(raw, marks))
        values, raw = values[is_there], raw[is_there]
        is_outside = _is_outside(raw, self.stored)
        if values.dtype.kind not in "iuf":  # A time was meant to be one.
            was_outside = np.zeros_like(is_outside)
        else:
            given = _packed(values, self.given) if self.is_unpacked else values
            was_outside = _is_outside(given, self.given)
        if (lost := values[is_outside & ~was_outside]).size:
            raise ValueError(
                f"{path!r} is stored with {_shown(self.stored)}, so netCDF4 and CDO would read "
                f"{lost[0]!s} as missing; widen or delete those limits in the array's `attrs` first"
            )
        if (gained := values[was_outside & ~is_outside]).size:
            raise ValueError(
                f"{path!r} is given with {_shown(self.given)}, so {gained[0]!s} is missing, but it "
                "would be valid once stored; mask such values with `where`, or drop those limits"
            )


def _is_outside(raw: NDArray[Any], attrs: _cf.Attrs) -> NDArray[np.bool_]:
    both = np.ravel(attrs.get("valid_range", ()))
    limits: Any = both if both.size == 2 else (attrs.get("valid_min"), attrs.get("valid_max"))
    is_outside = np.zeros(raw.shape, bool)
    for limit, is_beyond in zip(map(np.ravel, limits), (np.less, np.greater), strict=True):
        if limit.size != 1 or limit.dtype.kind not in "iuf":
            continue
        if limit.dtype.kind == "f" and any(key in attrs for key in _cf.PACKING):
            limit = _packed(limit, attrs)  # Against the conventions, many files give it unpacked.
        elif raw.dtype.kind == "f":
            with np.errstate(over="ignore"):
                limit = limit.astype(raw.dtype)
        is_outside |= is_beyond(_as_signed(raw, attrs), _as_signed(limit, attrs))
    return is_outside


def _packed(values: NDArray[Any], attrs: _cf.Attrs) -> NDArray[Any]:
    offset, scale = attrs.get("add_offset", 0), attrs.get("scale_factor", 1)
    if np.all(offset == 0) and np.all(scale == 1):
        return values
    return np.asarray(np.round((values.astype(float) - offset) / scale))


def _as_signed(raw: NDArray[Any], attrs: _cf.Attrs) -> NDArray[Any]:
    """With the sign that `_Unsigned` gives it."""
    is_unsigned = raw.dtype.kind == "i" and str(attrs.get("_Unsigned")).lower() == "true"
    return raw.astype(f"u{raw.itemsize}") if is_unsigned else raw


def _shown(attrs: _cf.Attrs) -> str:
    return ", ".join(f"{key}={attrs[key]!s}" for key in _cf.LIMITS if key in attrs)
