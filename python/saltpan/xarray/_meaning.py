"""A stored variable keeps its attributes, so the values that it is given must mean the same."""

from __future__ import annotations

import re
from collections.abc import Hashable
from dataclasses import dataclass
from typing import Any

import xarray as xr

from saltpan import _cf, _dataset, _encoding, _native

_LAST_JULIAN_YEAR = 1582
_DEFAULTED = (*_cf.CODING, "calendar")
"""The absence of one of these has a meaning too."""


def check_given(name: Hashable, given: xr.Variable, stored: _dataset.Variable) -> None:
    """Raise if the two say different things of their values. Either may say nothing."""
    new = {**given.attrs, **naming(given)}
    old, keys = {**stored.attrs}, [*_cf.MEANING]
    metadata = getattr(given.encoding.get("dtype", given.dtype), "metadata", None) or {}
    if "enum" in metadata and "enum" in stored.storage:
        labels = {label: int(value) for label, value in metadata["enum"].items()}
        if not labels.items() <= stored.storage["enum"].items():
            new["enum"], old["enum"], keys = labels, stored.storage["enum"], ["enum"]
    if key := _cf.conflict(new, old, keys):
        how = "in units of" if key == "units" else f"with the {key}"
        raise ValueError(
            f"{name!r} is stored {how} {old[key]!r}, not {new[key]!r}; convert the values and "
            f"their `{key}`, or delete the stored variable first"
        )


def naming(variable: xr.Variable) -> dict[Any, Any]:
    """Its attributes that name its labels. xarray moves some to the encoding as it reads."""
    both = variable.encoding | variable.attrs
    return {key: both[key] for key in _cf.NAMING_LABELS if both.get(key) is not None}


def check_calendar(name: Hashable, given: xr.Variable, stored: xr.Variable) -> None:
    """Numbers that name no calendar count days of the standard one."""
    since = re.search(r" since\s+(-?\d+)", str(given.attrs.get("units")))
    calendar = str(stored.attrs.get("calendar", "standard")).lower()
    if since is None or "calendar" in given.attrs or calendar in ("standard", "gregorian"):
        return
    if calendar != "proleptic_gregorian" or int(since[1]) <= _LAST_JULIAN_YEAR:
        raise ValueError(
            f"{name!r} is stored in the calendar {calendar!r}; "
            "give times, or numbers that have that `calendar`"
        )


@dataclass(frozen=True)
class Meaning:
    """The axes and attributes by which a write encodes values for an array, or reads its labels."""

    name: str
    dims: tuple[str, ...]
    attrs: dict[str, Any]

    @classmethod
    def of(cls, array: _native.ArrayInfo) -> Meaning:
        """Those that an array has."""
        attrs = _encoding.decode_attrs(array.attrs)
        kept = {key: attrs[key] for key in (*_cf.CODING, *_cf.MEANING) if key in attrs}
        return cls(array.name, (*(array.dims or ()),), kept)

    def change(self, now: Meaning) -> str | None:
        """What has become different, if anything. Saying more of a value is no change."""
        if self.dims and now.dims != self.dims:
            return "dims"
        changed = _cf.difference(self.attrs, now.attrs, _DEFAULTED)
        return changed or _cf.conflict(self.attrs, now.attrs)
