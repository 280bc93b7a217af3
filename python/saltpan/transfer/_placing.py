"""Where each file lies along each dimension that is joined. No I/O.

A dimension is placed by the first of these that the files have: their model's attributes, their
names if the user has given a pattern, their labels, or else their order. Whatever gives the order,
equal times are one step.
"""

import contextlib
import os
import re
from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field, replace
from itertools import accumulate, pairwise
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from saltpan import _cf
from saltpan.transfer import _labels, _ranking
from saltpan.transfer._coding import InexactError
from saltpan.transfer._editing import label_in_name
from saltpan.transfer._labels import Labels
from saltpan.transfer._ranking import MISSING, Ranks
from saltpan.transfer._rules import Rules
from saltpan.transfer._survey import Summary


class Run(NamedTuple):
    """Consecutive positions of the dataset, which a source has from its own `offset` on."""

    start: int
    stop: int
    offset: int

    def clipped(self, start: int, stop: int) -> "Run":
        """The part of it between two positions. It is empty unless its start is before its stop."""
        start = max(start, self.start)
        return Run(start, min(stop, self.stop), self.offset + start - self.start)


Runs = tuple[Run, ...] | None
"""Those of one source along one dimension. `None` if it has no place along that."""


@dataclass
class Axis:
    """One dimension along which sources are joined."""

    dim: str
    length: int
    runs: list[Runs]
    """For each source."""
    is_tiled: bool = False
    """Whether a model's attributes gave the places."""
    label_paths: list[str] = field(default_factory=list)
    """The variables that tell one step from another, if all the sources have such."""
    shows_repeats: bool = False
    """Whether labels gave every step its place, so that one which comes twice has one place."""
    rounded: list[str] = field(default_factory=list)
    """Those of the labels that `--lossy` changes, so that different steps may look the same."""
    ranks: Mapping[int, int] = field(default_factory=dict)
    """The order of the sources, by their numbers, if it is that of their names."""

    def show(self, position: int, sources: Sequence[Summary]) -> str:
        """A position, for a message."""
        for source, runs in zip(sources, self.runs, strict=True):
            for run in runs or () if self.label_paths else ():
                if run.start <= position < run.stop:
                    labels = source.labels[self.dim][path := self.label_paths[0]]
                    return f"{path} {labels.show(position - run.start + run.offset)}"
        return f"{self.dim} number {position}"


def tiled_dims(sources: Sequence[Summary]) -> list[str]:
    """Those in which the files' attributes give them different places."""
    files = [each for each in sources if not each.is_stored]
    dims = dict.fromkeys(dim for each in files for dim in each.tile.extents)
    kinds = {(id(each.forms), id(each.tile.extents)): each for each in files}.values()

    def places(dim: str) -> set[Any]:
        sizes = ((each.tile.extents.get(dim), _size(each, dim)) for each in kinds)
        found = [(extent, size) for extent, size in sizes if size is not None]
        return max({size for _, size in found}, {it for it, _ in found if it}, key=len)

    # One tile's files make a dataset of that tile. A row of tiles is a domain that lacks rows.
    return [*dims] if any(len(places(dim)) > 1 for dim in dims) else []


def lead_dim(sources: Sequence[Summary], rules: Rules) -> str | None:
    """The one that an append lengthens: the first that was named, and is not one of tiles."""
    tiled = tiled_dims(sources)
    return next((dim for dim in rules.along if dim not in tiled), None)


