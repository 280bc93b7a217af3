"""A copy of an array or a group that shares its bytes: built hidden, and named in one commit."""

import contextlib
import os
from collections.abc import Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace

from saltpan import _native, _staging
from saltpan._access import STICKY
from saltpan._node import picklable
from saltpan.array import Array
from saltpan.errors import AlreadyExists, Conflict, Error, PermissionDenied
from saltpan.group import Group
from saltpan.housekeeping._from_snapshot import FromSnapshot, take_bytes
from saltpan.housekeeping._hidden_tree import HiddenTree
from saltpan.housekeeping._records import Access, Saved, SavedArray, SavedGroup, is_under
from saltpan.housekeeping._rights import User
from saltpan.pool import Pool
from saltpan.snapshot import Snapshot

_THREADS = 64
"""Each array takes a commit, and the directory syncs those that come together at once."""


class _WithdrawnError(Exception):
    """An array was closed, deleted or replaced between the listing and the sharing of its bytes."""


def clone(pool: Pool, source: str, name: str) -> Array | Group:
    """See `Pool.clone`."""
    source, name = source.strip("/"), name.strip("/")
    if not (source and name):
        raise ValueError("a copy needs the name of an array or a group, and a new name")
    _native.check_not_staged(f"{source}/")
    _check_free(pool, source, name)
    with contextlib.suppress(_WithdrawnError), pool.snapshot(source) as fixed:
        return _clone(pool, fixed, source, name)
    # The directory shares a replaced array's bytes only with a holder whom it knows itself.
    # The plain snapshot comes first, so that a source that has been closed is refused as such.
    with pool.snapshot(source), pool._pin_in_directory(source) as fixed:
        try:
            return _clone(pool, fixed, source, name)
        except _WithdrawnError as error:
            raise (error.__cause__ or error) from None


def _clone(pool: Pool, fixed: Snapshot, source: str, name: str) -> Array | Group:
    for array in fixed.values():
        array._check_has_all_rows()
    saved = FromSnapshot(pool, fixed)
    nodes: dict[str, Saved] = {**saved.groups}
    nodes |= {at: replace(each, scratch=False) for at, each in saved.arrays.items()}
    wanted = {name + at[len(source) :]: it for at, it in nodes.items() if is_under(at, source)}
    with _staging.stage(pool, name) as stage:
        hidden = HiddenTree(pool, stage)
        copies = hidden.build(wanted)
        arrays = [(it, copies[at]) for at, it in wanted.items() if isinstance(it, SavedArray)]
        _fill(fixed, arrays)
        for pair in arrays:
            saved.hand_on_receipts(*pair)
        guards = saved.accesses([*wanted.values()])
        pairs = zip(wanted.items(), guards, strict=True)
        gid = _unix_group_at(pool, name)
        hidden.finish({}, {at: _access_of(each, guarding, gid) for (at, each), guarding in pairs})
        made = _handle(pool, hidden.name_of(name), name, is_array=name in copies)
        stage.check_host()
        hidden.guard(stage.revision).expect_absent(name)
        stage.revision.rename({hidden.name_of(name): name})
        try:
            stage.revision.commit()
        except Error as error:
            if isinstance(error, Conflict):
                _check_free(pool, source, name)
            elif error.reason == "stage_lost":
                _check_not_lost(fixed.values())
            raise
    return made


def _check_free(pool: Pool, source: str, name: str) -> None:
    """Whoever names a group may mean to copy into it, so the advice is never to delete that."""
    with contextlib.suppress(AlreadyExists):
        if not _staging.check_free(pool, name):
            return
    inside = f"{name}/{source.rpartition('/')[2]}"
    example = "" if isinstance(pool._open_either(name), Array) else f", such as {inside!r}"
    raise AlreadyExists(f"{name!r} exists; pick another name{example}")


def _fill(fixed: Snapshot, pairs: Sequence[tuple[SavedArray, Array]]) -> None:
    def fill(pair: tuple[SavedArray, Array]) -> None:
        saved, copy = pair
        try:
            take_bytes(saved, fixed[saved.name], copy)
        except PermissionDenied as error:
            raise _WithdrawnError from error

    # Those that are copied take memory, so they go one at a time.
    shared = [pair for pair in pairs if not fixed[pair[0].name].scratch]
    executor = ThreadPoolExecutor(_THREADS)
    try:
        list(executor.map(fill, shared) if len(shared) > 1 else map(fill, shared))
    finally:
        executor.shutdown(cancel_futures=True)
    for pair in pairs:
        if fixed[pair[0].name].scratch:
            fill(pair)


def _unix_group_at(pool: Pool, name: str) -> int:
    """That of the folder, if the caller is in it, so a copy elsewhere takes none of its quota."""
    home = _staging.nearest_group(pool, name)
    if home is None or home.mode & STICKY or home.group not in User.calling().gids:
        return os.getegid()
    return home.group


def _access_of(saved: Saved, guards: Iterable[Access], group: int) -> Access:
    """The caller's own, and open to nobody whom the source or the umask leaves out."""
    others = _native.default_mode() & 0o066
    if isinstance(saved, SavedGroup):
        others |= others >> 2 & 0o011
    for guard in (Access.of(saved), *guards):
        others &= guard.mode_for(group)
    own = saved.mode & STICKY | 0o700 if isinstance(saved, SavedGroup) else 0o600
    return Access(os.geteuid(), group, own | others)


def _handle(pool: Pool, hidden: str, name: str, *, is_array: bool) -> Array | Group:
    """It is made ahead, since nothing may fail once the copy has its name."""
    if is_array:
        (array := picklable(pool._connection().open(hidden))).name = name
        return Array(pool, array)
    (group := picklable(pool._connection().open_group(hidden))).name = name
    return Group(pool, group)


def _check_not_lost(arrays: Iterable[Array]) -> None:
    for array in arrays:
        with array.read().copying():
            pass
