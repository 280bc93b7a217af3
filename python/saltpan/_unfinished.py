"""The hidden folder in which a backup or an export is written, and removing those of killed ones.

Beside `.NAME.X.partial` lies `.NAME.X.saltpan-lock`, which its writer keeps locked.
"""

import contextlib
import fcntl
import os
import shutil
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

_LOCK, _FOLDER, _REMOVED = ".saltpan-lock", ".partial", ".removed"
_IDLE_S = 12 * 3600
"""Some file systems keep locks to one machine, so another name's folder must also be this idle."""


@contextlib.contextmanager
def folder_for(path: Path) -> Iterator[Path]:
    """A new private folder beside `path`. It is removed afterwards, unless it has been renamed."""
    for lock in path.parent.glob(f".*{_LOCK}"):
        with contextlib.suppress(OSError):
            _remove_if_abandoned(lock, path.name)
    descriptor, name = tempfile.mkstemp(_LOCK, f".{path.name}.", path.parent)
    folder = Path(name).with_suffix(_FOLDER)
    try:
        with contextlib.suppress(OSError):  # Where nobody can lock, nobody removes it either.
            fcntl.flock(descriptor, fcntl.LOCK_EX)
        folder.mkdir(0o700)
        yield folder
    finally:
        shutil.rmtree(folder, ignore_errors=True)
        os.close(descriptor)
        Path(name).unlink(missing_ok=True)


def _remove_if_abandoned(lock: Path, target: str) -> None:
    if lock.lstat().st_uid != os.geteuid():
        return
    folder, removed = lock.with_suffix(_FOLDER), lock.with_suffix(_REMOVED)
    with open(os.open(lock, os.O_RDWR | os.O_NOFOLLOW), "rb") as opened:
        fcntl.flock(opened, fcntl.LOCK_EX | fcntl.LOCK_NB)
        idle_s = time.time() - max(it.lstat().st_mtime for it in (lock, *folder.glob("*")))
        if lock.stem.rpartition(".")[0] != f".{target}" and idle_s < _IDLE_S:
            return
        # A writer that lives after all must not publish a folder that is half removed.
        with contextlib.suppress(FileNotFoundError):
            if folder.lstat().st_uid == os.geteuid():
                folder.rename(removed)
        with contextlib.suppress(FileNotFoundError):
            if removed.lstat().st_uid == os.geteuid():
                shutil.rmtree(removed)
        lock.unlink()