def place(sources: Sequence[Summary], rules: Rules) -> dict[str, Axis]:
    """Raises `ValueError` unless the sources leave no doubt. A stored dataset comes first."""
    tiled, lead = tiled_dims(sources), lead_dim(sources, rules)
    # Files that all have the same wrong place have kept it from the first tile of an earlier join.
    misplaced = {each.tile.problem: each.source for each in sources if each.tile.problem}
    for problem, source in misplaced.items() if tiled or len(misplaced) > 1 else ():
        raise ValueError(f"{source} cannot be placed: {problem}")
    axes = {dim: _by_attributes(sources, dim) for dim in tiled}
    unlabelled, by_labels = {}, False
    for dim in (each for each in rules.along if each not in tiled):
        lengths = _lengths(sources, dim)
        placed = [each for each, n in zip(sources, lengths, strict=True) if n is not None]
        paths = _identifying(placed, dim)
        if dim == lead and not rules.allow_repeats:
            _check_times_agree(placed, dim)
        is_series = len(rules.along) + len(tiled) == 1 and (
            len({_variables_along(each, dim) for each in placed if not each.is_stored}) == 1
        )
        named = None
        if dim in rules.from_name and any(dim in it.sizes and not it.is_stored for it in placed):
            named = _by_names(sources, lengths, dim, rules.from_name[dim], dim == lead)
        has_labels = bool(paths) and (
            not named or _are_one_clock(sources, named.ranks, dim, paths[0])
        )
        may_count_on = False
        if paths and named and dim == lead and not has_labels:
            ranked = sorted(named.ranks, key=named.ranks.__getitem__)
            in_order = [it for it in placed if it.is_stored] + [sources[it] for it in ranked]
            may_count_on = _counts_on(in_order, dim, paths[0], is_series=is_series)
            if not (may_count_on or rules.allow_repeats) and is_series:
                _check_is_no_restart(in_order, dim, paths[0])
        axis = None
        if (has_labels or may_count_on) and not (rules.allow_repeats and dim == lead):
            ranks = named.ranks if named else {}
            columns, rounded = _as_stored(sources, lengths, dim, paths, rules)
            axis = _by_labels(sources, columns, dim, ranks, is_series=is_series)
            axis = axis and replace(axis, label_paths=paths, rounded=rounded)
        if axis:
            axes[dim] = axis
            by_labels |= dim == lead
            if named and axis.length < named.length and len({*rules.along, *tiled}) > 1:
                raise ValueError(
                    f"the files' names put them at new steps of {dim!r}, and their times repeat; "
                    "pass `--allow-repeats` to go by the names, or leave out `--from-name`"
                )
            if named and may_count_on and axis.length < named.length and not rules.overlap:
                raise ValueError(
                    f"{paths[0]!r} has no date, and repeats from file to file; if those are the "
                    "same steps, pass `--overlap last` or `--overlap first`, and if it counts "
                    "within each file, `--allow-repeats`"
                )
            if not rules.overlap:
                _check_steps_come_once(sources, axis, is_series=is_series)
        elif named:
            axes[dim] = named
        else:
            unlabelled[dim] = lengths, paths
            continue
        axes[dim].label_paths = paths
    if len(unlabelled) > 1:
        raise ValueError(
            f"nothing in the files says where they lie along {' and '.join(unlabelled)}, "
            "and their order can settle only one dimension; take the others from their names, as "
            f"in `--from-name '{next(iter(unlabelled))}=_([0-9]+)[.]nc'`"
        )
    for dim, (lengths, paths) in unlabelled.items():
        axes[dim] = _by_order(sources, lengths, dim, [*axes.values()], dim == lead)
        axes[dim].label_paths = paths
    if rules.overlap and len(sources) > 1 and len(axes) == 1 and lead and not by_labels:
        why = "`--allow-repeats` keeps them all" if rules.allow_repeats else "no label says so"
        raise ValueError(
            f"`--overlap` needs to know which steps along {lead!r} are the same, and {why}; leave "
            "it out, and give only the files whose steps are to be added"
        )
    is_appended = (
        sources[0].is_stored and lead and axes[lead].length > sources[0].sizes.get(lead, 0)
    )
    if rules.overlap and is_appended and not (by_labels or rules.allow_repeats):
        raise ValueError(
            f"no label says which steps along {lead!r} the dataset has already, so `--overlap` can "
            "only settle shared cells; if all the steps are new, add `--allow-repeats`"
        )
    return axes


def repeat_error(later: str, step: str, earlier: str, detail: str = "") -> ValueError:
    """The refusal of a step that two sources have."""
    return ValueError(
        f"{later} repeats {step} of {earlier}{detail}; pass `--overlap last` or `--overlap first` "
        "to say which one counts, `--allow-repeats` to keep both, or for an ensemble add "
        "`--along member`"
    )


