"""Whether an import fits in the quotas and on the pool's flash, asked before it starts."""

import contextlib
import math
import mmap
import os
import random
import warnings
from collections.abc import Callable, Iterable, Iterator, Sequence
from functools import cache
from typing import Any

import numpy as np
from numpy.typing import NDArray

from saltpan import _native, _staging
from saltpan._access import STICKY
from saltpan._dataset import Variable
from saltpan.account import format_bytes
from saltpan.errors import Error, NoSpace
from saltpan.pool import Pool
from saltpan.transfer._copying import read_tile, tile_shape

_LEAST_BYTES = 16 << 20
"""A smaller import finds out as quickly by trying."""
_SAMPLES, _SAMPLE_BYTES, _SAMPLE_ERROR = 48, 512 << 10, 0.1
_WIDE_DOMAINS = 15


def check(
    pool: Pool, name: str, added_bytes: int, why: str, samples: Callable[[], Iterable[NDArray[Any]]]
) -> None:
    """Raises `NoSpace` if so many more bytes cannot fit under `name`. In doubt, they fit.

    `why` explains a figure that is more than the files' own. Each of the `samples` stands for an
    equal share of the bytes. They are read only if the answer depends on the values.
    """
    room = None
    with contextlib.suppress(Error):
        room = (
            _native.room(pool._connection(), os.geteuid()) if added_bytes > _LEAST_BYTES else None
        )
    if room is None:
        return
    needs = f"this import needs room for {format_bytes(added_bytes)}{why}"
    shares = cache(lambda: [(_nonzero_share(it), _compressed_share(it)) for it in samples()])
    quotas = {} if room.quota_bytes is None else {"your": (room.quota_bytes, room.own_bytes)}
    if room.group_quotas and (gid := _unix_group_of(pool, name)) in room.group_quotas:
        quotas[f"Unix group {gid}'s"] = room.group_quotas[gid]
    for whose, (quota_bytes, used_bytes) in quotas.items():
        if added_bytes <= (left := max(quota_bytes - used_bytes, 0)):
            continue
        share, error = _mean([nonzero for nonzero, _ in shares()], 0)
        charged = f", or about {format_bytes(round(added_bytes * share))} without its zeros"
        _judge(
            (added_bytes * share, added_bytes * error, left),
            f"{needs}{charged * (share < 1)}, and {format_bytes(left)} is left of {whose} "
            f"quota of {format_bytes(quota_bytes)}",
            "ask an operator to raise it with `saltpan quota`",
        )
    if room.flash_bytes is None:
        return
    coding = _least_coding_factor(room.domains)
    # What has just been deleted is still held, and will be freed in time.
    free_bytes = max(0, room.flash_bytes - min(room.held_bytes, round(room.kept_bytes * coding)))
    if added_bytes * coding <= free_bytes:
        return
    share, error = _mean([compressed for _, compressed in shares()], _SAMPLE_ERROR)
    flash_bytes = round(added_bytes * coding * share)
    _judge(
        (flash_bytes, added_bytes * coding * error, free_bytes),
        f"{needs}, which is about {format_bytes(flash_bytes)} of flash once compressed and "
        f"protected, and the pool has {format_bytes(free_bytes)} free",
        "add nodes",
    )


def check_variables(pool: Pool, name: str, variables: Sequence[Variable]) -> None:
    """Likewise, for all of some variables of an open file."""
    sizes = [each.nbytes for each in variables]
    check(
        pool, name, sum(sizes), "", lambda: (sample(variables[n], at) for n, at in sampled(sizes))
    )


def sampled(sizes: Sequence[int]) -> Iterator[tuple[int, float]]:
    """Where to take samples of parts of these sizes: which part, and how far into it."""
    ends, draw = np.cumsum(sizes), random.Random(0)  # A fixed step could meet only like rows.
    for stretch in range(_SAMPLES):
        at = (stretch + draw.random()) / _SAMPLES * ends[-1]
        number = int(np.searchsorted(ends, at, side="right"))
        yield number, 1 - (ends[number] - at) / sizes[number]


def sample(variable: Variable, share: float) -> NDArray[Any]:
    """Some consecutive values, from so far into a variable."""
    size, shape = math.prod(variable.shape), variable.shape
    tile = tile_shape(shape, variable.dtype.itemsize, None, _SAMPLE_BYTES)
    corner = np.unravel_index(min(int(share * size), size - 1), shape)
    starts = [
        min(int(at) - int(at) % n, length - n)
        for at, n, length in zip(corner, tile, shape, strict=True)
    ]
    return read_tile(variable, tuple(slice(at, at + n) for at, n in zip(starts, tile, strict=True)))


def _unix_group_of(pool: Pool, name: str) -> int | None:
    """That of a dataset's arrays, if they have one, or else the one that its place gives them."""
    if gids := {each.group for each in pool._arrays(name, with_attrs=False)}:
        return gids.pop() if len(gids) == 1 else None
    home = _staging.nearest_group(pool, name)
    if home is None or home.mode & STICKY:
        return os.getegid()
    return home.group if home.group in {os.getegid(), *os.getgroups()} else None


def _least_coding_factor(domains: int) -> float:
    """The flash for each byte, with the widest stripes that so many failure domains allow."""
    data_shards = min(max(domains - 2, 1), 6)
    return 15 / 12 if domains >= _WIDE_DOMAINS else (data_shards + 2) / data_shards


def _judge(sizes: tuple[float, float, int], figures: str, remedy: str) -> None:
    needed_bytes, error_bytes, free_bytes = sizes
    if needed_bytes - error_bytes > free_bytes:
        doubt = ". The figure is from a sample: `--no-room-check` tries anyway" * (error_bytes > 0)
        raise NoSpace(f"{figures}; delete something, import less, or {remedy}{doubt}")
    if needed_bytes + error_bytes > free_bytes:
        warnings.warn(f"{figures}, so it may not fit", stacklevel=1)


def _nonzero_share(values: NDArray[Any]) -> float:
    """The pool stores no pages of zeros, and charges for none."""
    raw = values.tobytes()
    pages = [raw[at : at + mmap.PAGESIZE] for at in range(0, len(raw), mmap.PAGESIZE)]
    return 1 - pages.count(bytes(mmap.PAGESIZE)) / len(pages)


def _compressed_share(values: NDArray[Any]) -> float:
    row_bytes = values.itemsize * math.prod(values.shape[-1:])
    return _native.compressed_bytes(values.tobytes(), values.itemsize, row_bytes) / values.nbytes


def _mean(shares: Sequence[float], least_error: float) -> tuple[float, float]:
    """Also by how much the samples may be wrong about it."""
    mean = sum(shares) / len(shares)
    # There is one from each stretch, so only the differences between neighbours are chance.
    spread = math.sqrt(sum(np.diff(shares) ** 2) / 2) / len(shares)
    return mean, max(2 * spread, mean * least_error)
