"""Where two sources give the same elements, they must agree, or the user must say which counts."""

import warnings
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from functools import partial
from itertools import chain
from typing import Any, NamedTuple

from saltpan._advice import option
from saltpan._dataset import Dataset
from saltpan._s3 import Location
from saltpan.transfer import _repeats
from saltpan.transfer._arrangement import Arrangement
from saltpan.transfer._coding import Likeness
from saltpan.transfer._copying import tile_shape, tiles
from saltpan.transfer._coverage import Box, Piece
from saltpan.transfer._fitting import misfit
from saltpan.transfer._formats import Reader
from saltpan.transfer._keys import order_flag
from saltpan.transfer._mosaic import OpenFiles, inside, shape_of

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
    arrangement: Arrangement,
    reader: Reader,
    inputs: Sequence[Location | Dataset],
    mapper: MapFunction,
) -> None:
    """Reads what overlaps, and raises `ValueError` if it differs. `inputs` are the sources."""
    comparisons = sorted(_comparisons(arrangement), key=lambda it: it.unused.source)
    rounded = set()
    # Another grid explains why files repeat a step, and so does another time, so those come first.
    for stage in range(3):
        chosen = [it for it in comparisons if _stage(arrangement, it) == stage]
        batches = [*_batches(chosen)]
        needed = [{n: inputs[n] for it in batch for n in _sources(it)} for batch in batches]
        known = [{n: arrangement.sources[n].fingerprint for n in each} for each in needed]
        found = chain.from_iterable(mapper(partial(_compare_all, reader), needed, known, batches))
        for each, (likeness, detail) in zip(chosen, found, strict=False):
            if likeness == Likeness.DIFFERENT:
                raise _refusal(arrangement, each, detail)
            if likeness == Likeness.ROUNDED:
                rounded.add(each.path)
        if stage == 1:
            dropped = _repeats.check(arrangement)
    if rounded:
        names = ", ".join(sorted(rounded))
        problem = f"the files' {names} differ by round-off; keeping the first in the widest type"
        warnings.warn(problem, stacklevel=1)
    if dropped:
        warnings.warn(dropped, stacklevel=1)


def _stage(arrangement: Arrangement, comparison: _Comparison) -> int:
    if _is_fixed(arrangement, comparison):
        return 0
    return 1 if _labelled_dim(arrangement, comparison) else 2


def _labelled_dim(arrangement: Arrangement, comparison: _Comparison) -> str | None:
    """The dimension along which it says more of a step than the key, and so may refuse a merge."""
    form = arrangement.form(comparison.path)._replace(dims=comparison.dims)
    is_label = form.coding.is_time or form.coding.dtype.kind in "MSU"
    for axis in (arrangement.axes[dim] for dim in comparison.joined):
        if axis.key in (None, comparison.path):
            continue
        if form.may_be_a_key(axis.dim) or (is_label and axis.has_steps):
            return axis.dim
        if axis.has_steps and form.dims == (axis.dim,) and _numbers_steps(arrangement, comparison):
            return axis.dim
    return None


def _numbers_steps(arrangement: Arrangement, comparison: _Comparison) -> bool:
    """Whether a series may be the dates or the numbers of other data's steps, as CAM's `date` is.

    Not the dimension's coordinate, which `--by` has overruled.
    """
    path, (dim,) = comparison.path, comparison.dims
    if path.rpartition("/")[2] == dim or not arrangement.form(path).coding.may_number_steps:
        return False
    return any(
        at != path
        and dim in arrangement.dims[at]
        and not (it.is_coordinate or it.may_be_a_key(dim))
        for at, it in arrangement.sources[_sources(comparison)[1]].forms.items()
    )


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
    """Whether checksums show that they agree, or they need not."""
    path, rules = comparison.path, arrangement.rules
    one, other = (arrangement.sources[number] for number in _sources(comparison))
    if path in one.stale or (
        comparison.used.runs == comparison.unused.runs
        and one.forms[path].shape == other.forms[path].shape
        and one.forms[path].coding == other.forms[path].coding
        and one.checksums.get(path, False) == other.checksums.get(path)
    ):
        return True
    if rounded := _rounded(arrangement, comparison):
        return path in rounded
    if _is_one_series(arrangement, comparison):
        if _labelled_dim(arrangement, comparison):
            return path in rules.lossy
        return bool(rules.overlap) and not _restarted_dim(arrangement, comparison)
    return path in rules.lossy


