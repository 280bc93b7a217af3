"""Two runs that give the same steps, or whose steps lie among each other's. No I/O.

No step is dropped without `--overlap`, and that counts all that it drops.
"""

import re
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import replace
from functools import cache
from itertools import pairwise, product, takewhile
from typing import Any

import numpy as np

from saltpan import _cf
from saltpan._advice import option
from saltpan._encoding import decode_attrs
from saltpan.transfer._arrangement import Arrangement
from saltpan.transfer._axis import Axis, Run
from saltpan.transfer._keys import order_flag, repeat_error
from saltpan.transfer._survey import Summary

_DATE = re.compile(r"\s*(\d{4}[-/]\w+[-/]\d|\d\d?[-/.]\w+[-/.]\d{4}|\d{4}[01]\d[0-3]\d)")
_OF_WRITING = re.compile(
    "creat|modif|writ|issu|process|produc|generat|updat|stamp|histor|revis|compil|buil|version",
    re.IGNORECASE,
)
"""In the names of attributes that date the file or the program, and not the steps."""


class _Variables:
    """What the sources give along one dimension."""

    def __init__(self, arrangement: Arrangement, dim: str) -> None:
        self._arrangement, self._dim = arrangement, dim
        self._known: dict[int, frozenset[str]] = {}

    def of(self, number: int) -> frozenset[str]:
        """The paths of a source's data."""
        forms, dims = self._arrangement.sources[number].forms, self._arrangement.dims
        if id(forms) not in self._known:
            along = (
                at for at, it in forms.items() if self._dim in dims[at] and not it.is_coordinate
            )
            self._known[id(forms)] = frozenset(along)
        return self._known[id(forms)]

    def are_of_one_series(self, one: int, other: int) -> bool:
        """Whether one source has all of the other's data, and not only as terms of a coordinate.

        Otherwise they lie side by side, like files of one field each that all carry the pressure.
        """
        fewer, more = sorted([one, other], key=lambda number: len(self.of(number)))
        paths, source = self.of(fewer), self._arrangement.sources[more]
        if not (paths and paths <= self.of(more)):
            return False
        if source.is_stored or paths == self.of(more):
            return True
        forms, dims = source.forms.values(), self._arrangement.dims
        terms = {name for it in forms for name in _cf.named(it.coding.attrs, ["formula_terms"])}
        most = max(len(dims[at]) for at in paths)
        return not {at.rpartition("/")[2] for at in paths if len(dims[at]) == most} <= terms


def check(arrangement: Arrangement) -> str | None:
    """Raises `ValueError` for steps out of order, or dropped unasked. Else says how many are."""
    sources, rules = arrangement.sources, arrangement.rules
    for axis in arrangement.axes.values():
        if axis.disorder:
            raise ValueError(axis.disorder)
    for axis in (each for each in arrangement.axes.values() if each.has_steps and each.key):
        _check_runs_are_apart(arrangement, axis)
    spans, example = set(), ""
    for axis, unused, used, run in _repeats(arrangement):
        pair = [sources[number] for number in sorted([unused, used])]
        if (doubt := axis.doubt or _other_date(arrangement, axis, *pair)) or not rules.overlap:
            step = axis.show(run.start, sources)
            raise repeat_error(replace(axis, doubt=doubt), rules, step, *pair)
        spans.add((unused, run.offset, run.offset + run.stop - run.start))
        example = example or f"{axis.show(run.start, sources)} of {sources[unused].source}"
    if not rules.overlap:
        _check_each_adds_something(arrangement)
    count, ends = 0, dict[int, int]()
    for number, start, stop in sorted(spans):
        count += max(0, stop - max(start, end := ends.get(number, 0)))
        ends[number] = max(end, stop)
    steps = f"{count} repeated step{'s' * (count > 1)}"
    return f"`--overlap {rules.overlap}` drops {steps}, such as {example}" if count else None


def _repeats(arrangement: Arrangement) -> Iterator[tuple[Axis, int, int, Run]]:
    """The steps of data that two sources give: the unused source, and the used.

    Without `--overlap`, sources that lie side by side drop nothing, since they must agree.
    """
    sources, axes = arrangement.sources, arrangement.axes
    variables = {dim: _Variables(arrangement, dim) for dim in axes}
    for cover in arrangement.covers:
        if all(arrangement.form(path).is_coordinate for path in cover.paths):
            continue
        for unused, used in cover.overlaps:
            one, other = sorted([unused.source, used.source])
            if not arrangement.meet(one, other):
                continue
            differing = {dim for dim, it in axes.items() if it.runs[one] != it.runs[other]}
            is_stored = sources[one].is_stored
            for dim, run in zip(cover.dims, unused.runs, strict=True):
                if axes[dim].has_steps and (is_stored or not differing or dim in differing):
                    if arrangement.rules.overlap or variables[dim].are_of_one_series(one, other):
                        yield axes[dim], unused.source, used.source, run
                    break


