"""A stored variable keeps its attributes, so the values that it is given must mean the same."""

from __future__ import annotations

import re
from collections.abc import Hashable
from typing import Any

import xarray as xr

from saltpan import _cf, _dataset

_LAST_JULIAN_YEAR = 1582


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
