"""Keeping one user's arrays from stopping the backup of others."""

import contextlib
import errno
import os
from collections import Counter
from collections.abc import Callable, Iterator, Mapping, Sequence
from functools import partial
from pathlib import Path

from saltpan._native import ArrayInfo
from saltpan.array import Array
from saltpan.errors import NotFound, PermissionDenied, RangeLost, Unavailable
from saltpan.housekeeping._npy_files import NoFileError, Stored

# Bytes that are unwritten, or in place, cost their owner nothing, and a backup as much time as any.
UNWRITTEN_BYTES = 16 << 30
_UNWRITTEN_FOR_A_BYTE = 16
_PAGE_BYTES = 4096
_CHUNK_BYTES = 1 << 20
_TRIES = 3

Save = Callable[[Array, Path], Stored]


def written_by_owner(info: ArrayInfo) -> int:
    """The bytes of which only the pool has a copy: on its flash, or in a store of its own."""
    return info.written_bytes - info.external_bytes + info.archived_bytes


def _paid_for(info: ArrayInfo) -> int:
    """The bytes that count towards its owner's quota."""
    return max(0, info.written_bytes - info.external_bytes - info.shared_bytes)


def save_all(
    arrays: Sequence[Array], save: Save, folder: Path, *, manifest_bytes: int, is_named: bool
) -> tuple[dict[str, Stored], dict[str, str], RangeLost | None]:
    """By name, where each array was saved and why the others were left out; and a loss.

    That is given if one of the caller's own arrays, asked for by name, has lost bytes.
    Arrays that were asked for by name, and have one owner, can hold up nobody else's.
    """
    infos = [each._describe() for each in arrays]
    allowed_bytes = Counter(dict.fromkeys({each.owner for each in infos}, UNWRITTEN_BYTES))
    own_bytes = [written_by_owner(it) for it in infos]
    for info in infos:
        allowed_bytes[info.owner] += (_paid_for(info) + info.archived_bytes) * _UNWRITTEN_FOR_A_BYTE
    unwritten_bytes = [it.nbytes - own for it, own in zip(arrays, own_bytes, strict=True)]
    is_one_owners = is_named and len(allowed_bytes) == 1
    needed = {os.geteuid(), *(allowed_bytes if is_one_owners else ())}
    files, left_out, costs, own_loss = {}, {}, {}, None
    for number in sorted(range(len(arrays)), key=unwritten_bytes.__getitem__):
        info = infos[number]
        allowed_bytes[info.owner] -= unwritten_bytes[number]
        if allowed_bytes[info.owner] < 0 and info.owner not in needed:
            how = (
                "rests on files" if info.external_bytes > info.archived_bytes else "hardly written"
            )
            left_out[info.name] = f"it is vast, and {how}; back it up by its own name"
        elif info.owner not in needed or (
            not is_one_owners and _paid_for(info) < info.written_bytes
        ):
            most_bytes = arrays[number].nbytes if info.written_bytes or any(info.fill) else 0
            costs[number] = (_PAGE_BYTES + most_bytes) / (_paid_for(info) + 1)
        else:
            costs[number] = 0
    # A file's header, a fill value and the zeros between scattered bytes take room on the disk, but
    # no quota, and so do bytes in an archive and a clone's. Those that can take most for a byte of
    # quota come last, and get what the manifest leaves.
    spare = folder / "spare"
    if any(costs.values()):
        _keep_room(spare, manifest_bytes)
    for number in sorted(costs, key=costs.__getitem__):
        info, file = infos[number], folder / f"{number}.npy"
        is_needed = info.owner in needed
        try:
            with _if_there_is_room() if costs[number] else contextlib.nullcontext():
                attempt = save if is_one_owners else partial(_through_outages, save)
                files[info.name] = attempt(arrays[number], file)
        except (NoFileError, NotFound, PermissionDenied, RangeLost, ValueError) as error:
            if is_one_owners and not isinstance(error, NoFileError):
                raise
            if is_named and is_needed and isinstance(error, RangeLost):
                own_loss = error
            file.unlink(missing_ok=True)
            left_out[info.name] = str(error)
    spare.unlink(missing_ok=True)
    if left_out and not files:
        raise own_loss or OSError(f"nothing was backed up, because of {describe(left_out)}")
    return files, left_out, own_loss


def _through_outages(save: Save, array: Array, file: Path) -> Stored:
    """Raises `NotFound` if it keeps failing in a pool that answers."""
    for _ in range(_TRIES):
        try:
            return save(array, file)
        except Unavailable as error:
            why = str(error)
        array.pool.list(array.name)  # This waits for the pool, and raises if it stays away.
    raise NotFound(why)


def _keep_room(spare: Path, size: int) -> None:
    with open(spare, "wb") as file:
        for start in range(0, size, _CHUNK_BYTES):
            file.write(os.urandom(min(_CHUNK_BYTES, size - start)))  # A file system may compress.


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
