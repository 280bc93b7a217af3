"""Placing sources along a dimension by its one key: its coordinate, or what `--by` names. No I/O.

Equal keys are one step, and different keys never are. Numbers and dates must be strictly monotonic
in the result. Any other text is names, which keep the order given.
"""

import contextlib
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from dataclasses import replace
from functools import partial
from itertools import pairwise
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from saltpan._advice import option
from saltpan.transfer import _ranking
from saltpan.transfer._axis import Axis, Run
from saltpan.transfer._coding import InexactError
from saltpan.transfer._labels import Labels
from saltpan.transfer._ranking import MISSING, Ranks
from saltpan.transfer._rules import ORDER, Rules
from saltpan.transfer._survey import Summary

_SHOWN_KEYS = 4


class _Steps(NamedTuple):
    """The keys of a source, and of any later one that has just the same."""

    source: Summary
    labels: Labels
    ranks: Ranks

    @property
    def known(self) -> Ranks:
        return np.asarray(self.ranks[self.ranks != MISSING])

    def show(self, rank: int) -> str:
        return self.labels.show(int(np.argmax(self.ranks == rank)))


def find(placed: Mapping[int, Summary], dim: str, rules: Rules, *, is_named: bool) -> str | None:
    """The key's path. Without one, only names will do, and only if no variable could be it."""
    key, sources = rules.key(dim), [*placed.values()]
    for path in filter(key.is_at, sources[0].labels[dim]):
        if all(path in each.labels[dim] for each in sources):
            for each in sources if dim in rules.by else ():
                _check_can_be_read(each, dim, path, rules)
            return path
    keyless = (it for it in sources if not any(map(key.is_at, it.labels[dim])))
    lacking = next(keyless, sources[-1])
    if dim in rules.by:
        problem = f"{lacking.source} has no {key.name!r} with one value for each step of {dim!r}"
    elif is_named and not _other_keys(sources, dim, None):
        return None
    elif any(dim in each.sizes or each.labels[dim] for each in sources):
        problem = f"{lacking.source} has no coordinate {dim!r} to tell one step from another"
    else:
        problem = f"no file has a dimension, a variable or an attribute {dim!r}"
    raise ValueError(f"{problem}; pass {_remedy(sources, dim, key.name, rules)}")


def _check_can_be_read(source: Summary, dim: str, path: str, rules: Rules) -> None:
    labels = source.labels[dim][path]
    if labels.format and not labels.is_text:
        raise ValueError(f"{path!r} is no text, so it takes no format; pass {option('--by', path)}")
    if (text := labels.first_name) is not None and (labels.format or path.split("/")[-1] != dim):
        wanted = f"date like {labels.format!r}" if labels.format else "ISO date"
        raise ValueError(
            f"{path!r} of {source.source} has {text!r}, which is no {wanted}; give its format, as "
            f"in {rules.by_flag(dim, f'{path}:%d/%m/%Y')}, or pass {rules.by_flag(dim, ORDER)}"
        )


def _other_keys(sources: Iterable[Summary], dim: str, key: str | None) -> list[str]:
    """The variables of all these sources that could be the key."""
    first, *others = {id(each.forms): each.forms for each in sources}.values()
    found = (at for at, form in first.items() if at != key and form.may_be_a_key(dim))
    return [path for path in found if all(path in forms for forms in others)]


def _remedy(sources: Collection[Summary], dim: str, key: str | None, rules: Rules) -> str:
    flags = [rules.by_flag(dim, path) for path in _other_keys(sources, dim, key)[:_SHOWN_KEYS]]
    order = order_flag(next(iter(sources)), dim, rules)
    return ", or ".join([*flags, f"{order} to keep every step as it is given"])


def order_flag(first: Summary, dim: str, rules: Rules) -> str:
    """The options that join files in their order, for a message."""
    is_appended = first.is_stored and dim in first.sizes and dim == rules.along[0]
    needs_start = is_appended and rules.start is None
    flag = rules.by_flag(dim, ORDER)
    return f"{flag.removesuffix('`')} --start {first.sizes[dim]}`" if needs_start else flag


