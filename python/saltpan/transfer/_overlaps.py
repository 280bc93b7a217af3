"""Where two sources give the same elements, they must agree, or the user must say which counts."""

import warnings
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from functools import partial
from itertools import chain, takewhile
from pathlib import Path
from typing import Any, NamedTuple

from saltpan._dataset import Dataset
from saltpan.transfer._arrangement import Arrangement
from saltpan.transfer._coding import Likeness
from saltpan.transfer._copying import tile_shape, tiles
from saltpan.transfer._coverage import Box, Piece
from saltpan.transfer._fitting import misfit
from saltpan.transfer._formats import Reader
from saltpan.transfer._mosaic import OpenFiles, inside, shape_of
from saltpan.transfer._placing import repeat_error

MapFunction = Callable[..., Iterable[Any]]
"""`map`, or an executor's."""

_BATCH_FILES = 32
_COMPARED_ELEMENTS = 1 << 18


class _Comparison(NamedTuple):
    path: str
    dims: tuple[str, ...]
    joined: tuple[str, ...]
    unused: Piece
    used: Piece
    box: Box
    is_grid: bool


def check(
    arrangement: Arrangement, reader: Reader, inputs: Sequence[Path | Dataset], mapper: MapFunction
) -> None:
    """Reads what overlaps, and raises `ValueError` if it differs. `inputs` are the sources."""
    comparisons = sorted(_comparisons(arrangement), key=lambda it: it.unused.source)
    rounded, repeated = set(), None
    # Another grid explains why files repeat a step, so that is looked for first.
    for is_fixed in (True, False):
        chosen = [it for it in comparisons if _is_fixed(arrangement, it) == is_fixed]
        batches = [*_batches(chosen)]
        needed = [{n: inputs[n] for it in batch for n in _sources(it)} for batch in batches]
        found = chain.from_iterable(mapper(partial(_compare_all, reader), needed, batches))
        for each, (likeness, detail) in zip(chosen, found, strict=False):
            if likeness == Likeness.DIFFERENT:
                raise _refusal(arrangement, each, detail)
            if likeness == Likeness.ROUNDED:
                rounded.add(each.path)
            repeated = repeated or _repeated_step(arrangement, each)
        if is_fixed and not arrangement.rules.overlap:
            _check_each_adds_something(arrangement)
    if rounded:
        names = ", ".join(sorted(rounded))
        problem = f"the files' {names} differ by round-off; keeping the first in the widest type"
        warnings.warn(problem, stacklevel=1)
    if repeated:
        warnings.warn(f"{repeated}, with the same values; such steps are kept once", stacklevel=1)


def _sources(comparison: _Comparison) -> tuple[int, int]:
    """The earlier, and the later."""
    one, other = comparison.used.source, comparison.unused.source
    return min(one, other), max(one, other)


def _is_fixed(arrangement: Arrangement, comparison: _Comparison) -> bool:
    return comparison.is_grid and arrangement.lead not in comparison.joined


def _comparisons(arrangement: Arrangement) -> Iterator[_Comparison]:
    for cover in arrangement.covers:
        for unused, used in cover.overlaps:
            for path in cover.paths:
                box = arrangement.whole_box(path, used.box)
                dims = arrangement.dims[path]
                each = _Comparison(path, dims, cover.dims, unused, used, box, cover.is_grid)
                if not _is_settled(arrangement, each):
                    yield each


def _is_settled(arrangement: Arrangement, comparison: _Comparison) -> bool:
    """Whether checksums show that they agree, or a flag says that they need not."""
    path, rules = comparison.path, arrangement.rules
    one, other = (arrangement.sources[number] for number in _sources(comparison))
    if (
        comparison.used.runs == comparison.unused.runs
        and one.forms[path].shape == other.forms[path].shape
        and one.forms[path].coding == other.forms[path].coding
        and one.checksums.get(path, False) == other.checksums.get(path)
    ):
        return True
    if rounded := _rounded(arrangement, comparison):
        return path in rounded
    if _is_one_series(arrangement, comparison):
        return bool(rules.overlap)
    return path in rules.lossy


def _is_one_series(arrangement: Arrangement, comparison: _Comparison) -> bool:
    """Whether two runs give the same steps, or two tiles the same cells, of the same data."""
    one, other = (arrangement.sources[number].forms for number in _sources(comparison))
    data = [{path for path, form in it.items() if not form.is_coordinate} for it in (one, other)]
    is_same_data = data[0] == data[1] or not data[0].isdisjoint(data[1])
    is_fixed = _is_fixed(arrangement, comparison)
    return is_same_data and not is_fixed and not _labels_what_stays(arrangement, comparison)


def _labels_what_stays(arrangement: Arrangement, comparison: _Comparison) -> bool:
    """Whether it is a coordinate of the source that gives way, and some of that one's data stay."""
    sources, used = arrangement.sources, comparison.used.source
    forms, axes = sources[comparison.unused.source].forms, arrangement.axes
    labels = {path for path, it in forms.items() if it.is_coordinate or it.pointer}
    if comparison.path not in labels:
        return False

    def is_replaced(path: str) -> bool:
        holders = chain.from_iterable(arrangement.holders[path])
        return path in sources[used].forms or any(
            number != comparison.unused.source
            and all(axes[dim].runs[number] == axes[dim].runs[used] for dim in comparison.joined)
            for number in holders
        )

    labelled = (at for at, it in forms.items() if {*comparison.joined} <= {*it.dims})
    return not all(path in labels or is_replaced(path) for path in labelled)


