"""Shortening a dataset, going back to a snapshot, and backing up to files."""

import contextlib
import hashlib
import json
import math
import os
import shutil
import time
import warnings
import zlib
from collections.abc import Callable, Container, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from itertools import compress, islice, pairwise
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import numpy as np
from numpy.lib import format as npy

from saltpan import _backups, _dataset, _group_attrs, _owners, _relabelling, _staging
from saltpan._encoding import has_descr
from saltpan._indexing import slabs
from saltpan._revision import Revision
from saltpan.array import Array
from saltpan.errors import AlreadyExists, NoSpace, NotFound, PermissionDenied, RangeLost
from saltpan.pool import Pool

__all__ = ["back_up", "restore_backup", "restore_snapshot", "truncate"]

_SLAB_BYTES = 4 << 20
"""A backup's checksums depend on this."""
_MANIFEST = "manifest.json"
_DESCRIPTION = ("name", "shape", "dtype", "item_bytes", "attrs", "owner", "group", "mode")
_COMMIT_STEPS, _NAME_STEPS = 16 << 20, 64
"""As in crates/saltpan-directory/src/budget.rs."""
_REQUEST_BYTES = 16 << 20
"""`MAX_FRAME_BYTES` in crates/saltpan-proto/src/local.rs."""
_TOO_LARGE = ("too many separate pieces", "the request is over")
"""In the errors for those two limits."""
_OVER_QUOTA = "their quota"
"""In the error of crates/saltpan-proto/src/share.rs."""
_CHARGE_PAUSES_S = (0.1, 0.2, 0.5, 1, 2, 2)
"""Together they outlast the lease of a silent node, which holds a collection up."""

Slab = tuple[slice, ...]


def truncate(pool: Pool, name: str, length: int, *, along: str | None = None) -> list[str]:
    """Keep only the first `length` rows of an array, or steps of a dataset, in one atomic change.

    For a dataset, `along` names the dimension, which must be the first of each array that has it.
    Returns the names of those arrays.
    """
    if not name.strip("/"):
        raise ValueError(f"name the array or the dataset to cut; {name!r} would be all of them")
    if along is None:
        if name not in pool and pool.list(name):
            raise ValueError(f"{name!r} is a dataset; name its dimension, as in `--along time`")
        pool.open(name).truncate(length)
        return [name]
    with Revision(pool) as revision, _staging.append_lock(pool, name.rstrip("/")) as lock:
        listed = pool._arrays(name, with_attrs=False)
        _owners.warn_of(_owners.strangers(pool, listed))
        arrays = {each.name: Array(pool, each) for each in _owners.without_strangers(pool, listed)}
        dims = {each: array.dims or () for each, array in arrays.items()}
        names = [each for each in dims if along in dims[each]]
        if not names:
            raise NotFound(f"no array under {name!r} has the dimension {along!r}")
        for each in (each for each in names if along in dims[each][1:]):
            raise ValueError(f"{along!r} is not the first axis of {each!r}; write a selection anew")
        indexes = {arrays[each].shape for each in names if each.endswith(f"/{along}")}
        if len(indexes) > 1 or len(_lengths_of(name, [arrays[each] for each in names], along)) > 1:
            raise ValueError(f"a group under {name!r} has a {along!r} of its own; cut each array")
        for array in arrays.values():
            revision.expect(array._id, array.name)
        revision.expect_no_others(name.rstrip("/"), lock.version)
        revision.commit(dict.fromkeys(names, length))
    return names


def _lengths_of(name: str, arrays: Sequence[Array], dim: str) -> set[int]:
    """Of each group's own dimension of that name. Its arrays may have been appended to unevenly."""
    dataset = _dataset.from_arrays(name, arrays, {each.owner for each in arrays})
    own = {f"{at}/{dim}" for at, group in dataset.groups.items() if dim in group.dims}
    own |= {each.path for each in dataset.variables if each.name == dim}
    lengths: dict[str, int] = {}
    for each in dataset.variables:
        home = _dataset.resolve(dim, each.group, own)
        lengths[home] = max(lengths.get(home, 0), each.shape[0])
    return {*lengths.values()}