def repeat_error(axis: Axis, rules: Rules, step: str, one: Summary, other: Summary) -> ValueError:
    """The refusal of a step that an earlier source and a later one have."""
    problem = f"{other.source} repeats {step} of {one.source}"
    if axis.doubt:
        return ValueError(f"{problem}, but {axis.doubt}")
    return ValueError(
        f"{problem}; pass `--overlap last` or `--overlap first` to say which one counts, or if "
        f"they are different steps, {_remedy([one, other], axis.dim, axis.key, rules)}"
    )


def place(
    axis: Axis, placed: Mapping[int, Summary], rules: Rules, *, is_lead: bool, is_series: bool
) -> Axis:
    """Complete an axis that has its key and its ranks. `placed` has the sources along it.

    A series is files of the same variables that are joined along nothing else.
    """
    dim, path = axis.dim, axis.key or ""
    columns = {number: each.labels[dim][path] for number, each in placed.items()}
    stored = columns[0] if 0 in placed and placed[0].is_stored else None
    if stored and path in rules.lossy and path not in rules.recode:
        kept = {number: _as_stored(each, stored) for number, each in columns.items()}
        axis.rounded, columns = [path] * (kept != columns), kept
    distinct = [*dict.fromkeys(columns.values())]
    ranks = dict(zip(distinct, _ranking.of_steps(distinct, is_series=is_series), strict=True))
    numbers = sorted([*placed][bool(stored) :], key=lambda number: axis.ranks.get(number, 0))
    firsts: dict[Labels, Summary] = {}
    for number in numbers:
        firsts.setdefault(columns[number], placed[number])
    files = [_Steps(source, each, ranks[each]) for each, source in firsts.items()]
    old = [_Steps(placed[0], stored, ranks[stored])] if stored else []

    remedy = partial(_remedy, placed.values(), dim, path, rules)
    for each in (it for it in files if MISSING in it.ranks):
        raise ValueError(f"a step of {each.source.source} has no {path!r}; pass {remedy()}")
    for each in (it for it in old if files and not _ranking.firsts(it.known).all()):
        raise ValueError(f"{each.source.source} has steps with equal {path!r}; pass {remedy()}")
    order = _joined(old, files)
    if files and all(each.has_an_order for each in distinct):
        sign = _direction([*old, *files]) or int(distinct[0].are_times)
        if not (axis.ranks or is_series):
            order[sum(len(it.ranks) for it in old) :][:: sign or 1].sort()
            own = (_disorder([each], _joined([], [each]), 0, path, remedy) for each in files)
            axis.disorder = next(filter(None, own), None)
        elif not axis.ranks and _turn(order, sign) is not None and _may_be_sorted(files, dim):
            order = _joined(old, sorted(files, key=lambda it: [*it.ranks[:1] * (sign or 1)]))
        if is_lead or not stored:
            axis.disorder = axis.disorder or _disorder([*old, *files], order, sign, path, remedy)

    positions = np.zeros(sum(map(len, ranks.values())) + 1, np.int64)
    positions[order] = np.arange(len(order))
    axis.length, axis.has_steps = len(order), is_lead or distinct[0].are_times
    are_shared = len(order) < sum(len(each.raw) for each in columns.values())
    if are_shared and path not in rules.lossy and _is_coarse(distinct, [*ranks.values()]):
        axis.doubt = (
            f"its type is too coarse to tell steps apart; pass {remedy()}, or if they are the "
            f"same steps, {option('--lossy', path)} and `--overlap`"
        )
    for each in files if not rules.overlap else ():
        for rank in each.ranks[~_ranking.firsts(each.ranks)][:1]:
            step = f"{path} {each.show(rank)}"
            raise repeat_error(axis, rules, step, each.source, each.source)
    runs = {each.labels: _runs(positions[each.ranks]) for each in files}
    for number in numbers:
        axis.runs[number] = runs[columns[number]]
    if stored:
        axis.runs[0] = (Run(0, len(stored.raw), 0),)
    return axis


