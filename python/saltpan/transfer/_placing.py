"""Where each file lies along each dimension that is joined. No I/O.

A model's attributes place its tiles. Any other dimension has one key (`_keys`), unless the user has
said that the files follow each other: in the order given, or in that of their names.
"""

import os
import re
from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import replace
from itertools import accumulate
from typing import Any

from saltpan._advice import option
from saltpan.transfer import _keys
from saltpan.transfer._axis import Axis, Run, Runs
from saltpan.transfer._editing import Naming
from saltpan.transfer._rules import ORDER, Rules
from saltpan.transfer._survey import Summary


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
    if not tiled:
        _check_is_the_stored_tile(sources)
    axes = {dim: _by_attributes(sources, dim) for dim in tiled}
    is_alone, in_order = len({*rules.along, *tiled}) == 1, {}
    for dim in (each for each in rules.along if each not in tiled):
        lengths = _lengths(sources, dim)
        placed = {n: each for n, each in enumerate(sources) if lengths[n] is not None}
        files = {n: each for n, each in placed.items() if not each.is_stored}
        naming = rules.naming(dim)
        is_by_order = rules.by.get(dim) == ORDER or (rules.allow_repeats and dim == lead)
        # Along a new dimension the names are labels, which need have no order.
        is_named = any(dim in each.sizes for each in files.values())
        ranks = _name_ranks(files, naming) if naming and is_named else {}
        key = None if is_by_order else _keys.find(placed, dim, rules, is_named=bool(ranks))
        if key:
            is_series = is_alone and len({_variables_along(it, dim) for it in files.values()}) == 1
            axis = Axis(dim, 0, [None] * len(sources), key=key, ranks=ranks)
            axes[dim] = _keys.place(axis, placed, rules, is_lead=dim == lead, is_series=is_series)
            if ranks and not axis.doubt:
                axis.doubt = _doubt_of_names(axis, placed, rules, is_alone=is_alone)
        elif ranks:
            axes[dim] = _by_names(sources, lengths, dim, ranks, dim == lead)
        else:
            in_order[dim] = lengths
    if len(in_order) > 1:
        raise ValueError(
            f"the files' order can settle only one of {' and '.join(in_order)}; take the others "
            "from their names, as in "
            + option("--from-name", f"{next(iter(in_order))}=_([0-9]+)[.]nc")
        )
    for dim, lengths in in_order.items():
        axes[dim] = _by_order(sources, lengths, dim, [*axes.values()], dim == lead)
    if lead and not axes[lead].key:
        _check_by_order(sources, axes[lead], rules, is_alone=is_alone)
    return axes


def _check_by_order(
    sources: Sequence[Summary], axis: Axis, rules: Rules, *, is_alone: bool
) -> None:
    """With no key, nothing shows that a step comes twice."""
    if rules.overlap and is_alone:
        raise ValueError(
            f"`--overlap` needs to know which steps along {axis.dim!r} are the same, and files in "
            "order have no key; leave it out, and give only the files whose steps are to be added"
        )
    length = sources[0].sizes.get(axis.dim, axis.length)
    if sources[0].is_stored and axis.length > length and rules.start is None:
        raise ValueError(
            f"no key along {axis.dim!r} would show that {sources[0].source} has these steps "
            f"already; say where they start, with `--start {length}` if that is at its end"
        )


def _doubt_of_names(
    axis: Axis, placed: Mapping[int, Summary], rules: Rules, *, is_alone: bool
) -> str | None:
    """Among tiles, `--overlap` may be meant only for their edges. A time of day comes each day."""
    codings = (each.forms[axis.key or ""].coding for each in placed.values())
    if is_alone and not any(each.is_time_of_day for each in codings):
        return None
    order = _keys.order_flag(next(iter(placed.values())), axis.dim, rules)
    return f"their names differ; pass {order} to go by the names, or leave out `--from-name`"


def _check_is_the_stored_tile(sources: Sequence[Summary]) -> None:
    """A dataset of one tile takes no other, even if no coordinate tells them apart."""
    if (ours := sources[0].stored_tile) is None:
        return
    for each in sources[1:]:
        theirs = each.tile
        dims = ours.extents.keys() & theirs.extents.keys()
        is_moved = any(ours.extents[dim].start != theirs.extents[dim].start for dim in dims)
        if is_moved or (ours.cell and theirs.cell and ours.cell.place != theirs.cell.place):
            raise ValueError(
                f"{each.source} is another tile of its model's domain than {sources[0].source}; "
                "import all the tiles together, or each under a name of its own"
            )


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
            f"files again with {option('--along', dim)}"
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


def _name_ranks(files: Mapping[int, Summary], naming: Naming) -> dict[int, int]:
    """By the files' numbers. Those with the same number or date in their names have one rank."""
    found = {number: naming.rank(each.source) for number, each in files.items()}
    ranks = {each: rank for rank, each in enumerate(sorted({*found.values()}))}
    if len({*map(len, ranks)}) > 1:
        raise ValueError(
            f"{option('--from-name', f'{naming.dim}=')} finds numbers in some names and dates in "
            "others; give "
            "the files in their order without it"
        )
    return {number: ranks[each] for number, each in found.items()}


def _by_names(
    sources: Sequence[Summary],
    lengths: Sequence[int | None],
    dim: str,
    ranks: Mapping[int, int],
    is_lead: bool,
) -> Axis:
    """Files of the same rank have the same place."""
    firsts: dict[int, int] = {}
    for number, rank in ranks.items():
        if lengths[first := firsts.setdefault(rank, number)] != lengths[number]:
            raise ValueError(
                f"by their names, {sources[number].source} and {sources[first].source} have the "
                f"same place along {dim!r}, but their lengths are {lengths[number]} and "
                f"{lengths[first]}; correct `--from-name`"
            )
    *starts, total = accumulate((lengths[firsts[rank]] or 0 for rank in sorted(firsts)), initial=0)
    places = {number: starts[rank] for number, rank in ranks.items()}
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
    flag = option("--from-name", f"{dim}=PATTERN")
    remedy = f"add what is missing, or place them by their names with {flag}"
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