def _identifying(sources: Sequence[Summary], dim: str) -> list[str]:
    """Like `_labels.identifying`, but without a counter of each file's steps, if times will do."""
    paths = _labels.identifying([each.labels[dim] for each in sources], dim)
    if len(paths) < 2 or len(sources) < 2:
        return paths
    *times, last = paths
    counters = {each.labels[dim][last] for each in sources if not each.is_stored}
    is_counter = _start_alike(sources, dim, last) and all(
        it.is_numeric and not it.has_dates and (it.raw[1:] > it.raw[:-1]).all() for it in counters
    )
    columns = {tuple(each.labels[dim][path] for path in times) for each in sources}
    steps = (_ranking.of_steps([each])[0] for each in columns)
    if is_counter and all(MISSING not in it and _ranking.firsts(it).all() for it in steps):
        return times
    return paths


def _check_times_agree(sources: Sequence[Summary], dim: str) -> None:
    stored = sum(each.is_stored for each in sources)
    if found := _labels.disagreeing([each.labels[dim] for each in sources], dim, stored=stored):
        dates, count = found
        raise ValueError(
            f"{count!r} repeats from file to file where {dates!r} does not, so it is unclear which "
            f"steps are the same; if they all differ, pass `--allow-repeats`, and if {dates!r} "
            f"only says when they were written, import them with `--drop {dates}`"
        )


def _are_one_clock(
    sources: Sequence[Summary], ranks: Mapping[int, int], dim: str, path: str
) -> bool:
    """Whether times mean the same in all the files, which their names have ranked.

    Those that count from an event do if each file starts and ends later than the one before.
    """
    by_rank = {rank: sources[number].labels[dim][path] for number, rank in ranks.items()}
    stored = [it.labels[dim][path] for it in sources if it.is_stored and path in it.labels[dim]]
    labels = [*stored, *(sources[number].labels[dim][path] for number in ranks)]
    if all(it.has_dates for it in labels):
        return True
    if not all(it.may_be_times and it.is_numeric and not it.coding.is_time_of_day for it in labels):
        return False
    if any((np.diff(it.numbers.real) <= 0).any() for it in stored):
        return False
    # An append may give the stored files again.
    files = stored * (len(by_rank) < 2) + [by_rank[rank] for rank in sorted(by_rank)]
    spans = [it.numbers.real[[0, -1]] for it in files if len(it.raw)]
    return all((b > a).all() for a, b in pairwise(spans))


def _counts_on(sources: Sequence[Summary], dim: str, path: str, *, is_series: bool) -> bool:
    """Whether a coordinate with no date, such as plain seconds, may run through these files.

    Each then starts and ends later than the one before. Any other counts within each file.
    """
    labels = [each.labels[dim][path] for each in sources]
    coding = labels[0].coding
    is_elapsed = coding.is_time or _cf.is_duration(str(coding.attrs.get("units")))
    if not (all(it.is_numeric for it in labels) and (is_series or is_elapsed)):
        return False
    spans = [it.numbers.real[[0, -1]] for it in labels if len(it.raw)]
    # Files of different variables have the same span.
    moves = [b - a for a, b in pairwise(spans) if is_series or (a != b).any()]
    return bool(moves) and all((it > 0).all() for it in moves)


def _check_is_no_restart(sources: Sequence[Summary], dim: str, path: str) -> None:
    """Raises if numbers that do not count on may still be one clock, which a restart has set back.

    They count within each file if one goes back to the first one's start, or if they may be hours
    of the day, and all end alike.
    """
    labels = [each.labels[dim][path] for each in sources]
    if not all(it.is_numeric for it in labels):
        return
    files = [it.numbers.real for it in labels if len(it.raw)]
    may_be_days = not labels[0].coding.is_time or labels[0].coding.is_time_of_day
    end_alike = may_be_days and len({it[-1] for it in files}) < 2
    if end_alike or any(it[0] <= files[0][0] for it in files[1:]):
        return
    numbers = np.concatenate(files)
    if all((np.diff(it) > 0).all() for it in files) and len(np.unique(numbers)) < len(numbers):
        raise ValueError(
            f"{path!r} has no date, and repeats from file to file; if those are the same steps, "
            "give the files in their order without `--from-name`, and pass `--overlap last` or "
            "`--overlap first`, and if it counts within each file, `--allow-repeats`"
        )