def restore_snapshot(
    pool: Pool, snapshot: str, prefix: str = "", *, to: str | None = None
) -> list[str]:
    """Put a snapshot's arrays back, all at once, in place of those that have their names now.

    Your own share the snapshot's flash, so no data is copied. Arrays that it lacks stay, and so do
    the present permissions of those that are replaced, if their owner is the same. A group gets its
    old attributes back unless only a part of it is restored. Programs must open the arrays again.
    A scratch array that has lost bytes cannot be copied, so another user's is left out, with a
    warning.

    Args:
        pool: The pool.
        snapshot: The snapshot's name.
        prefix: Only the arrays under this name.
        to: Restore `prefix` under this new name, and replace nothing.

    Returns:
        The names of the restored arrays.
    """
    fixed = pool.open_snapshot(snapshot)
    infos = _owners.to_restore(pool, [old._describe() for old in fixed.under(prefix.rstrip("/"))])
    fixed._warn_of_purged(prefix.rstrip("/"))
    olds = [fixed[info.name] for info in infos]
    names = _new_names(pool, infos, prefix, to, overwrite=not to)
    labels = {name: partial(_relabelling.differs, pool, restored=it) for name, it in fixed.items()}
    lost, left_out = [], set[str]()
    depth = pool._connection().snapshot_depth(fixed.version)
    held = {name: it._describe() for name, it in fixed.items()}
    scope = _group_attrs.Scope(prefix.strip("/"), held, fixed._purged_under(""), depth)
    with _restoring(
        pool,
        infos,
        names,
        labels,
        lambda name: fixed[name]._describe(),
        scope,
        overwrite=not to,
        is_snapshot=True,
        left_out=left_out,
    ) as arrays:
        for old, new, name in zip(olds, arrays, names, strict=True):
            try:
                _reflink(old, new, range(old.size))
            except RangeLost:
                # A copy would show its fill value for what was lost.
                left_out.add(name)
                if not old.scratch or name in pool or len(left_out) == len(names):
                    raise
                continue
            try:
                if name in pool:
                    _check_not_lost(new, name)
            except RangeLost:
                # One lost node does this to a scratch array, which can be computed again.
                if not (old.scratch and pool.open(name).scratch):
                    raise
                lost.append(name)
    if lost:
        what = f"the snapshot has lost bytes of the scratch array {lost[0]!r} ({len(lost)} in all)"
        warnings.warn(f"{what}; compute them again", stacklevel=2)
    if left_out:
        what = f"the snapshot has lost bytes of the scratch array {min(left_out)!r}"
        warnings.warn(f"{what}, so it is left out ({len(left_out)} in all)", stacklevel=2)
    return [name for name in names if name not in left_out]