def _other_date(arrangement: Arrangement, axis: Axis, one: Summary, other: Summary) -> str | None:
    """A key with no date may count from one in an attribute. This says which differs, if any."""
    key = axis.key or ""
    labels = [each.labels.get(axis.dim, {}).get(key) for each in (one, other)]
    if not all(labels) or all(each and each.has_dates for each in labels):
        return None
    ours, theirs = (
        _dates_in(it.description, key, it.forms[key].description) for it in (one, other)
    )
    for name in sorted(it for it in ours.keys() & theirs.keys() if ours[it] != theirs[it]):
        return (
            f"its `{name}` is {theirs[name]}, not {ours[name]}; if they are different steps, pass "
            f"{order_flag(one, axis.dim, arrangement.rules)}; if {key!r} does not count from that "
            f"date, pass {option('--attr', f'{name}=')} and `--overlap`"
        )
    return None


def _dates_in(groups: str, key: str, of_key: str) -> dict[str, str]:
    """The dates among the attributes of groups and of the key, by their names in `--attr`."""
    owners: dict[str, Any] = decode_attrs(groups) | {key: decode_attrs(of_key)}
    return {
        f"{path}:{name}": str(value).strip()
        for path, attrs in owners.items()
        for name, value in attrs.items()
        if _DATE.match(str(value)) and not _OF_WRITING.search(name)
    }


def _check_runs_are_apart(arrangement: Arrangement, axis: Axis) -> None:
    """Tiles, members and variables are sorted by the key. That must not shuffle two runs."""
    sources, variables = arrangement.sources, _Variables(arrangement, axis.dim)
    alike: defaultdict[tuple[tuple[Run, ...], frozenset[str]], list[int]] = defaultdict(list)
    for number, runs in enumerate(axis.runs):
        if runs and not sources[number].is_stored:
            alike[runs, variables.of(number)].append(number)
    kinds = [((*sorted(runs),), numbers) for (runs, _), numbers in alike.items()]
    spans = np.array([(runs[0].start, max(it.stop for it in runs)) for runs, _ in kinds])
    steps = cache(lambda kind: np.concatenate([np.arange(*run[:2]) for run in kinds[kind][0]]))
    for kind, (runs, ours) in enumerate(kinds):
        if not any(a.stop < b.start for a, b in pairwise(runs)):
            continue
        start, stop = spans[kind]
        for near in np.flatnonzero((spans[:, 0] < stop) & (start < spans[:, 1])).tolist():
            theirs = kinds[near][1]
            if near == kind or not variables.are_of_one_series(ours[0], theirs[0]):
                continue
            is_shared = np.isin(steps(near), steps(kind))
            among = steps(near)[~is_shared & (start < steps(near)) & (steps(near) < stop)]
            for one, other in product(ours, theirs) if among.size else ():
                # A restart may write fewer steps than the run that it repeats.
                is_thinner_restart = other < one and is_shared.any()
                if not is_thinner_restart and arrangement.meet(one, other, but_for=axis.dim):
                    raise ValueError(
                        f"{axis.key!r} is out of order: {axis.show(int(among[0]), sources)} of "
                        f"{sources[other].source} lies among the steps of {sources[one].source}; "
                        "import each run under a name of its own, or pass "
                        f"{order_flag(sources[0], axis.dim, arrangement.rules)} to keep every step "
                        "as it is given"
                    )


def _check_each_adds_something(arrangement: Arrangement) -> None:
    """A file of which every step is known has probably been given twice, or in place of another."""
    if (lead := arrangement.lead) is None:
        return
    useful = {piece.source for cover in arrangement.covers for piece in cover.owned}
    sources, axis = arrangement.sources, arrangement.axes[lead]
    others = [each for each in arrangement.axes.values() if each is not axis]

    def having(step: int) -> Iterator[int]:
        return (
            n for n, runs in enumerate(axis.runs) if any(a <= step < b for a, b, _ in runs or ())
        )

    for number, source in enumerate(sources):
        runs = [run for run in axis.runs[number] or () if run.start < run.stop]
        if number in useful or not runs:
            continue
        for earlier in takewhile(number.__gt__, having(runs[-1].stop - 1)):
            is_alike = all(each.runs[earlier] == each.runs[number] for each in others)
            other = sources[earlier]
            if (is_alike or other.is_stored) and other.forms.keys() >= source.forms.keys():
                step, first = axis.show(runs[0].start, sources), next(having(runs[0].start))
                raise repeat_error(axis, arrangement.rules, step, sources[first], source)
