"""How a field is cut among ranks, and into bands that keep temporaries small."""

import math
from collections.abc import Iterator

from saltpan_site_day.reference import Box

_BAND_CELLS = 1 << 17


def tile(side: int, rank: int, ranks: int) -> Box:
    """A rank's part of the field's interior, in a grid that is as square as can be."""
    across = max(n for n in range(1, math.isqrt(ranks) + 1) if ranks % n == 0)

    def part(nth: int, parts: int) -> slice:
        return slice(1 + (side - 2) * nth // parts, 1 + (side - 2) * (nth + 1) // parts)

    return part(rank // across, ranks // across), part(rank % across, across)


def whole(side: int) -> Box:
    """The field with its edge."""
    return slice(0, side), slice(0, side)


def with_halo(box: Box) -> Box:
    """One cell more on every side."""
    rows, columns = box
    return slice(rows.start - 1, rows.stop + 1), slice(columns.start - 1, columns.stop + 1)


def bands(box: Box) -> Iterator[tuple[slice, Box]]:
    """Each band's rows in a view of the box, and its place in the field."""
    rows, columns = box
    height = max(1, _BAND_CELLS // (columns.stop - columns.start))
    for top in range(rows.start, rows.stop, height):
        bottom = min(top + height, rows.stop)
        yield slice(top - rows.start, bottom - rows.start), (slice(top, bottom), columns)