def _start_alike(sources: Sequence[Summary], dim: str, path: str) -> bool:
    return len({first for each in sources for first in each.labels[dim][path][:1].values}) < 2


def _size(source: Summary, dim: str) -> int | None:
    return next(
        (it.shape[it.dims.index(dim)] for it in source.forms.values() if dim in it.dims), None
    )


def _variables_along(source: Summary, dim: str) -> frozenset[str]:
    """All of them, if the dimension is new to it."""
    is_new = dim not in source.sizes
    return frozenset(path for path, form in source.forms.items() if is_new or dim in form.dims)


def _lengths(sources: Sequence[Summary], dim: str) -> list[int | None]:
    """How many steps each source has. One that has only a scalar label has one."""
    lengths = [each.sizes.get(dim, 1 if each.labels[dim] else None) for each in sources]
    first = sources[0]
    is_theirs = any(dim in each.sizes for each in sources) and not first.labels[dim]
    if first.is_stored and dim not in first.sizes and not is_theirs:
        raise ValueError(
            f"{first.source} has no variable with a dimension {dim!r}; to give it one, import its "
            f"files again with `--along {dim}`"
        )
    if any(n is not None for n in lengths[first.is_stored :]) or first.labels[dim]:
        return lengths
    return [1 if length is None else length for length in lengths]


def _by_attributes(sources: Sequence[Summary], dim: str) -> Axis:
    tiles = [(each, each.tile.extents[dim]) for each in sources if dim in each.tile.extents]
    first, total = tiles[0][0], tiles[0][1].total or max(it.start + it.length for _, it in tiles)
    runs: list[Runs] = []
    for each in sources:
        if extent := each.tile.extents.get(dim):
            start, length, own, (before, after) = extent
            runs.append((Run(start + before, start + length - after, before),))
        else:
            runs.append(None if (own := _size(each, dim)) is None else (Run(0, own, 0),))
        if own not in (None, total):
            raise ValueError(
                f"{each.source} does not fit {first.source}: its domain has {own} points along "
                f"{dim!r}, not {total}; import each domain under a name of its own"
            )
    return Axis(dim, total, _interned(runs), is_tiled=True)


def _interned(runs: Iterable[Runs]) -> list[Runs]:
    known: dict[Runs, Runs] = {}
    return [known.setdefault(each, each) for each in runs]


def _as_stored(
    sources: Sequence[Summary],
    lengths: Sequence[int | None],
    dim: str,
    paths: list[str],
    rules: Rules,
) -> tuple[list[tuple[Labels, ...] | None], list[str]]:
    """Each source's labels as a stored dataset would keep them, and the paths that this rounds."""
    rounded = set()

    def kept(source: Summary, path: str) -> Labels:
        labels = source.labels[dim][path]
        if sources[0].is_stored and path in rules.lossy and path not in rules.recode:
            coding = sources[0].labels[dim].get(path, labels).coding
            with contextlib.suppress(InexactError):  # The copying says what to do about that.
                stored = Labels(labels.coding.convert(labels.raw, coding, lossy=True), coding)
                if not _ranking.are_equal(labels, stored):
                    rounded.add(path)
                    return stored
        return labels

    columns = [
        None if length is None else tuple(kept(each, path) for path in paths)
        for each, length in zip(sources, lengths, strict=True)
    ]
    return columns, sorted(rounded)


def _by_labels(
    sources: Sequence[Summary],
    columns: Sequence[tuple[Labels, ...] | None],
    dim: str,
    ranks: Mapping[int, int],
    *,
    is_series: bool,
) -> Axis | None:
    """Equal labels are one step. A series keeps its order, and other files are sorted.

    That order is the one given, unless there are `ranks`.

    Returns `None` if files are to be sorted, and some label is missing.
    """
    stored = columns[0] if sources[0].is_stored else None
    given = [it for it in dict.fromkeys(columns[sources[0].is_stored :]) if it]
    distinct = [it for it in dict.fromkeys(columns) if it]
    ranked = _ranking.of_steps(distinct, is_series=is_series)
    steps = dict(zip(distinct, ranked, strict=True))
    is_complete = not any(MISSING in steps[it] for it in given)
    if not (is_series or is_complete):
        return None
    positions = _Positions(sum(map(len, ranked)), steps[stored] if stored else np.arange(0))
    runs: list[Runs] = [None] * len(sources)
    runs[0] = (Run(0, positions.length, 0),) if stored else None
    if given and not is_series:
        has_an_order = all(each.has_an_order for it in given for each in it)
        positions.add(_in_order([steps[it] for it in given], has_an_order=has_an_order))
    found: dict[Any, Runs] = {None: None}
    for number in sorted(
        range(sources[0].is_stored, len(sources)), key=lambda it: ranks.get(it, 0)
    ):
        if (column := columns[number]) and (is_series or column not in found):
            found[column] = _runs(positions.add(steps[column]))
        runs[number] = found[column]
    return Axis(dim, positions.length, runs, shows_repeats=is_complete, ranks=ranks)


