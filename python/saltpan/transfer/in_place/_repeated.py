"""Stored steps that an append keeps in favour of its files' own, where those rest on files too."""

import warnings

from saltpan._dataset import Dataset
from saltpan.errors import SourceChanged
from saltpan.transfer._arrangement import Arrangement
from saltpan.transfer._mosaic import slices_of
from saltpan.transfer.in_place.staging import external_bytes

_REMEDY = "append it with `--overlap last`, which indexes its steps anew"


def check_kept_steps(arrangement: Arrangement, stored: Dataset) -> None:
    """Raises if a file has grown, and `--overlap first` would keep its index, which is stale.

    That shows at the last element which the file repeats, unless a cache has it. To fetch all that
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
