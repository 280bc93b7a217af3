"""The units in which the bounds of a coordinate's cells are to be read. No I/O."""

import re
from collections.abc import Mapping
from typing import Any

_DURATION = re.compile(
    r"(nanosecond|microsecond|millisecond|msec|second|sec|minute|min|hour|hr|day|week|month|year)s?"
    r"|common_years?|ms|[shd]",
    re.IGNORECASE,
)


def units_and_calendar(bounds: Mapping[str, Any], coordinate: Mapping[str, Any]) -> dict[str, Any]:
    """Those that apply to bounds, from their own attributes and their coordinate's.

    The bounds of times are times. So if their own units name no date, like the plain `days` of
    FMS's models, they count from their coordinate's.
    """
    given = {**coordinate, **bounds}
    found: dict[str, Any] = {key: given[key] for key in ("units", "calendar") if key in given}
    _, since, date = str(coordinate.get("units")).partition(" since ")
    if since and " since " not in (own := str(found["units"]).strip()):
        found["units"] = f"{own} since {date}" if _DURATION.fullmatch(own) else coordinate["units"]
    return found