class _Positions:
    """Where each step lies along an axis."""

    def __init__(self, most_ranks: int, stored: Ranks) -> None:
        # The last place is that of `MISSING`, and is never read.
        self._by_rank, self.length = np.full(most_ranks + 1, -1), len(stored)
        self._by_rank[stored] = np.arange(len(stored))

    def add(self, steps: Ranks) -> NDArray[np.int64]:
        """Their positions. A step that is new, or has no label, goes to the end."""
        is_new = (steps == MISSING) | ((self._by_rank[steps] < 0) & _ranking.firsts(steps))
        new = np.arange(self.length, self.length + is_new.sum())
        self._by_rank[steps[is_new]] = new
        self.length += len(new)
        positions = self._by_rank[steps]
        positions[is_new] = new
        return positions


def _runs(positions: NDArray[np.int64]) -> tuple[Run, ...]:
    cuts = [0, *(np.flatnonzero(np.diff(positions) != 1) + 1).tolist(), len(positions)]
    return tuple(Run(at := int(positions[a]), at + b - a, a) for a, b in pairwise(cuts) if a < b)


def _in_order(files: Sequence[Ranks], *, has_an_order: bool) -> Ranks:
    """Each step once: rising, or falling if most do so within their files."""
    given = np.concatenate(files)
    given = given[_ranking.firsts(given)]
    if not has_an_order:
        return given
    rises = [np.diff(each) > 0 for each in files]
    is_disjoint = sum({each.tobytes(): len(each) for each in files}.values()) == len(given)
    if is_disjoint and any(each.any() and not each.all() for each in rises):
        return given  # Sorting would shuffle the files' own elements, such as a mesh's nodes.
    mostly_falls = 2 * sum(each.sum() for each in rises) < sum(map(len, rises))
    return np.sort(given)[:: -1 if mostly_falls else 1]


def _check_steps_come_once(sources: Sequence[Summary], axis: Axis, *, is_series: bool) -> None:
    """No file may repeat itself. In a series, one may only begin before the last one has ended."""
    for number, (source, runs) in enumerate(zip(sources, axis.runs, strict=True)):
        if not runs or len(runs) == 1:
            continue
        others = [(source, a, b) for a, b in pairwise(sorted(runs))]
        for other, theirs in zip(sources, axis.runs[: number * is_series], strict=False):
            others += [(other, a, b) for a in theirs or () for b in runs]
        for other, a, b in others:
            if (shared := a.clipped(b.start, b.stop)).start < shared.stop:
                raise repeat_error(source.source, axis.show(shared.start, sources), other.source)


def _by_names(
    sources: Sequence[Summary], lengths: Sequence[int | None], dim: str, pattern: str, is_lead: bool
) -> Axis:
    """Files with the same text in their names have the same place."""
    keys, sizes = {}, dict[int | str, tuple[int, Summary]]()
    for number, (source, length) in enumerate(zip(sources, lengths, strict=True)):
        if length is not None and not source.is_stored:
            keys[number] = label_in_name(source.source, dim, pattern)
            size, first = sizes.setdefault(keys[number], (length, source))
            if size != length:
                raise ValueError(
                    f"by their names, {source.source} and {first.source} have the same place along "
                    f"{dim!r}, but their lengths are {length} and {size}; correct `--from-name`"
                )
    order = sorted(sizes, key=lambda key: re.sub(r"\d+", lambda it: it[0].zfill(20), str(key)))
    if _labels.are_out_of_order([*map(str, order)]):
        raise ValueError(
            f"by their runs of digits, the names along {dim!r} come in the order "
            f"{', '.join(map(str, order[:4]))}{' and so on' * (len(order) > 4)}, which is not that "
            "of their numbers or dates; leave out `--from-name` and give the files in their order, "
            "or rename them"
        )
    *starts, total = accumulate((sizes[key][0] for key in order), initial=0)
    by_key = dict(zip(order, starts, strict=True))
    places = {number: by_key[key] for number, key in keys.items()}
    return replace(_beside_stored(sources, lengths, dim, places, total, is_lead), ranks=places)


