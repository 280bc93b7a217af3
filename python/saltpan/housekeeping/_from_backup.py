"""Restoring from a folder that `back_up` wrote."""

import os
import warnings
from collections.abc import Collection, Mapping
from dataclasses import replace
from typing import TypeVar

from saltpan import _access, _inheritance
from saltpan._s3 import Location, located
from saltpan.array import Array
from saltpan.errors import InDoubt, NotFound
from saltpan.housekeeping import _job_names, _manifest, _npy_files, _receipt_files, _written
from saltpan.housekeeping._group_records import Choice
from saltpan.housekeeping._label_digests import Digest
from saltpan.housekeeping._records import Access, Saved, SavedArray, accesses_to, is_under
from saltpan.housekeeping._restore import Restore
from saltpan.housekeeping._rights import User
from saltpan.pool import Pool

_Node = TypeVar("_Node", bound=Saved)


def restore_backup(
    pool: Pool,
    path: str | os.PathLike[str],
    prefix: str = "",
    *,
    to: str | None = None,
    # Off by default, since what was written after the backup is lost. It replaces the arrays all at
    # once; there is no gain to measure. Use it to go back to a backup under the same names. See
    # journal/housekeeping.md.
    overwrite: bool = False,
    attributes: Choice | None = None,
    owner: int | str | None = None,
    # It keeps a shared array shared through a rollback; there is no gain to measure. It is off
    # since a replaced array's saved mode may be stale, and reopen values that were closed later.
    # Use it when you know that nobody has closed them. See journal/rights-follow-ids.md.
    keep_modes: bool = False,
    jobs: int = 4,
) -> list[str]:
    """Load a backup, into any pool. All of it appears together, once its checksums are right.

    `path` is its folder, or `s3://BUCKET/PREFIX`.
    Arrays and groups get their old owners if the caller is an operator. With `overwrite` they
    replace arrays, and the attributes of groups. The other arguments are those of
    `restore_snapshot`.
    """
    folder, prefix = located(path), prefix.strip("/")
    operators = _access.operators(pool)
    manifest, uid = _manifest.read(folder, operators)
    if not any(is_under(name, prefix) for name in (*manifest.arrays, *manifest.groups)):
        raise NotFound(f"the backup {os.fspath(path)} has nothing under {prefix!r}")
    disputes = [how for name, how in manifest.disputed.items() if is_under(name, prefix)]
    if disputes and attributes is None:
        raise ValueError(
            "in the release that wrote this backup, a group read differently by which name was "
            f"opened: {' '.join(disputes)} Accept that with `--attributes saved`"
        )
    if lacking := [name for name in manifest.left_out if is_under(name, prefix)]:
        warnings.warn(f"this backup lacks {lacking[0]!r} ({len(lacking)} in all)", stacklevel=2)
    for note in manifest.notes:
        warnings.warn(f"an older release wrote this backup: {note}", stacklevel=2)
    author = User.listed(uid) if os.geteuid() in operators and uid not in operators else None
    source = _FromBackup(pool, folder, manifest, prefix, uid, jobs)
    restore = Restore(
        pool,
        source,
        prefix,
        to,
        overwrite=overwrite,
        attributes=attributes,
        owner=owner,
        keep_modes=keep_modes,
        author=author,
    )

    def mark_jobs(owners: set[int]) -> None:
        """A part of a backup concerns only the jobs of those whose arrays it has."""
        users = owners if prefix else None
        if not {os.geteuid(), uid} <= operators:
            users = {author.uid if author else os.geteuid()}
        _job_names.mark(pool, manifest.jobs if to is None else (), users)

    return restore.run(once_checked=mark_jobs)


class _FromBackup:
    """A `Source`, whose files must belong to the user `uid`."""

    is_in_pool = False
    maker: int | None = None

    def __init__(
        self,
        pool: Pool,
        folder: Location,
        manifest: _manifest.Manifest,
        prefix: str,
        uid: int,
        jobs: int,
    ) -> None:
        self._pool, self._prefix = pool, prefix
        self._folder, self._files, self._uid, self._jobs = folder, manifest.files, uid, jobs

        def known(nodes: dict[str, _Node]) -> dict[str, _Node]:
            """Ids mean nothing in another pool."""
            is_ours = manifest.pool == pool.id
            return nodes if is_ours else {at: replace(it, id=None) for at, it in nodes.items()}

        self.arrays, self.groups = known(manifest.arrays), known(manifest.groups)
        self.ancestors = known(manifest.ancestors)
        self.omitted: Collection[str] | None = (
            None if manifest.scratch is None else {*manifest.left_out, *manifest.scratch}
        )
        self.label_digests: Mapping[str, Digest] = manifest.labels
        self.changed_hands: Collection[str] = {*manifest.changed_hands}
        self._unwritten, self._deleted = {*manifest.unwritten}, {*manifest.deleted}
        self.version = manifest.version if manifest.pool == pool.id else None
        self._saved_pool = manifest.pool

    def fill(self, saved: SavedArray, copy: Array, target: str) -> None:
        if saved.name not in self._unwritten:
            _written.mark_written(saved, copy)
        stored = self._files[saved.name]
        with _npy_files.open_file(self._folder, stored.file, self._uid) as file:
            if (
                _npy_files.load(copy, saved.shape, file, stored.offset, self._jobs)
                != stored.checksum
            ):
                raise OSError(f"{file.name}, the backup of {saved.name!r}, is damaged")
        receipts = _receipt_files.load(stored.keys, self._folder, self._uid)
        _inheritance.hand_on(receipts, copy, saved.mode)

    def has_other_bytes(self, saved: SavedArray, live: Array, shape: tuple[int, ...]) -> bool:
        stored = self._files[saved.name]
        if [*shape] == saved.shape:
            return _npy_files.checksum_of(live, shape) != stored.checksum
        with _npy_files.open_file(self._folder, stored.file, self._uid) as file:
            return _npy_files.has_other_rows(live, shape, file, stored.offset)

    def accesses(self, nodes: list[Saved]) -> list[list[Access]]:
        if self._saved_pool not in (None, self._pool.id):
            return [_of_deleted(it) if it.name in self._deleted else [] for it in nodes]
        found = accesses_to(self._pool, nodes, version := self.version or 0, is_kept=False)
        pairs = [*zip(nodes, found, strict=True)]
        gone = [(it, guards) for it, guards in pairs if not guards and it.name in self.arrays]
        namesakes = self._of_namesakes([it for it, _ in gone], version)
        for (saved, guards), of_namesake in zip(gone, namesakes, strict=True):
            # A backup of release 0.2 names no pool, so its arrays may never have been in this one.
            own = _of_deleted(saved) if self._saved_pool else [Access.of(saved)] * 2
            guards.extend([*own, *of_namesake])
        return found

    def _of_namesakes(self, gone: list[Saved], version: int) -> list[list[Access]]:
        """The pool forgets a deleted array once no snapshot has it, so its name must answer."""
        try:
            arrays = self._pool._connection().list_tree(self._prefix, False).arrays if gone else []
        except InDoubt:
            return [[Access(it.owner, it.group, 0o600)] for it in gone]
        ids = {each.name: each.id for each in arrays}
        namesakes = [replace(it, id=ids.get(it.name)) for it in gone]
        return accesses_to(self._pool, namesakes, version, is_kept=False)


def _of_deleted(saved: Saved) -> list[Access]:
    """What a pool would say of a deleted array that it had kept."""
    then = Access.of(saved)
    return [then._replace(mode=then.mode & 0o700), then]