def _as_stored(labels: Labels, stored: Labels) -> Labels:
    """The same, unless the stored coding would round them."""
    with contextlib.suppress(InexactError):  # The copying says what to do about that.
        raw = labels.coding.convert(labels.raw, stored.coding, lossy=True)
        if not _ranking.are_equal(labels, rounded := replace(stored, raw=raw)):
            return rounded
    return labels


def _joined(old: Sequence[_Steps], files: Sequence[_Steps]) -> Ranks:
    """All the stored steps, and then each new one where it first comes."""
    ranks = np.concatenate([each.ranks for each in (*old, *files)])
    return np.asarray(ranks[_ranking.firsts(ranks) | (ranks == MISSING)])


def _direction(sources: Sequence[_Steps]) -> int:
    """That of the first source with two steps: 1 if they rise, and -1 if they fall."""
    for each in sources:
        for step in np.diff(each.known[:2]):
            if step:
                return int(np.sign(step))
    return 0


def _turn(order: Ranks, sign: int) -> int | None:
    """The first rank that goes against `sign`, or if that is 0, against the first two."""
    known = order[order != MISSING]
    signs = np.sign(np.diff(known))
    return next(iter(known[1:][signs != (sign or signs[:1])].tolist()), None)


def _may_be_sorted(files: Sequence[_Steps], dim: str) -> bool:
    """Whether the keys alone give the files' order. A count of time or of records may start again.

    Not if steps repeat, since `--overlap` goes by the order given.
    """

    def is_absolute(source: Summary, labels: Labels) -> bool:
        if labels.are_times:
            return labels.has_dates
        return dim not in source.sizes or labels.coding.attrs.get("units") not in (None, "", "1")

    is_disjoint = _ranking.firsts(np.concatenate([each.ranks for each in files])).all()
    return bool(is_disjoint) and all(is_absolute(each.source, each.labels) for each in files)


def _disorder(
    sources: Sequence[_Steps], order: Ranks, sign: int, path: str, remedy: Callable[[], str]
) -> str | None:
    if (rank := _turn(order, sign)) is None:
        return None
    late = next(each for each in sources if rank in each.ranks)
    problem = f"{path!r} is out of order at {late.show(rank)} of {late.source.source}"
    if late.source.is_stored or _turn(_joined([], [late]), 0) is not None:
        return f"{problem}; pass {remedy()}"
    if sources[0].source.is_stored and _turn(_joined([], sources[1:]), sign) is None:
        problem += f", which belongs before the end of {sources[0].source.source}"
        return f"{problem}; import all the files anew, or pass {remedy()}"
    return f"{problem}; give the files in order, order them with `--from-name`, or pass {remedy()}"


def _is_coarse(files: Sequence[Labels], ranks: Sequence[Ranks]) -> bool:
    """Whether floats step by their last bit, so that different steps may have been made equal.

    If all are equal, no step shows. Then it is whether that bit is over a second, or a whole unit.
    """
    bits = [each.coding.resolution(each.raw) for each in files if each.raw.dtype.kind == "f"]
    if not bits:
        return False
    steps = np.unique(np.concatenate(ranks), return_index=True)[1]
    gaps = _ranking.gaps(np.concatenate([each.numbers for each in files])[steps])
    if not gaps.size:
        return max(bits) > (_ranking.SECOND_NS if files[0].coding._clock else 1)
    return bool((gaps < 1.5 * max(bits)).any())


def _runs(positions: NDArray[np.int64]) -> tuple[Run, ...]:
    cuts = [0, *(np.flatnonzero(np.diff(positions) != 1) + 1).tolist(), len(positions)]
    return tuple(Run(at := int(positions[a]), at + b - a, a) for a, b in pairwise(cuts) if a < b)