def back_up(
    pool: Pool,
    name: str,
    path: str | os.PathLike[str],
    *,
    snapshot: str | None = None,
    jobs: int = 4,
) -> list[str]:
    """Copy the arrays under `name`, or with "" all, at one version into a new folder.

    Each becomes a `.npy` file. A manifest has their names, attributes, fill values, permissions and
    checksums. Scratch arrays are left out. The folder appears once it is synced, and only its owner
    can read it. Returns the arrays' names.

    An array that cannot be saved, or is another user's and vast and hardly written, does not stop
    the rest: the folder appears without it, and then `OSError` names it. The same goes for one that
    has been purged from the snapshot. Under a `name`, the caller's own lost bytes raise `RangeLost`
    instead. So do anyone's if all the arrays have one owner, and then no folder appears.
    """
    path, name = Path(path), name.rstrip("/")
    if path.exists():
        raise FileExistsError(f"{str(path)!r} exists; a backup goes into a new folder")
    with pool.snapshot(name) if snapshot is None else pool.open_snapshot(snapshot) as fixed:
        arrays = [each for each in fixed.under(name) if not each.scratch]
        lacking = fixed._purged_under(name)
        groups = _owners.memberships(pool, [each._describe() for each in arrays])
        # By this a restore knows which groups are whole. A snapshot may have had only a part.
        depth = pool._connection().snapshot_depth(fixed.version) if snapshot else 0
        parts = len(name.split("/")) if name else 0
        extent = {} if depth is None else {"depth": max(depth, parts)}

        def save(array: Array, file: Path) -> dict[str, Any]:
            note = {"member_of": groups[array.name]} if array.name in groups else {}
            return _save(array, file, jobs=jobs) | note | extent

        (hidden := path.with_name(f".{path.name}.{os.getpid()}.partial")).mkdir(0o700)
        try:
            entries, left_out, lost = _backups.save_all(arrays, save, hidden, is_named=bool(name))
            left_out |= dict.fromkeys(lacking, "its owner has purged it from the snapshot")
            manifest = {"format": 2, "checksum": _checksum_entries(entries), "arrays": entries}
            manifest |= {"left_out": [*left_out]} if left_out else {}
            (hidden / _MANIFEST).write_text(json.dumps(manifest, indent=1))
            for each in (*hidden.iterdir(), hidden):
                _sync(each)
            _sync(hidden.rename(path).parent)
        finally:
            shutil.rmtree(hidden, ignore_errors=True)
    if left_out:
        problem = f"{str(path)!r} has all but {_backups.describe(left_out)}"
        if lost:
            raise RangeLost(problem, lost.array, lost.bytes.start, lost.bytes.stop)
        raise OSError(problem)
    return [each.name for each in arrays]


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
    jobs: int = 4,
) -> list[str]:
    """Load a backup, into any pool. Its arrays appear together, once their checksums are right.

    They get their old owners if the caller is an operator. With `overwrite` they replace arrays.
    The other arguments are those of `restore_snapshot`.
    """
    with open(Path(path, _MANIFEST), "rb") as listing:
        manifest, author = _read_manifest(listing), os.fstat(listing.fileno()).st_uid
    start = f"{prefix.rstrip('/')}/".lstrip("/")
    entries = [each for each in manifest["arrays"] if f"{each['name']}/".startswith(start)]
    if manifest["format"] not in (1, 2) or not entries:
        raise NotFound(f"{os.fspath(path)} is no backup of this release that has {prefix!r}")
    infos: Any = [SimpleNamespace(**each, id=n, scratch=False) for n, each in enumerate(entries)]
    infos = _owners.to_restore(pool, infos)
    if lacking := [name for name in manifest.get("left_out", ()) if f"{name}/".startswith(start)]:
        warnings.warn(f"this backup lacks {lacking[0]!r} ({len(lacking)} in all)", stacklevel=2)
    names = _new_names(pool, infos, prefix, to, overwrite=overwrite)
    _backups.check_author(pool, author, infos, names)
    differs = partial(_differs_from_backup, pool, Path(path), author)
    labels = {it["name"]: partial(differs, it) for it in manifest["arrays"]}
    depth = entries[0].get("depth")
    held = {it["name"]: SimpleNamespace(**it) for it in manifest["arrays"]}
    scope = _group_attrs.Scope(prefix.strip("/"), held, manifest.get("left_out", ()), depth)
    if _owners.is_operator(pool) and author not in _owners.operators(pool):
        scope.author = author
        for info in infos:
            info.member_of = ()  # Only the user's word.
    saved = {
        it["name"]: SimpleNamespace(id=None, owner=it["owner"], shape=it["shape"])
        for it in manifest["arrays"]
    }
    with _restoring(pool, infos, names, labels, saved.get, scope, overwrite=overwrite) as arrays:
        for info, array in zip(infos, arrays, strict=True):
            with _backups.open_file(Path(path), info.file, author) as file:
                load = partial(_load_slab, array, file, info.offset)
                if _checksum_slabs(array, load, jobs) != info.checksum:
                    raise OSError(f"{file.name}, the backup of {info.name!r}, is damaged")
    return names


