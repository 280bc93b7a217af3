"""Whole numbers that stand for labels, so that millions of steps take little memory. No I/O.

Equal labels have one rank, a greater label has a greater one, and a missing one has `MISSING`.
"""

import contextlib
from collections.abc import Sequence
from itertools import accumulate
from typing import Any

import numpy as np
from numpy.typing import NDArray

from saltpan.transfer._coding import is_round_off
from saltpan.transfer._labels import Labels, swapped

Ranks = NDArray[np.int64]
MISSING = -1


def of_labels(files: Sequence[Labels], *, swap_days: bool = False) -> Ranks:
    """Those of all the files, one after another. `swap_days` reads 01/02/2001 the other way."""
    if all(each.is_numeric for each in files):
        numbers = np.concatenate([each.numbers for each in files])
        return _dense(numbers, np.isnan(numbers))
    values = [swapped(it) if swap_days else it for each in files for it in each.values]
    known = [it for it in dict.fromkeys(values) if it is not None]
    with contextlib.suppress(TypeError):  # Labels that have no order keep the one given.
        known = sorted(known)
    ranks = {it: rank for rank, it in enumerate(known)} | {None: MISSING}
    return np.array([ranks[it] for it in values], np.int64)


def of_steps(files: Sequence[tuple[Labels, ...]], *, merge_round_off: bool) -> list[Ranks]:
    """For each file. A step has a label in each of several variables, and is missing if any is."""
    first, *others = zip(*files, strict=True)
    ranks = _merged(first) if merge_round_off and not others else of_labels(first)
    for more in map(of_labels, others):
        ranks = _dense(ranks * len(more) + more, (ranks == MISSING) | (more == MISSING))
    return np.split(ranks, [*accumulate(len(each.raw) for each in first)][:-1])


def are_equal(one: Labels, other: Labels) -> bool:
    """Whether they are the same labels, in whatever coding."""
    ranks = of_labels([one, other])
    return np.array_equal(ranks[: len(one.raw)], ranks[len(one.raw) :])


def firsts(ranks: Ranks) -> NDArray[np.bool_]:
    """Where each rank comes for the first time."""
    is_first = np.zeros(len(ranks), bool)
    is_first[np.unique(ranks, return_index=True)[1]] = True
    return is_first


def _dense(keys: NDArray[Any], is_missing: NDArray[np.bool_]) -> Ranks:
    # Unlike `np.unique`, this keeps no more than one copy of the keys.
    order = np.argsort(keys, kind="stable")
    in_order, ranks = keys[order], np.zeros(len(keys), np.int64)
    ranks[order[1:]] = np.cumsum(in_order[1:] != in_order[:-1])
    ranks[is_missing] = MISSING
    return ranks


def _merged(files: Sequence[Labels]) -> Ranks:
    """Coordinates that differ only by their type, or in their last bits, become one."""
    ranks = of_labels(files)
    if any(it.raw.dtype.kind != "f" or it.coding.is_time for it in files):
        return ranks
    numbers = [it.numbers.real[~np.isnan(it.numbers)] for it in files]
    spacings = np.concatenate([abs(np.diff(each)) for each in numbers])
    values = np.unique(np.concatenate(numbers))
    narrowest = min((it.raw.dtype for it in files), key=lambda dtype: dtype.itemsize)
    is_same = is_round_off(values[:-1], values[1:], narrowest, min(spacings, default=0))
    return np.concatenate([[0], np.cumsum(~is_same), [MISSING]])[ranks]
