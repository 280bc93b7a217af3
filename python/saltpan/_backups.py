"""Keeping one user from stopping the backup of others, or from steering an operator's restore."""

import contextlib
import errno
import json
import os
import pwd
import stat
from collections import Counter
from collections.abc import Callable, Iterator, Mapping, Sequence
from functools import partial
from pathlib import Path
from typing import Any, BinaryIO

from saltpan import _owners
from saltpan.array import Array
from saltpan.errors import NotFound, PermissionDenied, RangeLost, Unavailable
from saltpan.pool import Pool

# Unwritten bytes cost their owner nothing, and cost a backup as much time as any others.
_UNWRITTEN_BYTES = 16 << 30
_UNWRITTEN_FOR_A_BYTE = 16
# The most that a manifest takes for an array apart from its texts, and for a number in a list.
_ENTRY_BYTES, _NUMBER_BYTES = 1024, 32
_PAGE_BYTES = 4096
_TRIES = 3
_VERSION_GONE = "has no version"
"""In the error of crates/saltpan-directory/src/queries/begin.rs."""


class NoFileError(OSError):
    """The file system cannot hold an array."""


def save_all(
    arrays: Sequence[Array], save: Callable[[Array, Path], Any], folder: Path, *, is_named: bool
) -> tuple[list[Any], dict[str, str], RangeLost | None]:
    """What `save` returns for each array, by name why the others were left out, and a loss.

    That is given if one of the caller's own arrays, asked for by name, has lost bytes.
    Arrays that were asked for by name, and have one owner, can hold up nobody else's.
    """
    infos = [each._describe() for each in arrays]
    allowed_bytes = Counter(dict.fromkeys({each.owner for each in infos}, _UNWRITTEN_BYTES))
    for info in infos:
        allowed_bytes[info.owner] += info.written_bytes * _UNWRITTEN_FOR_A_BYTE
    unwritten_bytes = [a.nbytes - it.written_bytes for a, it in zip(arrays, infos, strict=True)]
    is_one_owners = is_named and len(allowed_bytes) == 1
    needed = {os.geteuid(), *(allowed_bytes if is_one_owners else ())}
    entries, left_out, costs, own_loss = {}, {}, {}, None
    for number in sorted(range(len(arrays)), key=unwritten_bytes.__getitem__):
        info = infos[number]
        allowed_bytes[info.owner] -= unwritten_bytes[number]
        if allowed_bytes[info.owner] < 0 and info.owner not in needed:
            left_out[info.name] = "it is vast, and hardly written; back it up by its own name"
        elif info.owner not in needed:
            most_bytes = arrays[number].nbytes if info.written_bytes or any(info.fill) else 0
            costs[number] = (_PAGE_BYTES + most_bytes) / (info.written_bytes + 1)
        else:
            costs[number] = 0
    # A file's header, a fill value and the zeros between scattered bytes take room on the disk, but
    # no quota. Those that can take most for a byte come last, and get what the manifest leaves.
    spare = folder / "spare"
    if any(costs.values()):
        _keep_room_for_manifest(spare, infos)
    for number in sorted(costs, key=costs.__getitem__):
        info, file = infos[number], folder / f"{number}.npy"
        is_needed = info.owner in needed
        try:
            with _if_there_is_room() if costs[number] else contextlib.nullcontext():
                attempt = save if is_needed else partial(_through_outages, save)
                entries[number] = attempt(arrays[number], file)
        except (NoFileError, NotFound, PermissionDenied, RangeLost, ValueError) as error:
            if is_one_owners and not isinstance(error, NoFileError):
                raise
            if is_named and is_needed and isinstance(error, RangeLost):
                own_loss = error
            file.unlink(missing_ok=True)
            left_out[info.name] = str(error)
    spare.unlink(missing_ok=True)
    if left_out and not entries:
        raise own_loss or OSError(f"nothing was backed up, because of {describe(left_out)}")
    return [entries[number] for number in sorted(entries)], left_out, own_loss


def _through_outages(save: Callable[[Array, Path], Any], array: Array, file: Path) -> Any:
    """Raises `NotFound` if that version was purged, or it keeps failing in a pool that answers."""
    for _ in range(_TRIES):
        try:
            return save(array, file)
        except Unavailable as error:
            why = str(error)
        array.pool.list(array.name)  # This waits for the pool, and raises if it stays away.
        if _VERSION_GONE in why:
            break
    raise NotFound(why)


def _keep_room_for_manifest(spare: Path, infos: Sequence[Any]) -> None:
    with open(spare, "wb") as file:
        for info in infos:
            texts = json.dumps([info.name, info.dtype, info.attrs])
            size = _ENTRY_BYTES + len(texts) + _NUMBER_BYTES * (len(info.fill) + len(info.shape))
            file.write(os.urandom(size))  # A file system may compress.


@contextlib.contextmanager
def _if_there_is_room() -> Iterator[None]:
    try:
        yield
    except OSError as error:
        if error.errno not in (errno.EDQUOT, errno.ENOSPC):
            raise
        raise NoFileError("the disk has no room for it, with its unwritten part") from None


def describe(left_out: Mapping[str, str]) -> str:
    """The first few arrays that were left out, each with the reason."""
    shown = [f"{name!r} ({why:.200})" for name, why in [*left_out.items()][:5]]
    return ", ".join(shown) + f", and {len(left_out) - 5} more" * (len(left_out) > 5)


def check_author(pool: Pool, author: int, infos: Sequence[Any], names: Sequence[str]) -> None:
    """An operator does with a manifest no more than the user who owns it could do."""
    if author in {os.geteuid(), *_owners.operators(pool)} or not _owners.is_operator(pool):
        return
    groups = _groups_of(author)
    for info, name in zip(infos, names, strict=True):
        is_taken = name in pool and pool.open(name).owner != author
        if is_taken or info.owner != author or info.group not in groups:
            raise PermissionDenied(
                f"this backup belongs to uid {author}, but {name!r}, or its group, is not theirs; "
                "if you trust the folder, `chown -R` it to yourself"
            )


def open_file(folder: Path, name: str, author: int) -> BinaryIO:
    """A file that a manifest names. It must lie beside it, and be its author's."""
    if "/" not in name:
        file = open(folder / name, "rb", opener=_without_waiting)  # noqa: SIM115
        found = os.fstat(file.fileno())
        if stat.S_ISREG(found.st_mode) and (author == os.geteuid() or found.st_uid == author):
            return file
        file.close()
    raise OSError(f"{name!r} is not one of the files of the backup {str(folder)!r}")


def _without_waiting(path: str, flags: int) -> int:
    return os.open(path, flags | os.O_NONBLOCK)


def _groups_of(uid: int) -> set[int]:
    try:
        user = pwd.getpwuid(uid)
    except KeyError:
        return {uid}
    return set(os.getgrouplist(user.pw_name, user.pw_gid))