def _rounded(arrangement: Arrangement, comparison: _Comparison) -> list[str]:
    return [path for dim in comparison.joined for path in arrangement.axes[dim].rounded]


def _meet(arrangement: Arrangement, comparison: _Comparison) -> bool:
    """Whether the two overlap along every dimension, and not only along the variable's own."""
    for axis in arrangement.axes.values():
        ours, theirs = (axis.runs[number] for number in _sources(comparison))
        pairs = ((a, b) for a in ours or () for b in theirs or ())
        if ours and theirs and not any(a.start < b.stop and b.start < a.stop for a, b in pairs):
            return False
    return True


def _batches(comparisons: Sequence[_Comparison]) -> Iterator[list[_Comparison]]:
    batch: list[_Comparison] = []
    files: set[int] = set()
    for each in comparisons:
        if len(files := files.union(_sources(each))) > _BATCH_FILES:
            yield batch
            batch, files = [], {*_sources(each)}
        batch.append(each)
    if batch:
        yield batch


def _compare_all(
    reader: Reader, inputs: Mapping[int, Path | Dataset], comparisons: Sequence[_Comparison]
) -> list[tuple[Likeness, str]]:
    """Stops after the first that differs."""
    found = []
    with OpenFiles(reader, inputs) as files:
        for each in comparisons:
            found.append(_compare(files, each))
            if found[-1][0] == Likeness.DIFFERENT:
                break
    return found


def _compare(files: OpenFiles, comparison: _Comparison) -> tuple[Likeness, str]:
    path, dims, joined, unused, used, box, is_grid = comparison
    earlier, later = sorted([used, unused])
    chunks, worst = files.chunks(path, dims, later.source), (Likeness.EQUAL, "")
    for tile in tiles(shape_of(box), tile_shape(shape_of(box), 1, chunks, _COMPARED_ELEMENTS)):
        (ours, coding, _), (theirs, other, _) = (
            files.read(path, dims, joined, piece, inside(box, tile)) for piece in (later, earlier)
        )
        worst = max(worst, coding.compare(ours, other, theirs, may_be_rounded=is_grid))
        if worst[0] == Likeness.DIFFERENT:
            break
    return worst


def _refusal(arrangement: Arrangement, comparison: _Comparison, detail: str) -> ValueError:
    path, lead, rules = comparison.path, arrangement.lead, arrangement.rules
    earlier, later = (arrangement.sources[number] for number in _sources(comparison))
    is_shared = not comparison.is_grid or _meet(arrangement, comparison)
    if is_shared and _is_one_series(arrangement, comparison):
        place = arrangement.show(comparison.joined, [at for at, _ in comparison.used.box])
        for label in _rounded(arrangement, comparison):
            return ValueError(
                f"once {label!r} is rounded, {later.source} has {place} of {earlier.source}, and "
                f"other values of {path!r} there ({detail}); pass `--recode {label}` instead"
            )
        if lead in comparison.joined and not _is_a_halo(arrangement, comparison):
            other = f", and its {path!r} has other values there ({detail})"
            return repeat_error(later.source, place, earlier.source, other)
        return ValueError(
            f"{later.source} and {earlier.source} both give {path!r} from {place} on, and differ "
            f"({detail}); pass `--overlap first` or `--overlap last` to say which one counts"
        )
    remedies = []
    if not earlier.is_stored and earlier.forms.keys() == later.forms.keys():
        name = path.rpartition("/")[2]
        if name not in rules.along and earlier.forms[path].dims == (name,):
            remedies.append(f"if they are parts of one whole, add `--along {name}`")
        elif rules.along:
            remedies.append(f"pass `--stack {path}` to keep each file's")
        else:
            remedies.append("say which dimension to join along, such as `--along time`")
    problem = f"has other values ({detail})"
    return misfit(later, earlier, path, problem, *remedies, may_be_lossy=True)


def _is_a_halo(arrangement: Arrangement, comparison: _Comparison) -> bool:
    one, other = _sources(comparison)
    differing = {dim for dim, it in arrangement.axes.items() if it.runs[one] != it.runs[other]}
    is_stored = arrangement.sources[one].is_stored
    return bool(differing) and arrangement.lead not in differing and not is_stored


def _repeated_step(arrangement: Arrangement, comparison: _Comparison) -> str | None:
    lead = arrangement.lead
    if lead not in comparison.joined or comparison.is_grid or _is_a_halo(arrangement, comparison):
        return None
    earlier, later = (arrangement.sources[number].source for number in _sources(comparison))
    start = comparison.used.runs[comparison.joined.index(lead)].start
    return f"{later} repeats {arrangement.show([lead], [start])} of {earlier}"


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
                step, first = runs[0].start, sources[next(having(runs[0].start))]
                raise repeat_error(source.source, axis.show(step, sources), first.source)