def _read_manifest(file: Any) -> Any:
    """It says what the bytes mean, so it has a checksum of its own, from format 2 on."""
    with contextlib.suppress(KeyError, TypeError, ValueError):
        manifest = json.load(file)
        is_unchecked = manifest["format"] == 1 and "checksum" not in manifest
        if is_unchecked or manifest["checksum"] == _checksum_entries(manifest["arrays"]):
            return manifest
    raise OSError(f"{file.name}, the list of the backup's arrays, is damaged")


def _checksum_entries(entries: Sequence[Any]) -> str:
    return hashlib.sha256(json.dumps(entries, sort_keys=True).encode()).hexdigest()


def _new_names(
    pool: Pool, infos: Sequence[Any], prefix: str, to: str | None, *, overwrite: bool
) -> list[str]:
    if to is not None and not to.strip("/"):
        raise ValueError(f"{to!r} is no name to restore under; give one, or leave `--to` out")
    prefix, to = prefix.strip("/"), to and to.rstrip("/")
    names = [each.name for each in infos]
    if to:
        names = [to + name[len(prefix) :] if prefix else f"{to}/{name}" for name in names]
    for name in () if overwrite else filter(pool.__contains__, names):
        raise AlreadyExists(f"{name!r} exists; delete it, or restore under a new name with `--to`")
    return names


@contextlib.contextmanager
def _restoring(
    pool: Pool,
    infos: Sequence[Any],
    names: Sequence[str],
    labels: _relabelling.OldLabels,
    saved: _relabelling.Saved,
    scope: _group_attrs.Scope,
    *,
    overwrite: bool,
    is_snapshot: bool = False,
    left_out: Container[str] = (),
) -> Iterator[list[Array]]:
    """Give an empty array like each of `infos`. If the block succeeds, they take these names.

    Those whose names it has put into `left_out` are dropped.
    """
    with _staging.stage(pool, "restore") as stage:
        _check_fits_a_commit(pool, stage.root, names, overwrite=overwrite)
        arrays = []
        for number, info in enumerate(infos):
            spec = {key: getattr(info, key) for key in ("shape", "dtype", "item_bytes", "attrs")}
            spec |= {
                "name": f"{stage.root}/{number}",
                "scratch": info.scratch,
                "fill": [*info.fill],
            }
            arrays.append(Array(pool, pool._connection().create(json.dumps(spec), 0o600)))
        _relabelling.write_zeros(infos, arrays)
        yield arrays
        kept = [name not in left_out for name in names]
        infos, names = [*compress(infos, kept)], [*compress(names, kept)]
        arrays = [*compress(arrays, kept)]
        with pool.open(stage.lockfile).read().copying() as look:
            checked_at = look.version
        source = labels if names == [info.name for info in infos] else {}
        _relabelling.check(pool, dict(zip(names, arrays, strict=True)), source, saved)
        for outer in _relabelling.check_restored(pool, infos, names, arrays, labels):
            stage.revision.expect(outer.id, outer.name, entry=checked_at)
        # Without `overwrite`, the attributes that are there must stay too.
        is_in_place = overwrite and names == [info.name for info in infos]
        described = [SimpleNamespace(**vars(it) | {"saved": scope.names}) for it in infos]
        copies = dict(zip(names, arrays, strict=True))
        olds = dict(zip(names, described, strict=True))
        unchanged = _group_attrs.settle(
            pool, stage.revision, copies, olds, scope if is_in_place else None, checked_at
        )
        present = {
            name: pool._connection().open(name) for name in names if overwrite and name in pool
        }
        sources = _as_closed_as_now(pool, infos) if is_snapshot else infos
        for array, name, info in zip(arrays, names, sources, strict=True):
            # Anyone can take the name of an array that was deleted.
            model = present.get(name, info)
            is_trusted = model.owner in (info.owner, os.geteuid())
            _staging.copy_access(pool, array.name, [model if is_trusted else info])
            stage.revision.rename(array._id, array.name, name)
        groups = {name.rpartition("/")[0] for name in present} - {""}
        homes = {name.rpartition("/")[0] for name in names if is_in_place} - {""}
        beside = (_owners.members(pool, group) for group in groups | homes | {*unchanged})
        newer = sorted({each.name for listed in beside for each in listed} - set(names))
        for group in groups:
            stage.revision.expect_no_others(group, checked_at)
        stage.revision.replace(present.values())
        try:
            _commit_once_charged(stage.revision, is_snapshot and overwrite)
        except ValueError as error:
            if any(words in str(error) for words in _TOO_LARGE):
                raise _too_many(names) from error
            raise
    if newer:
        advice = "they may no longer fit the restored coordinates"
        advice += f", and {unchanged[0]!r} keeps its present attributes" if unchanged else ""
        warnings.warn(f"{', '.join(newer[:10])} stayed as they were; {advice}", stacklevel=4)


