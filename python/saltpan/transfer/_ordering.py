"""The warnings about joined files whose labels go backwards, or whose times jump. No I/O."""

import warnings
from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from saltpan.transfer import _ranking
from saltpan.transfer._placing import Axis, Runs
from saltpan.transfer._survey import Summary


def warn_of_order(sources: Sequence[Summary], axis: Axis) -> None:
    """What is no time may fall all the way. Of a stored dataset's steps, only the last counts."""
    files: dict[Runs, Summary] = {}
    for source, runs in zip(sources, axis.runs, strict=True):
        if runs:
            files.setdefault(runs, source)
    if not (axis.label_paths and files):
        return
    path, names = axis.label_paths[0], [each.source for each in files.values()]
    labels = [each.labels[axis.dim][path] for each in files.values()]
    starts = np.cumsum([0, *(len(each.raw) for each in labels[:-1])])
    # For each position, where its label is among those of all the files.
    steps = np.full(axis.length, -1)
    for runs, at in reversed([*zip(files, starts, strict=True)]):
        for start, stop, offset in reversed(runs or ()):
            steps[start:stop] = np.arange(at + offset, at + offset + stop - start)
    ranks = _ranking.of_labels(labels)
    is_known = (steps >= 0) & (np.append(ranks, _ranking.MISSING)[steps] != _ranking.MISSING)
    stored = sources[0].sizes.get(axis.dim, 0) if sources[0].is_stored else 0
    steps = steps[is_known][max(0, is_known[:stored].sum() - 1) :]

    def name(step: int) -> str:
        return names[int(np.searchsorted(starts, steps[step], "right")) - 1]

    is_time, is_text = all(it.may_be_times for it in labels), any(it.is_text for it in labels)
    readings = [ranks, _ranking.of_labels(labels, swap_days=True)] if is_text else [ranks]
    falls = min((np.flatnonzero(np.diff(each[steps]) < 0) for each in readings), key=len)
    if len(falls) and (is_time or len(falls) < len(steps) - 1):
        warnings.warn(
            f"{path} of {name(falls[0] + 1)} goes backwards: files are joined in the order given, "
            "and a pattern puts out_10 before out_2, where `ls -v` does not",
            stacklevel=1,
        )
    elif is_time and not is_text and len(steps) > 2:
        spans = np.diff(np.concatenate([each.numbers for each in labels])[steps])
        is_within = np.diff(np.searchsorted(starts, steps, "right")) == 0
        for at in _jumps(spans.real + spans.imag, is_within)[:1]:
            between = f"{name(at)} and {name(at + 1)}"
            warnings.warn(f"{path} jumps between {between}; is a file missing?", stacklevel=1)


def _jumps(spans: NDArray[np.float64], is_within: NDArray[np.bool_]) -> NDArray[np.int64]:
    """The spans that are much longer than any within a file, and than most others."""
    usual = spans[is_within].max(initial=np.quantile(spans, 0.5, method="lower"))
    return np.flatnonzero((spans > 1.75 * usual) & (usual > 0))
