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
from saltpan.transfer._labels import Labels

Ranks = NDArray[np.int64]
MISSING = -1
_BLOCK_STEPS = 1 << 14
SECOND_NS = 1e9


def of_labels(files: Sequence[Labels]) -> Ranks:
    """Those of all the files, one after another."""
    if all(each.is_numeric for each in files):
        numbers = np.concatenate([each.numbers for each in files])
        return _dense(numbers, np.isnan(numbers))
    values = [it for each in files for it in each.values]
    known = [it for it in dict.fromkeys(values) if it is not None]
    with contextlib.suppress(TypeError):  # Labels that have no order keep the one given.
        known = sorted(known)
    ranks = {it: rank for rank, it in enumerate(known)} | {None: MISSING}
    return np.array([ranks[it] for it in values], np.int64)


def of_steps(files: Sequence[Labels], *, is_series: bool) -> list[Ranks]:
    """For each file. Labels that differ only by round-off are one step."""
    ranks = _merged(files, is_series=is_series)
    return np.split(ranks, [*accumulate(len(each.raw) for each in files)][:-1])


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


def _merged(files: Sequence[Labels], *, is_series: bool) -> Ranks:
    """Labels of different files that differ only by their type, or in their last bits, are one."""
    ranks, are_floats = of_labels(files), [it.raw.dtype.kind == "f" for it in files]
    if len(files) < 2 or ranks.max(initial=0) < 1:
        return ranks
    if any(are_floats) and all(it.coding._clock for it in files):
        is_same = _are_one_time(files, ranks)
    elif all(are_floats) and not (is_series and len({it.raw.dtype for it in files}) == 1):
        numbers = [it.numbers.real[~np.isnan(it.numbers)] for it in files]
        spacings = np.concatenate([abs(np.diff(each)) for each in numbers])
        values = np.unique(np.concatenate(numbers))
        narrowest = min((it.raw.dtype for it in files), key=lambda dtype: dtype.itemsize)
        spacing = spacings.min() if len(spacings) else _usual(np.diff(values))
        is_same = is_round_off(values[:-1], values[1:], narrowest, spacing)
    else:
        return ranks
    return np.concatenate([[0], np.cumsum(~is_same), [MISSING]])[ranks]


def _are_one_time(files: Sequence[Labels], ranks: Ranks) -> NDArray[np.bool_]:
    """For each rank but the last, whether the next is the same time, rounded otherwise.

    A time's error is that of its count from its own file's date. As on a grid, two whole numbers
    are never the same, nor two times that are apart by much of a step. One coding rounds a time in
    one way, so two of its labels are the same only within a second.
    """
    count, step_ns = ranks.max() + 1, np.inf
    times, errors_ns = np.zeros(count, complex), np.zeros(count, "f4")
    codings, kinds = np.zeros(count, "i4"), dict[object, int]()
    for file, end in zip(files, accumulate(len(it.raw) for it in files), strict=True):
        kind = kinds.setdefault((file.raw.dtype, file.coding._clock), len(kinds))
        own = ranks[end - len(file.raw) : end]
        for at in range(0, len(own), _BLOCK_STEPS):
            block = slice(at, at + _BLOCK_STEPS + 1)
            is_given = own[block] != MISSING
            places, numbers = own[block][is_given], file.numbers[block][is_given]
            times[places], codings[places] = numbers, kind
            np.maximum.at(errors_ns, places, file.coding.round_off_ns(file.raw[block][is_given]))
            steps_ns = gaps(numbers)
            step_ns = steps_ns[steps_ns > 0].min(initial=step_ns)
    gaps_ns = gaps(times)
    if step_ns == np.inf:
        step_ns = _usual(gaps_ns) if len(gaps_ns) > 1 else 16 * SECOND_NS
    is_same = (gaps_ns <= errors_ns[:-1] + errors_ns[1:]) & (gaps_ns <= step_ns / 16)
    is_same &= (codings[:-1] != codings[1:]) | (gaps_ns <= SECOND_NS)
    # Neighbours may each be close in a chain whose ends are not. Those are finer steps.
    ends = np.flatnonzero(np.diff(is_same, prepend=False, append=False))
    for first, last in ends.reshape(-1, 2):
        if gaps_ns[first:last].sum() > errors_ns[first] + errors_ns[last]:
            is_same[first:last] = False
    return np.asarray(is_same)


def _usual(spans: NDArray[np.float64]) -> float:
    """The step of files that have one label each. Up to half of the gaps may be round-off."""
    return float(np.quantile(spans, 0.75, method="higher"))


def gaps(numbers: NDArray[np.complex128]) -> NDArray[np.float64]:
    """How far each of some `Labels.numbers` is from the next."""
    spans = np.diff(numbers.real)
    spans += np.diff(numbers.imag)
    return np.abs(spans, out=spans)