def _by_order(
    sources: Sequence[Summary],
    lengths: Sequence[int | None],
    dim: str,
    others: Sequence[Axis],
    is_lead: bool,
) -> Axis:
    """Files with the same variables, and the same place along the others, follow each other."""
    series: defaultdict[Any, list[int]] = defaultdict(list)
    for number, (source, length) in enumerate(zip(sources, lengths, strict=True)):
        if length is not None and not source.is_stored:
            elsewhere = tuple(axis.runs[number] for axis in others)
            series[_variables_along(source, dim), elsewhere].append(number)
    places, totals = dict[int, int](), dict[int, str]()
    for numbers in series.values():
        *starts, total = accumulate((lengths[each] or 0 for each in numbers), initial=0)
        places.update(zip(numbers, starts, strict=True))
        totals.setdefault(total, sources[numbers[0]].source)
    remedy = f"add what is missing, or place them by their names with `--from-name {dim}=PATTERN`"
    if len(totals) > 1:
        (a, one), (b, other), *_ = totals.items()
        raise ValueError(
            f"the files like {one} have {a} steps along {dim!r}, and those like {other} have {b}, "
            f"and no coordinate says which steps those are; {remedy}"
        )
    names = [[sources[each].source for each in numbers] for numbers in series.values()]
    if pair := _contradicted_by_names(names):
        raise ValueError(
            f"the order of the files puts {pair[0]} and {pair[1]} at different places along "
            f"{dim!r}, though their names are alike; {remedy}"
        )
    return _beside_stored(sources, lengths, dim, places, next(iter(totals), 0), is_lead)


def _contradicted_by_names(series: Sequence[Sequence[str]]) -> tuple[str, str] | None:
    """Two files whose names differ alike from their fellows', and whose ranks differ."""
    ranks: dict[Any, tuple[int, str]] = {}
    for names in series if len(series) > 1 else ():
        words = [re.findall(r"\d+|[^\W\d_]+", os.path.normpath(name)) for name in names]
        if len({*map(len, words)}) > 1 or len({*names}) < len(names):
            continue
        varying = [at for at, column in enumerate(zip(*words, strict=True)) if len({*column}) > 1]
        for rank, (name, own) in enumerate(zip(names, words, strict=True)):
            known, other = ranks.setdefault(tuple(own[at] for at in varying), (rank, name))
            if varying and known != rank:
                return other, name
    return None


def _beside_stored(
    sources: Sequence[Summary],
    lengths: Sequence[int | None],
    dim: str,
    places: Mapping[int, int],
    total: int,
    is_lead: bool,
) -> Axis:
    """Files go after a stored dataset's end if they have its variables, and else lie along it."""
    shift, stored = 0, (lengths[0] or 0) * sources[0].is_stored
    is_along = sources[0].is_stored and lengths[0] is not None
    if is_along and places:
        own = _variables_along(sources[0], dim)
        if is_lead and any(not own.isdisjoint(sources[each].forms) for each in places):
            shift = stored
        elif total != stored:
            raise ValueError(
                f"{sources[0].source} has {stored} steps along {dim!r}, the files have {total}, "
                "and no coordinate says which steps those are; give files for all of them. An "
                "append lengthens only the first `--along`, and only with the stored variables"
            )
    runs: list[Runs] = [None] * len(sources)
    for number, start in places.items():
        runs[number] = (Run(shift + start, shift + start + (lengths[number] or 0), 0),)
    if is_along:
        runs[0] = (Run(0, stored, 0),)
    return Axis(dim, max(stored, shift + total), _interned(runs))