def _commit_once_charged(revision: Revision, may_wait: bool) -> None:
    """A quota counts once what the snapshot pays for, but it is charged only by a collection."""
    for pause_s in _CHARGE_PAUSES_S if may_wait else ():
        try:
            return revision.commit()
        except NoSpace as error:
            if _OVER_QUOTA not in str(error):
                raise
        time.sleep(pause_s)
    revision.commit()


def _check_fits_a_commit(pool: Pool, root: str, names: Sequence[str], *, overwrite: bool) -> None:
    """Raise before hours of copying if the commit is sure to be turned down."""

    def fits(replaced: Sequence[str]) -> bool:
        # The commit names what it takes away twice: it expects that too.
        taken = [*(f"{root}/{number}" for number in range(len(names))), *replaced]
        sizes = [len(name.encode()) for name in (*names, *taken, *taken)]
        steps = sum(_NAME_STEPS + size // 4 for size in sizes) + len(taken) * _NAME_STEPS // 4
        return steps <= _COMMIT_STEPS and sum(sizes) <= _REQUEST_BYTES

    if overwrite and fits(names):  # Whichever of them exist.
        return
    if not fits([]) or (overwrite and not fits([name for name in names if name in pool])):
        raise _too_many(names)


def _too_many(names: Sequence[str]) -> ValueError:
    return ValueError(
        f"{len(names)} arrays are too many to restore in one commit, so nothing was changed; "
        "restore each dataset by its name"
    )


def _as_closed_as_now(pool: Pool, infos: Sequence[Any]) -> list[Any]:
    """Closing an array closes its snapshots, so a copy of one must not be more open than it is."""

    def narrowed(info: Any, now: tuple[int, int, int] | None) -> Any:
        # If the pool has let the array go meanwhile, nothing tells who may read it.
        _, group, mode = now or (info.owner, info.group, 0)
        anyone = mode & mode >> 3 & 0o7
        allowed = mode if group == info.group else anyone << 3 | anyone
        return SimpleNamespace(
            owner=info.owner, group=info.group, mode=info.mode & (allowed | 0o700)
        )

    accesses = pool._connection().accesses([info.id for info in infos])
    return [narrowed(info, now) for info, now in zip(infos, accesses, strict=True)]


def _check_not_lost(copy: Array, name: str) -> None:
    """A reflink shares its source's losses, and must not take the place of sound bytes."""
    try:
        with copy.read().copying():
            pass
    except RangeLost as error:
        raise RangeLost(
            f"the snapshot has lost bytes of {name!r}, so nothing was changed; "
            "to save the rest, restore under a new name with `--to`",
            name,
            error.bytes.start,
            error.bytes.stop,
        ) from error


def _differs_from_backup(
    pool: Pool, folder: Path, author: int, entry: Mapping[str, Any], name: str
) -> bool:
    """As `_relabelling.differs`, by a manifest's entry."""

    def checksum(slab: Slab, _start: int) -> int:
        return zlib.crc32(present[(*slab, ...)].tobytes())

    def has_other_bytes(shape: tuple[int, ...]) -> bool:
        if list(present.shape) == entry["shape"]:
            return bool(_checksum_slabs(present, checksum, 1) != entry["checksum"])
        with _backups.open_file(folder, entry["file"], author) as file:
            file.seek(entry["offset"])
            parts = slabs(shape, present.dtype.itemsize, _SLAB_BYTES)
            return any((it := present[part].tobytes()) != file.read(len(it)) for part in parts)

    try:
        present = pool.open(name)
        shape = _relabelling.shared_rows(present.shape, entry["shape"])
        return shape is not None and (
            present._describe().dtype != entry["dtype"]
            or _relabelling.differs_in_meaning(present, entry["attrs"])
            or has_other_bytes(shape)
        )
    except (FileNotFoundError, NotFound, PermissionDenied, RangeLost):
        return False


def _reflink(old: Array, new: Array, elements: range, depth: int = 0) -> None:
    """One change maps only so many pieces. What is still too many in parts is copied instead.

    So is another user's array.
    """
    start, end = (each * old.dtype.itemsize for each in (elements.start, elements.stop))
    try:
        source = {"source": old._id, "version": old.version, "bytes": {"start": start, "end": end}}
        new._client._change("Reflink", name=new.name, **source)
    except (PermissionDenied, ValueError) as error:
        if depth < 2 and not isinstance(error, PermissionDenied):
            cuts = {elements.start + len(elements) * part // 16 for part in range(17)}
            for first, last in pairwise(sorted(cuts)):
                _reflink(old, new, range(first, last), depth + 1)
            return
        step = max(_SLAB_BYTES // old.dtype.itemsize, 1)
        with old.read().copying() as reader, new.write().copying() as writer:
            for at in elements[::step]:
                reader.read_into(
                    piece := np.empty(min(step, elements.stop - at), old.dtype), start=at
                )
                writer.write_from(piece, start=at)


def _save(array: Array, path: Path, jobs: int) -> dict[str, Any]:
    """Returns its entry in the manifest. Zeros stay holes in the file."""
    dtype = array.dtype if has_descr(array.dtype) else np.dtype((np.void, array.dtype.itemsize))
    try:
        offset, info = (
            npy.open_memmap(path, "w+", dtype, array.shape).offset,
            array._describe(),
        )
    except (ArithmeticError, OSError) as error:
        raise _backups.NoFileError(f"cannot make a file for {array!r} ({error})") from None

    def save(slab: Slab, start: int) -> int:
        data = array[(*slab, ...)].reshape(-1).view("u1")
        done = 0 if data.any() else len(data)
        while done < len(data):
            done += os.pwrite(file.fileno(), data[done:].data, offset + start + done)
        return zlib.crc32(data.data)

    with open(path, "r+b") as file:
        checksum = _checksum_slabs(array, save, jobs)
    entry = {key: getattr(info, key) for key in _DESCRIPTION}
    return entry | {"fill": [*info.fill], "file": path.name, "offset": offset, "checksum": checksum}


def _load_slab(array: Array, file: Any, offset: int, slab: Slab, start: int) -> int:
    shape = [part.stop - part.start for part in slab] + list(array.shape[len(slab) :])
    size = math.prod(shape) * array.dtype.itemsize
    data = os.pread(file.fileno(), size, offset + start)
    if len(data) == size and data != array._fill.ljust(array.dtype.itemsize, b"\0") * math.prod(
        shape
    ):
        array[(*slab, ...)] = np.frombuffer(data, array.dtype).reshape(shape)
    return zlib.crc32(data)


def _checksum_slabs(array: Array, copy: Callable[[Slab, int], int], jobs: int) -> str:
    """Call `copy` with each slab and its offset, in threads, and digest the CRCs it returns."""
    shape, digest = array.shape, hashlib.sha256()
    strides = [math.prod(shape[axis + 1 :]) * array.dtype.itemsize for axis in range(len(shape))]

    def run(slab: Slab) -> int:
        return copy(slab, sum(part.start * n for part, n in zip(slab, strides, strict=False)))

    rest = slabs(shape, array.dtype.itemsize, _SLAB_BYTES)
    with ThreadPoolExecutor(jobs) as threads:
        while crcs := list(threads.map(run, islice(rest, 64 * jobs))):
            digest.update(np.array(crcs, "<u4").tobytes())
    return digest.hexdigest()


def _sync(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
