"""The arrays, and elements that name the call that wrote them, their array and their place."""

import base64
import collections
import math
import zlib

import numpy as np

Family = collections.namedtuple("Family", "tag shape fill scrambled swapped", defaults=[False])
FILL_VALUE = 0x7777_7777_7777_7777
FAMILIES = {  # `swapped` arrays are stored with their first two axes exchanged.
    # The map keeps a small box as a tile only if it has 32 runs or more, hence these first axes.
    "mosaic": Family(1, (48, 48, 384), FILL_VALUE, True),  # Thousands of small tiles.
    "comb": Family(2, (80, 9000), 0, False),  # Thousands of columns, which span every byte.
    "field": Family(3, (6, 8, 192, 256), FILL_VALUE, True),  # Swept in slabs and tiles by turns.
    "smooth": Family(4, (36, 160, 320), 0, False),  # Likewise; it compresses.
    "log": Family(5, (2, 40), FILL_VALUE, True),
    "wide": Family(6, (1, 9, 900), 0, False),
    "shelf": Family(7, (30, 64, 192), FILL_VALUE, True),  # Shortened, restored, renamed, deleted.
    "probe": Family(8, (64,), 0, True),
    "vault0": Family(9, (12, 96, 128), 0, True),
    "vault1": Family(10, (12, 96, 128), FILL_VALUE, False),
    "days/u": Family(11, (1, 6, 16), 0, False),  # A dataset that grows in place.
    "days/v": Family(12, (1, 6, 16), 0, False),
    "casts/u": Family(13, (1, 6, 16), 0, False, True),  # One that each append rewrites.
    "casts/v": Family(14, (1, 6, 16), 0, False, True),
    "scratch": Family(15, (12, 128, 512), FILL_VALUE, True),  # One copy, so each fault loses some.
    "rake": Family(17, (64, 10_000), FILL_VALUE, True),  # 5,000 columns, with holes between them.
    "slow": Family(16, (16, 256, 512), 0, True),  # Its transactions and batches outlast faults.
    "attic": Family(18, (128, 128, 512), 0, True),  # Too large to be fetched at the begin.
}
TILED = ["mosaic", "comb", "field", "smooth"]
FILL, ZERO, GARBAGE = 0, 1, 2  # What an element may be, besides a call's number.
MARK = np.uint64(0xD6E8FEB86659FD93)
UNMARK = np.uint64(pow(int(MARK), -1, 1 << 64))
APPENDED = 1 << 31  # The place then counts from the start of the append.


def whole(family, rows=None):
    shape = FAMILIES[family].shape
    return [[0, n, 1] for n in (shape[0] if rows is None else rows, *shape[1:])]


def index(box):
    return tuple(slice(*each) for each in box)


def extent(box):
    return tuple(len(range(*each)) for each in box)


def places(family, box):
    spec = FAMILIES[family]
    total = np.int64(spec.tag << 26)
    for axis, each in enumerate(box):
        stride = math.prod(spec.shape[axis + 1 :])
        total = total + (np.arange(*each) * stride).reshape(-1, *[1] * (len(box) - axis - 1))
    return total


def stamp(family, call, box, appended=False):
    values = (places(family, box) + (call << 32 | APPENDED * appended)).view("u8")
    return values * MARK if FAMILIES[family].scrambled else values


def attribute(family, box, raw):
    """Who wrote each element; where appends were found; and samples of what nobody wrote."""
    spec, raw = FAMILIES[family], np.array(raw, "u8", order="C").reshape(-1)
    halves = (raw * UNMARK if spec.scrambled else raw).view("u4")
    place, writer = halves[::2], halves[1::2].copy()
    expected = places(family, box).reshape(-1)
    odd = np.flatnonzero(place != expected)
    shift = expected[odd] - (place[odd].astype("i8") - APPENDED)
    row, rest = np.divmod(shift, math.prod(spec.shape[1:]))
    is_appended = (place[odd] >> 26 == 32 + spec.tag) & (rest == 0) & (row >= 0)
    found = np.unique(writer[odd[is_appended]].astype("i8") << 24 | row[is_appended])
    odd = odd[~is_appended]
    writer[odd] = np.where(raw[odd] == 0, ZERO, np.where(raw[odd] == spec.fill, FILL, GARBAGE))
    samples = [
        [int(expected[at]), hex(halves[2 * at + 1]), hex(place[at])]
        for at in odd[writer[odd] == GARBAGE][:3]
    ]
    return writer, [[each >> 24, each & 0xFFFFFF] for each in found.tolist()], samples


def pack(writers):
    starts = np.flatnonzero(np.r_[len(writers) > 0, writers[1:] != writers[:-1]])
    runs = np.array([writers[starts], np.diff(np.r_[starts, len(writers)])], "u4")
    return base64.b64encode(zlib.compress(runs.tobytes(), 1)).decode()


def unpack(text):
    return np.frombuffer(zlib.decompress(base64.b64decode(text)), "u4").reshape(2, -1)


def span(draw, n, most=None):
    size = max(1, min(n, round((most or n) ** draw.random())))
    start = draw.randrange(n - size + 1)
    return [start, start + size, 1]


def random_box(draw, shape, steps=True):
    """A slab, a tile through every depth, a box cut on any axes, or a few elements."""
    style = draw.choice(["slab", "tile", "box", "box", "small"])
    box = []
    for axis, n in enumerate(shape):
        is_cut = {"slab": axis == 0, "tile": axis >= max(1, len(shape) - 2), "small": True}.get(
            style, draw.random() < 0.65
        )
        box.append(span(draw, n, 6 if style == "small" else None) if is_cut else [0, n, 1])
    if steps and draw.random() < 0.1 and math.prod(extent(box)) < 30_000:
        draw.choice(box)[2] = draw.choice([2, 3, 7])
    return box


def ballast_row(row):
    return np.random.PCG64(row).random_raw(1 << 17)  # 1 MiB that does not compress.
