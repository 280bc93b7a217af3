"""Sharing the files of an earlier backup, for arrays that have not changed since."""

import os
from dataclasses import replace
from pathlib import Path

from saltpan import _access
from saltpan._crew import Crew
from saltpan.array import Array
from saltpan.housekeeping import _manifest, _npy_files
from saltpan.housekeeping._npy_files import Stored
from saltpan.pool import Pool


def last_change(array: Array) -> tuple[int, int]:
    """Its version and its date. A rebuilt directory can give a version's number again."""
    version: int = array.pool._connection().last_change(array._id, array.version)
    return version, array._describe().modified_s


class EarlierBackup:
    """A backup of the same pool, by the same user, on the same file system as `beside`."""

    def __init__(self, pool: Pool, folder: Path, beside: Path) -> None:
        manifest, uid = _manifest.read(folder, _access.operators(pool))
        problems = {
            "is an older release's, which does not say what has changed": manifest.pool is None,
            "is of another pool": manifest.pool != pool.id,
            "is another user's": uid != os.geteuid(),
            "is on another file system": folder.stat().st_dev != beside.stat().st_dev,
        }
        for problem in filter(problems.get, problems):
            raise ValueError(f"the backup {str(folder)!r} {problem}; leave `--since` out")
        self._folder = folder
        self._files = {it.id: manifest.files[name] for name, it in manifest.arrays.items()}

    def link(self, array: Array, file: Path, crew: Crew) -> Stored | None:
        """Make `file` a hard link to the array's, if that has its present bytes and is sound."""
        stored = self._files.get(array._id)
        if stored is None or stored.changed != last_change(array):
            return None
        array._declare_read()
        try:
            os.link(self._folder / stored.file, file)
        except OSError:
            return None
        is_sound = False
        try:
            is_sound = _npy_files.is_sound(file, stored, array, crew)
        finally:
            if not is_sound:
                file.unlink()
        return replace(stored, file=file.name) if is_sound else None
