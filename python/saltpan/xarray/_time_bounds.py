"""The bounds of times that xarray leaves as counts from their own file's date. No I/O.

Those are a climatology's, and those whose units name no date.
"""

from __future__ import annotations

from collections.abc import Iterator
from typing import Any

import numpy as np
import xarray as xr
from xarray import conventions

from saltpan import _cf
from saltpan.xarray._coding import is_time
from saltpan.xarray._meaning import naming


def undecoded(dataset: xr.Dataset) -> Iterator[tuple[Any, Any]]:
    """The names of each decoded time that has such bounds, and of those."""
    for time, variable in dataset.variables.items():
        for name in _cf.named(naming(variable), _cf.BOUNDS):
            if (
                name in dataset.variables
                and dataset[name].dtype.kind in "iufm"
                and is_time(variable)
            ):
                yield time, name


def decoded(name: str, bounds: xr.Variable, coding: _cf.Attrs) -> xr.Variable | None:
    """As times, given how their coordinate is encoded, unless neither names a date."""
    raw = _as_numbers(name, bounds)
    raw.attrs = raw.attrs | _cf.units_and_calendar(raw.attrs, coding)
    has_date = " since " in str(raw.attrs.get("units"))
    return conventions.decode_cf_variable(name, raw) if has_date else None


def recounted(name: str, bounds: xr.Variable, time: xr.Variable, coding: _cf.Attrs) -> xr.Variable:
    """New bounds, such that they mean the same beside their time once that is encoded so.

    Only the counts 0 and 1 are decoded, since model calendars have no missing time.
    """
    raw = _as_numbers(name, bounds)
    probe = xr.Variable("count", [0.0, 1.0], _cf.units_and_calendar(raw.attrs, {}))
    meant, read = decoded(name, probe, time.encoding), decoded(name, probe, coding)
    if read is None or " since " in str(raw.attrs.get("units")):
        return bounds
    if meant is None:
        corners = [dim for dim in raw.dims if dim not in time.dims]
        middle = _counts(time, read.encoding)
        if ((raw > middle).all(corners) | (raw < middle).all(corners)).any():
            raise ValueError(
                f"{name!r} counts from a date that its time no longer has in its encoding; give it "
                "`units` that name that date, such as 'days since 1900-01-01'"
            )
        return bounds
    zero, one = _counts(meant, read.encoding).values
    if (zero, one) == (0, 1):
        return bounds
    # A ratio of the two steps is exact, where `one - zero` would have lost digits.
    step = np.diff(meant.values)[0] / np.diff(read.values)[0]
    units = {"units": read.encoding["units"]} if "units" in raw.attrs else {}
    return xr.Variable(raw.dims, zero + step * raw.data.astype(float), raw.attrs | units)


def _as_numbers(name: str, bounds: xr.Variable) -> xr.Variable:
    raw = bounds.copy(deep=False)
    if raw.dtype.kind == "m":
        raw = conventions.encode_cf_variable(raw, name=name)
        raw.attrs.pop("dtype", None)
    return raw


def _counts(times: xr.Variable, coding: _cf.Attrs) -> xr.Variable:
    encoding = _cf.units_and_calendar(coding, {}) | {"dtype": "f8"}
    counts: xr.Variable = conventions.encode_cf_variable(
        xr.Variable(times.dims, times.values, encoding=encoding)
    )
    return counts
