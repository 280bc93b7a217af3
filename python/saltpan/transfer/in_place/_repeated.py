"""Stored steps that an append keeps in favour of its files' own, where those rest on files too."""

import os
import warnings
from collections.abc import Sequence

from saltpan._dataset import Dataset
from saltpan._s3 import Location, S3Path
from saltpan.errors import SourceChanged
from saltpan.transfer._arrangement import Arrangement
from saltpan.transfer._mosaic import slices_of
from saltpan.transfer._rules import Rules
from saltpan.transfer._survey import Summary
from saltpan.transfer.in_place.release import resting_bytes
from saltpan.transfer.in_place.staging import external_bytes, is_stale

_REMEDY = "append it with `--overlap last`, which indexes its steps anew"


def stale_statics(
    stored: Dataset, sources: Sequence[Summary], paths: Sequence[Location], rules: Rules
) -> frozenset[str]:
    """The variables without steps that `--overlap last` takes from the files, as it does steps.

    Their own file has changed, so there is nothing to compare with. The files must include that
    one, or replace steps whose file is bad too. One that has been written to is not among them,
    since those values would be lost. `sources` are the stored dataset and then the files.
    """
    if rules.overlap != "last" or not rules.along:
        return frozenset()
    given = {path for file in sources[1:] for path in file.forms}
    bad = [
        each
        for each in stored.variables
        if each.path in given
        and each.axis(rules.along[0]) is None
        and 0 < (info := each.data._describe()).external_bytes - info.archived_bytes == each.nbytes
        and is_stale(each.data)
    ]
    if bad and not _replace_stale_steps(Arrangement(sources, rules), stored):
        places = [str(it) if isinstance(it, S3Path) else os.path.realpath(it) for it in paths]
        bad = [each for each in bad if resting_bytes(each.data, places)[0]]
    stale = frozenset(each.path for each in bad)
    if stale:
        warnings.warn(
            f"taking {', '.join(map(repr, sorted(stale)))} from these files without a comparison: "
            "the file that gave the stored values has changed, or is gone",
            stacklevel=1,
        )
    return stale


def _replace_stale_steps(arrangement: Arrangement, stored: Dataset) -> bool:
    arrays = {it.path: it.data for it in stored.variables}
    return any(
        is_stale(arrays[path], slices_of(arrangement.whole_box(path, unused.box)))
        for cover in arrangement.covers
        for path in cover.paths
        if path in arrays and arrangement.lead in arrangement.dims[path]
        for unused, used in cover.overlaps
        if unused.source == 0 and arrangement.meet(0, used.source)
    )


def check_kept_steps(arrangement: Arrangement, stored: Dataset) -> None:
    """Raises if a file has grown, and `--overlap first` would keep its index, which is stale.

    That shows at the last element which the file repeats. To fetch all that
    is repeated would read the whole archive at each append, so the rest gets a warning.
    """
    if arrangement.rules.overlap != "first":
        return
    arrays, resting = {it.path: it.data for it in stored.variables}, None
    for cover in arrangement.covers:
        adding = {it.source for it in cover.owned}
        paths = [it for it in cover.paths if it in arrays and arrays[it].external_bytes]
        kept = [(unused, used) for unused, used in cover.overlaps if used.source == 0]
        for path, (unused, used) in ((path, pair) for path in paths for pair in kept):
            array, box = arrays[path], arrangement.whole_box(path, used.box)
            if resting is None and external_bytes(array, slices_of(box)):
                resting = array.name
            if unused.source not in adding:
                continue
            try:
                external_bytes(array, tuple(slice(end - 1, end) for _, end in box), fetches=True)
            except SourceChanged as error:
                raise ValueError(
                    f"`--overlap first` would keep steps that are lost, and drop those of "
                    f"{arrangement.sources[unused.source].source}; {_REMEDY} ({error})"
                ) from None
    if resting:
        warnings.warn(
            f"`--overlap first` keeps steps of {resting!r} that rest on files as they were when "
            f"they were imported; if one has changed since, {_REMEDY}",
            stacklevel=1,
        )
