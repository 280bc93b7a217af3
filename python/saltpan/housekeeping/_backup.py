"""Copying arrays and groups, at one version, into a new folder."""

import contextlib
import os
import warnings
from collections.abc import Iterator
from dataclasses import replace
from functools import partial
from pathlib import Path

from saltpan import _access, _crew, _native, _s3, _unfinished
from saltpan.account import format_bytes
from saltpan.array import Array
from saltpan.errors import InDoubt, NotFound, RangeLost, Unavailable
from saltpan.housekeeping import (
    _copy_rights,
    _fair_backup,
    _job_names,
    _label_digests,
    _labels,
    _manifest,
    _npy_files,
    _receipt_files,
    _written,
)
from saltpan.housekeeping._earlier_backup import EarlierBackup, last_change
from saltpan.housekeeping._from_snapshot import FromSnapshot
from saltpan.housekeeping._records import (
    Live,
    SavedArray,
    SavedGroup,
    groups_above,
    is_under,
    parent_of,
)
from saltpan.housekeeping._rights import User
from saltpan.pool import Pool
from saltpan.snapshot import Snapshot

_PURGED = "its owner has purged it from the snapshot"


def back_up(
    pool: Pool,
    name: str,
    path: str | os.PathLike[str],
    *,
    snapshot: str | None = None,
    since: str | os.PathLike[str] | None = None,
    # Off by default, since one process must publish. It spreads the work over machines. Use it in
    # all but one of the processes that make the same call. See journal/parallel-export.md.
    helper: bool = False,
    jobs: int | None = None,
) -> list[str]:
    """Copy the array or the group `name`, or with "" all, at one version into a new folder.

    Each array becomes a `.npy` file. A manifest has the groups, and the arrays' names, attributes,
    fill values, permissions and checksums. Scratch arrays are left out. The folder appears once it
    is synced, and only its owner can read it. Returns the arrays' names.

    With `since`, an earlier backup's folder, arrays that have not changed share its files by hard
    links, once their checksums are right. Either backup can be restored or deleted without the
    other. `helper` and `jobs` are as for `saltpan.transfer.export_dataset`.

    `path` may be `s3://BUCKET/PREFIX`, with neither `since` nor helpers. The manifest comes last.

    An array that cannot be saved, or is another user's and private, or vast and hardly written,
    does not stop the rest: the folder appears without it, and then `OSError` names it. The same
    goes for one that has been purged from the snapshot. Under a `name`, the caller's own lost bytes
    raise `RangeLost` instead. So do anyone's if all the arrays have one owner, and then no folder
    appears.
    """
    target, name = _s3.located(path), name.strip("/")
    jobs, command = _crew.checked_jobs(pool, jobs), (pool.id, name, target.name, snapshot, "backup")
    if helper:
        if isinstance(target, _s3.S3Path):
            raise _crew.NoLeader(is_on_s3=True)
        if not _crew.help_leader(target, command, jobs, partial(_crew.was_led, target, command)):
            raise _crew.NoLeader
        return []
    if isinstance(target, Path) and target.exists():
        raise FileExistsError(f"{str(target)!r} exists; a backup goes into a new folder")
    earlier = None if since is None else _earlier(pool, _s3.located(since), target)
    closed: dict[str, bool] = {}
    with (
        _readable(pool, name, closed) if snapshot is None else pool.open_snapshot(snapshot) as fixed
    ):
        arrays = [each for each in fixed.under(name) if not each.scratch]
        for array in arrays:
            array._check_has_all_rows()
        _warn_of_clones(arrays)
        saved = {each.name: SavedArray.of(each._describe()) for each in arrays}
        groups = {
            at: SavedGroup.in_snapshot(it, fixed)
            for at, it in fixed.groups.items()
            if is_under(at, name)
        }
        above, known = (
            groups_above([*saved, *groups]) - groups.keys(),
            fixed._ancestors | fixed.groups,
        )
        ancestors = {
            at: SavedGroup.in_snapshot(known[at], fixed).bare()
            for at in sorted(above & known.keys())
        }
        live, changed_hands, deleted = _live(pool, name), list[str](), list[str]()
        source = FromSnapshot(pool, fixed)
        if snapshot is not None:
            present = live.arrays if live else {}
            closed |= _passed_over(fixed, live, name) if live else {}
            saved, given_arrays, deleted = _copy_rights.as_closed_as_now(source, saved, present)
            every, given_groups, _ = _copy_rights.as_closed_as_now(source, ancestors | groups, {})
            groups, ancestors = ({at: every[at] for at in it} for it in (groups, ancestors))
            changed_hands = given_arrays + given_groups
        scratch = {it.name for it in fixed.under(name) if it.scratch} | {
            *filter(closed.get, closed)
        }
        lacking = dict.fromkeys(
            sorted(closed.keys() - scratch - fixed.keys()), "you may not read it"
        )
        lacking |= dict.fromkeys(fixed._purged_under(name), _PURGED)
        outside = _labels.outside({**saved, **groups}, live) if live else []
        labels = _label_digests.take(pool, outside, fixed.version)
        job_names = [] if name else _job_names.take(pool)
        with _publishing(target, command, fixed.version) as (hidden, prefix):
            with _crew.leading(hidden, command, jobs) as crew:
                files, left_out, lost = _fair_backup.save_all(
                    arrays,
                    partial(_save, fixed, source, crew=crew, earlier=earlier, prefix=prefix),
                    hidden,
                    manifest_bytes=_manifest.most_bytes(
                        [*saved.values(), *groups.values(), *ancestors.values()],
                        [
                            *lacking,
                            *scratch,
                            *labels,
                            *changed_hands,
                            *deleted,
                            *job_names,
                            *(
                                it.name
                                for it in arrays
                                if it.dims is not None and not it.written_bytes
                            ),
                        ],
                    ),
                    is_named=bool(name),
                )
            left_out |= lacking
            saved = {at: each for at, each in saved.items() if at in files}
            manifest = _manifest.Manifest(
                pool.id,
                fixed.version,
                saved,
                groups,
                ancestors,
                files,
                [*left_out],
                sorted(scratch),
                [at for at in saved if _written.is_unwritten(fixed[at])],
                labels,
                changed_hands,
                deleted,
                job_names,
            )
            _manifest.write(hidden, manifest)
    if left_out:
        problem = f"{str(target)!r} has all but {_fair_backup.describe(left_out)}"
        if lost:
            raise RangeLost(problem, lost.array, lost.bytes.start, lost.bytes.stop)
        raise OSError(problem)
    return [*saved]


