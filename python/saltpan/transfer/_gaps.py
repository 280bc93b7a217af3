"""Whether what no file gives is land that a model left out, or a file that is missing. No I/O."""

import itertools
import shlex
import warnings
from collections import defaultdict
from collections.abc import Sequence
from typing import Any

import numpy as np

from saltpan.transfer import _dates
from saltpan.transfer._arrangement import Arrangement
from saltpan.transfer._axis import Axis
from saltpan.transfer._coverage import Box, Cover
from saltpan.transfer._survey import Summary

_ALLOW = "pass `--allow-gaps`, and it will read as missing"


def check(arrangement: Arrangement) -> None:
    """Raises `ValueError` for a gap, unless the user allows it or the model has no tile there."""
    counts = _tiles_in_sets(arrangement)
    sources, is_allowed = arrangement.sources, arrangement.rules.allow_gaps
    for number, count in counts.items() if not is_allowed else ():
        tile = sources[number].tile
        # Without the domain's size, a missing tile at its edge would leave no gap.
        if count < (tile.files or 0) and any(it.total is None for it in tile.extents.values()):
            raise _missing_tiles(arrangement, number, count, "")
    for cover in (each for each in arrangement.covers if each.gap() is not None):
        if not is_allowed and (at := cover.gap(_land(arrangement, cover, counts))) is not None:
            raise _gap(arrangement, cover, at, counts)
    for dim in arrangement.axes.keys() & arrangement.cover_of.keys():
        if arrangement.cover_of[dim].gap() is not None:
            problem = f"no file gives a part of the coordinate {dim!r}, which reads as missing"
            warnings.warn(problem, stacklevel=1)


def warn_of_jumps(sources: Sequence[Summary], axis: Axis) -> None:
    """Of a span of time between two files that is much longer than any within one, and most others.

    Of a stored dataset's steps, only the last counts.
    """
    times, owners = np.full(axis.length, np.nan), np.zeros(axis.length, np.int32)
    dates: dict[int, _dates.Date] = {}
    for runs, number in {it: n for n, it in reversed([*enumerate(axis.runs)]) if it}.items():
        labels = sources[number].labels.get(axis.dim, {}).get(axis.key or "")
        if not (labels and labels.are_times):
            return
        for start, stop, offset in runs:
            own, owners[start:stop] = slice(offset, offset + stop - start), number
            if labels.is_text:
                dates |= {at: it for at, it in enumerate(labels.values[own], start) if it}
            else:
                times[start:stop] = labels.numbers.real[own]
    times[[*dates]] = _dates.seconds([*dates.values()])
    first = max(0, sources[0].sizes.get(axis.dim, 0) * sources[0].is_stored - 1)
    spans, owners = abs(np.diff(times[first:])), owners[first:]
    if len(spans) < 2:
        return
    usual = spans[np.diff(owners) == 0].max(initial=np.quantile(spans, 0.5, method="lower"))
    for at in np.flatnonzero(spans > 1.75 * usual)[:1]:
        between = " and ".join(sources[number].source for number in owners[at : at + 2])
        warnings.warn(f"{axis.key} jumps between {between}; is a file missing?", stacklevel=1)


def _tiles_in_sets(arrangement: Arrangement) -> dict[int, int]:
    """For each file that is a tile, how many different tiles have its variables and its steps."""
    axes, sets = arrangement.axes.values(), defaultdict[Any, list[int]](list)
    for number, source in enumerate(arrangement.sources):
        if any(axis.is_tiled and axis.dim in source.tile.extents for axis in axes):
            steps = tuple(axis.runs[number] for axis in axes if not axis.is_tiled)
            sets[frozenset(source.forms), source.tile.files, steps].append(number)
    counts = {}
    for numbers in sets.values():
        places = {tuple(axis.runs[number] for axis in axes) for number in numbers}
        counts.update(dict.fromkeys(numbers, len(places)))
    return counts


def _land(arrangement: Arrangement, cover: Cover, counts: dict[int, int]) -> list[Box]:
    """The whole domain, at the steps for which there are all the tiles that the model wrote."""
    axes = [arrangement.axes[dim] for dim in cover.dims]
    steps = {
        tuple(((0, it.length),) if it.is_tiled else it.runs[number] or () for it in axes)
        for numbers in arrangement.holders[cover.paths[0]]
        for number in numbers
        if number in counts and counts[number] == arrangement.sources[number].tile.files
    }
    boxes = (runs for each in steps for runs in itertools.product(*each))
    return [tuple((run[0], run[1]) for run in runs) for runs in boxes]


def _gap(
    arrangement: Arrangement, cover: Cover, position: tuple[int, ...], counts: dict[int, int]
) -> ValueError:
    sources, path = arrangement.sources, cover.paths[0]
    holders = [number for numbers in arrangement.holders[path] for number in numbers]
    place = arrangement.show(cover.dims, position)

    def is_there(number: int, *, is_tiled: bool | None = None) -> bool:
        """Along all the dimensions, or else only along those of tiles, or only along the others."""
        axes = zip((arrangement.axes[dim] for dim in cover.dims), position, strict=True)
        return all(
            any(run.start <= at < run.stop for run in axis.runs[number] or ())
            for axis, at in axes
            if is_tiled in (None, axis.is_tiled)
        )

    def starts(number: int) -> list[int]:
        others = (axis for axis in arrangement.axes.values() if not axis.is_tiled)
        return [run.start for axis in others for run in axis.runs[number] or ()]

    tiles = [number for number in holders if number in counts]
    for number in (it for it in tiles if is_there(it, is_tiled=False)):
        for short in (it for it in tiles if is_there(it, is_tiled=True)):
            if starts(short) == starts(number):
                return ValueError(
                    f"{sources[short].source} ends before the other tiles, so no file gives "
                    f"{place}; copy it again, or if the model stopped there, {_ALLOW}"
                )
        return _missing_tiles(arrangement, number, counts[number], f", and none has {place}")
    problem = f"no file gives {path!r} at {place}"
    for file in (sources[n] for n in itertools.islice(filter(is_there, range(len(sources))), 1)):
        lead = arrangement.lead
        along = {name: form for name, form in file.forms.items() if lead in form.dims}
        has_more = not (file.is_stored or file.forms.keys() <= sources[holders[0]].forms.keys())
        if has_more and along and all(form.is_coordinate for form in along.values()):
            flags = " ".join(f"--drop {shlex.quote(name)}" for name in along)
            return ValueError(
                f"{file.source} has a step of {lead} that no other file has, and no data along it, "
                f"like a model's static file; leave it out, and add it with `--append {flags}`"
            )
        problem = (
            f"{file.source} does not fit {sources[holders[0]].source}: {path!r} is in "
            f"only one of them, and no other file gives it at {place}"
        )
    return ValueError(
        f"{problem}; add the file that does, or {_ALLOW}. Variables with other steps or another "
        "grid go under a name of their own, or are added with `--append` and `--rename`"
    )


def _missing_tiles(arrangement: Arrangement, number: int, count: int, where: str) -> ValueError:
    file = arrangement.sources[number]
    if file.tile.files:
        problem = f"{file.source} is one of {file.tile.files} tiles, but {count} are given"
    else:
        problem = f"the tiles beside {file.source} do not say how many they are"
    return ValueError(f"{problem}{where}; add the others, or if the rest is land, {_ALLOW}")
