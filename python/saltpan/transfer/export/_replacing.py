"""Giving exported files their names.

The old ones are deleted last, once the new ones and their names are synced.
"""

import contextlib
import ctypes
import errno
import itertools
import os
import shutil
import stat
import tempfile
from collections.abc import Callable, Collection, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from saltpan import _unfinished

_AT_FDCWD, _RENAME_NOREPLACE, _RENAME_EXCHANGE = -100, 1, 2
_C = ctypes.CDLL(None, use_errno=True)


@contextlib.contextmanager
def replacing(path: Path, find_old: Callable[[], Collection[Path]]) -> Iterator[Path]:
    """Give a hidden folder beside `path`. If the block succeeds, its files move out of it.

    `find_old` says what they replace, or raises. It is asked again after the block, which may take
    hours. Nothing else is replaced.
    """
    find_old()
    with _unfinished.folder_for(path) as hidden, contextlib.ExitStack() as before_removal:
        before_removal.callback(_sync, path.parent)  # After a swap, `hidden` has the old store.
        yield hidden
        files = sorted(hidden.iterdir())
        for file in files:
            _sync_tree(file)
        old = sorted(find_old())
        targets = [path.with_name(file.name) for file in files]
        for file, target in zip(files, targets, strict=True) if old else ():
            _copy_access(target if target in old else old[0], file)
        if not (len(old) == 1 and old == targets and _swap(files[0], old[0])):
            _move_in(files, old, path)


def _swap(new: Path, old: Path) -> bool:
    """Replace one file or store in one step, if the file system can."""
    if new.is_file() and old.is_file():
        new.replace(old)
        return True
    return _rename_with(_RENAME_EXCHANGE, new, old)


def _move_in(files: Sequence[Path], old: Sequence[Path], path: Path) -> None:
    """In several steps, so a kill may leave the old ones in a folder, which is not hidden.

    The first of a series leaves first and arrives last. So a series that has it is whole.
    """
    aside = None
    if old:
        aside = Path(tempfile.mkdtemp(prefix=f"{path.name}.replaced-", dir=path.parent))
    moves = [(each, aside / each.name) for each in old] if aside else []
    moves += [(file, path.with_name(file.name)) for file in reversed(files)]
    begun = []
    try:
        for source, target in moves:
            begun.append((source, target))
            _rename_to_free(source, target)
    except BaseException:
        for source, target in reversed(begun):
            if not os.path.lexists(source) and os.path.lexists(target):
                target.rename(source)
        if aside:
            aside.rmdir()
        raise
    if aside:
        _sync(path.parent)
        shutil.rmtree(aside)


def _rename_to_free(source: Path, target: Path) -> None:
    try:
        if _rename_with(_RENAME_NOREPLACE, source, target):
            return
        if source.is_file() and _link(source, target):
            source.unlink()
        elif os.path.lexists(target):
            raise FileExistsError
        else:
            source.replace(target)  # A folder can only replace an empty folder.
    except FileExistsError:
        raise FileExistsError(f"{str(target)!r} was made meanwhile; pick another path") from None


def _link(source: Path, target: Path) -> bool:
    """Says whether the file system allows it."""
    try:
        os.link(source, target)
    except OSError as error:
        if error.errno not in (errno.EPERM, errno.EOPNOTSUPP, errno.ENOSYS):
            raise
        return False
    return True


def _rename_with(flag: int, source: Path, target: Path) -> bool:
    """Says whether the file system has that flag of `renameat2`. NFS and Lustre have none."""
    if not hasattr(_C, "renameat2"):
        return False
    if _C.renameat2(_AT_FDCWD, bytes(source), _AT_FDCWD, bytes(target), flag) == 0:
        return True
    if (code := ctypes.get_errno()) in (errno.EINVAL, errno.ENOSYS, errno.EOPNOTSUPP):
        return False
    raise OSError(code, os.strerror(code), str(target))


def _copy_access(model: Path, file: Path) -> None:
    """Anyone can make a file in a shared folder, so another user's can only narrow the mode."""
    old, new = model.lstat(), file.lstat()
    if stat.S_IFMT(old.st_mode) != stat.S_IFMT(new.st_mode):
        return
    mode = old.st_mode & 0o777
    if old.st_uid == os.geteuid():
        with contextlib.suppress(PermissionError):
            os.chown(file, -1, old.st_gid)
    else:
        mode = (mode | 0o700) & new.st_mode
    if file.lstat().st_gid != old.st_gid:
        mode &= 0o707 | mode << 3
    file.chmod(mode | new.st_mode & stat.S_ISGID)
    _sync(file)


def _sync_tree(path: Path) -> None:
    inner = path.rglob("*")
    with ThreadPoolExecutor() as threads:
        while [*threads.map(_sync, itertools.islice(inner, 1024))]:
            pass
    _sync(path)


def _sync(path: Path) -> None:
    try:
        descriptor = os.open(path, os.O_RDONLY)
    except PermissionError:  # A drop box can be written, and not read.
        os.sync()
        return
    try:
        os.fsync(descriptor)
    except OSError as error:
        if error.errno != errno.EINVAL or not path.is_dir():  # CIFS cannot sync a folder.
            raise
    finally:
        os.close(descriptor)