def _earlier(pool: Pool, since: _s3.Location, target: _s3.Location) -> EarlierBackup:
    if isinstance(since, _s3.S3Path) or isinstance(target, _s3.S3Path):
        raise ValueError("S3 has no hard links, so backups cannot share files; leave `--since` out")
    return EarlierBackup(pool, since, target.parent)


@contextlib.contextmanager
def _publishing(
    target: _s3.Location, command: object, version: int
) -> Iterator[tuple[Path, _s3.NewPrefix | None]]:
    """A folder whose files appear at `target` if the block succeeds, and on S3 their prefix."""
    if isinstance(target, _s3.S3Path):
        with _s3.new_prefix(target) as prefix:
            yield prefix.last, prefix
        return
    with _unfinished.folder_for(target) as hidden:
        yield hidden, None
        _crew.mark(hidden, command, version)
        for each in (*hidden.iterdir(), hidden):
            _sync(each)
        _sync(hidden.rename(target).parent)


def _warn_of_clones(arrays: list[Array]) -> None:
    if clones := [each for each in arrays if each.shared_bytes]:
        size = format_bytes(sum(each.shared_bytes for each in clones))
        warnings.warn(
            f"{clones[0].name!r} is a clone ({len(clones)} in all), which a backup holds in full; "
            f"restoring them takes {size} more flash and quota than they do now",
            stacklevel=3,
        )


def _passed_over(fixed: Snapshot, live: Live, name: str) -> dict[str, bool]:
    """The arrays of a snapshot's groups that were closed to its maker, and which are scratch."""

    def was_there(array: _native.ArrayInfo) -> bool:
        then, now = (it.groups.get(parent_of(array.name)) for it in (fixed, live))
        return bool(then and now and then.id == now.id) and array.placed_at <= fixed.version

    lacking = (it for at, it in live.arrays.items() if is_under(at, name) and at not in fixed)
    return {it.name: it.scratch for it in lacking if was_there(it)}


def _live(pool: Pool, name: str) -> Live | None:
    try:
        return Live(pool, name.partition("/")[0])
    except InDoubt:  # A doubt about other names must not stop the backup.
        return None


def _save(
    fixed: Snapshot,
    source: FromSnapshot,
    array: Array,
    file: Path,
    crew: _crew.Crew,
    earlier: EarlierBackup | None,
    prefix: _s3.NewPrefix | None,
) -> _npy_files.Stored:
    """A version that was purged meanwhile is not worth another try."""
    try:
        if not (stored := earlier.link(array, file, crew) if earlier else None):
            save = partial(_npy_files.send, prefix=prefix) if prefix else _npy_files.save
            stored = replace(save(array, file, crew), changed=last_change(array))
        return replace(stored, keys=_receipt_files.save(source.receipts(array.name), file))
    except Unavailable as error:
        if fixed.name and array.name in fixed.pool._connection().purged_from(fixed.name):
            raise NotFound(_PURGED) from error
        raise


def _readable(pool: Pool, name: str, closed: dict[str, bool]) -> Snapshot:
    """The newest version, less the private arrays of others. `closed` gets whether each is scratch.

    If none of the arrays is the caller's own, it raises `PermissionDenied` for those instead.
    """
    user = User.calling()
    if _access.is_operator(pool) or all(
        each.owner != user.uid for each in pool._arrays(name, with_attrs=False)
    ):
        return pool.snapshot(name)

    def is_wanted(info: _native.ArrayInfo) -> bool:
        if info.owner == user.uid or user.has(_access.READ, info):
            return True
        closed[info.name] = info.scratch
        return False

    return pool._snapshot(name, is_wanted)


def _sync(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
