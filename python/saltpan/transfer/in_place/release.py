"""Whether the files that a name rests on can go, once `stage --keep` or `archive` has succeeded."""

import contextlib
import math
import os
from collections.abc import Iterator, Sequence, Set

from saltpan._native import ArrayInfo
from saltpan.array import Array
from saltpan.errors import NotFound, Unavailable
from saltpan.pool import Pool


@contextlib.contextmanager
def releasing(pool: Pool, name: str, *, leave_others: bool) -> Iterator[None]:
    """Raises, before the block and after it, if anything else needs the users' files of `name`.

    The first look changes nothing, so a command that is repeated is refused again. It is made even
    if `name` rests on no file by now, as after a run that failed at its second look. The pool's own
    stores are not looked for, since it keeps each for as long as anything needs it.
    """
    if not leave_others and (others := _others(pool, name)):
        raise ValueError(
            f"the files of {name!r} are also needed by {others}, so they could not go; nothing was "
            "changed. Delete those first, or give `--leave-others` and keep the files"
        )
    yield
    if not leave_others and (others := _others(pool, name)):
        raise Unavailable(
            f"{name!r} no longer needs its files, but {others} took them up meanwhile; keep the "
            "files, or delete those"
        )


def last_look(
    pool: Pool, name: str, done: Set[int], store: str | None = None
) -> tuple[list[ArrayInfo], int]:
    """Raises unless the `done` arrays are still under a name, and nothing there needs a file.

    Those of a `store` may be needed. Returns the arrays, and how many bytes rest on that.
    """
    verb, again = ("archived", "archive it") if store else ("kept", "run it")
    advice = f"keep their old files and stores, and {again} again"
    moved = Unavailable(
        f"arrays of {name!r} were moved or deleted while they were {verb}, so they cannot be "
        f"checked; {advice} by its present name"
    )
    now, total, strays = pool._tree(name, with_attrs=False).arrays, 0, {}
    if done - {it.id for it in now}:
        raise moved
    for info in (it for it in now if it.external_bytes):
        external, stored = info.external_bytes, 0
        try:
            if store:
                place = os.path.realpath(store) if os.path.isabs(store) else store
                external, stored = resting_bytes(Array(pool, info), [], [place])
        except NotFound as error:
            raise moved from error
        total += stored
        if external > stored:
            strays[info.name] = external - stored
    if strays:
        raise Unavailable(
            f"{sum(strays.values()):,} bytes of {', '.join(map(repr, strays)):.500} still rest on "
            f"other files or stores, since they changed while they were {verb}; {advice}"
        )
    return now, total


def resting_bytes(array: Array, *places: Sequence[str]) -> list[int]:
    """For each list of files or folders, how many bytes rest on those. An empty one is all files.

    The counts are of one version. Each path is an URL, or is absolute and has no link.
    """
    with array.read((slice(None),) * array.ndim).copying() as reading:
        native, size = reading._opened().native, math.prod(reading.shapes[0]) * array.dtype.itemsize
        return [native.stage(0, (0, size), False, each)[0] for each in places]


def _others(pool: Pool, name: str) -> str:
    found = pool._connection().other_keepers(name)
    named = {f"snapshot {at!r}" if at else f"array {array!r}" for array, at in found}
    return ", ".join(sorted(named))