def _restarted_dim(arrangement: Arrangement, comparison: _Comparison) -> str | None:
    """The dimension along which one file takes the place of all of another, by a key with no date.

    Such a key may start again in each file. If it does not, the unused file can be left out.
    """
    pair, dim = _sources(comparison), arrangement.lead
    if dim is None or dim not in comparison.joined or arrangement.sources[pair[0]].is_stored:
        return None
    axis, unused = arrangement.axes[dim], comparison.unused
    labels = [arrangement.sources[n].labels.get(dim, {}).get(axis.key or "") for n in pair]
    if not (axis.has_steps and all(it and not it.has_dates for it in labels)):
        return None
    run = unused.runs[comparison.joined.index(dim)]
    # A restart repeats some files of one step among others that move on.
    compared = pair if run.stop - run.start > 1 else range(len(axis.runs))
    starts = {runs[0].start for n in compared if (runs := axis.runs[n])}
    others = (it.runs for it in arrangement.axes.values() if it is not axis)
    is_alike = len(starts) == 1 and all(runs[pair[0]] == runs[pair[1]] for runs in others)
    return dim if is_alike and (run,) == axis.runs[unused.source] else None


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
    reader: Reader,
    inputs: Mapping[int, Location | Dataset],
    known: Mapping[int, str],
    comparisons: Sequence[_Comparison],
) -> list[tuple[Likeness, str]]:
    """Stops after the first that differs."""
    found = []
    with OpenFiles(reader, inputs, known) as files:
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
    path, rules = comparison.path, arrangement.rules
    earlier, later = (arrangement.sources[number] for number in _sources(comparison))
    is_shared = not comparison.is_grid or arrangement.meet(*_sources(comparison))
    if is_shared and _is_one_series(arrangement, comparison):
        place = arrangement.show(comparison.joined, [at for at, _ in comparison.used.box])
        for label in _rounded(arrangement, comparison):
            return ValueError(
                f"once {label!r} is rounded, {later.source} has {place} of {earlier.source}, and "
                f"other values of {path!r} there ({detail}); pass {option('--recode', label)} "
                "instead"
            )
        if dim := _labelled_dim(arrangement, comparison):
            keys = [rules.by_flag(dim, path)] * later.forms[path].may_be_a_key(dim)
            by = " or ".join([*keys, order_flag(earlier, dim, rules)])
            return ValueError(
                f"{later.source} repeats {place} of {earlier.source}, but its {path!r} differs "
                f"({detail}); if they are different steps, pass {by}; if it only says when they "
                f"were written, or is a result, pass {option('--drop', path)}, or "
                f"{option('--lossy', path)} to keep one"
            )
        if rules.overlap and (dim := _restarted_dim(arrangement, comparison)):
            unused = arrangement.sources[comparison.unused.source].source
            return ValueError(
                f"{later.source} and {earlier.source} both start at {place}, which is no date, and "
                f"their {path!r} differs ({detail}), so `--overlap` would drop all of {unused}; if "
                f"they are different steps, pass {order_flag(earlier, dim, rules)}, and if that "
                "run was repeated, leave its file out"
            )
        return ValueError(
            f"{later.source} and {earlier.source} both give {path!r} from {place} on, and differ "
            f"({detail}); pass `--overlap first` or `--overlap last` to say which one counts"
        )
    remedies = []
    if not earlier.is_stored and earlier.forms.keys() == later.forms.keys():
        name = path.rpartition("/")[2]
        if name not in rules.along and earlier.forms[path].dims == (name,):
            remedies.append(f"if they are parts of one whole, add {option('--along', name)}")
        elif rules.along:
            remedies.append(f"pass {option('--stack', path)} to keep each file's")
        else:
            remedies.append("say which dimension to join along, such as `--along time`")
    problem = f"has other values ({detail})"
    return misfit(later, earlier, path, problem, *remedies, may_be_lossy=True)
