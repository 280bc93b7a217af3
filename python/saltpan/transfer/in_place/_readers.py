"""Who may read all the files of an import. Its arrays are to be no more open than they are."""

import os
import stat
import warnings
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path
from typing import NamedTuple

from saltpan._s3 import Location, S3Path
from saltpan.array import Array
from saltpan.errors import PermissionDenied

_ACL = "system.posix_acl_access"


class Readers(NamedTuple):
    """Everyone by default. Where an ACL has a say, nobody is taken to be one."""

    closed: str | None = None
    """A file or a folder that is not open to all."""
    group: int | None = None
    """If there is one, the Unix group that may read all the same."""
    on_s3: str | None = None
    """A source there. Who else may read it cannot be known, so its arrays' owner decides."""
    linking: str | None = None
    """A file that takes values from others. Its writer chooses those, and can change what a path
    leads to at any moment, so only the importer is known to be allowed to read them."""

    @classmethod
    def of(cls, paths: Sequence[Location], linking: str | None = None) -> "Readers":
        """Those of these files and stores."""
        closed, groups = None, set[int | None]()
        for path, is_unknown in _on_the_way([it for it in paths if not isinstance(it, S3Path)]):
            found = os.stat(path)
            bit = 0o1 if stat.S_ISDIR(found.st_mode) else 0o4
            is_for_group = bool(found.st_mode >> 3 & bit) and not (is_unknown or _has_acl(path))
            if not (is_for_group and found.st_mode & bit):
                closed = closed or path
                groups.add(found.st_gid if is_for_group else None)
        on_s3 = next((str(it) for it in paths if isinstance(it, S3Path)), None)
        return cls(closed, groups.pop() if len(groups) == 1 else None, on_s3, linking)

    @property
    def are_all(self) -> bool:
        """Whether everyone may."""
        return self.closed is None and self.on_s3 is None and self.linking is None

    def check(self, arrays: Iterable[Array]) -> None:
        """Raises if one of the arrays that are to get the files' values is more open than they."""
        for each in () if self.are_all else arrays:
            if self.on_s3 and each.mode & 0o044 and each.owner != os.geteuid():
                raise PermissionDenied(
                    f"{each.name!r} is another user's, and open to some who may not read "
                    f"{self.on_s3!r}; let its owner append it"
                )
            if self.linking and (each.mode & 0o044 or each.owner != os.geteuid()):
                raise PermissionDenied(
                    f"{each.name!r} is open to other users, and {self.linking!r} takes values from "
                    "other files, which may be closed to them; name those files, or append a copy "
                    "without `--in-place`"
                )
            is_open = each.mode & 0o004 or (each.mode & 0o040 and each.group != self.group)
            if self.closed and is_open:
                raise PermissionDenied(
                    f"{each.name!r} is open to users who may not read {self.closed!r}; open the "
                    "files to them, or close the dataset with `saltpan chmod`"
                )

    def warn_if_few(self, name: str) -> None:
        """Say why a new dataset is private, if the files' group might expect otherwise."""
        if self.on_s3 or self.linking or self.group is not None:
            why = "it rests on S3" if self.on_s3 else f"{self.closed!r} is not open to all"
            why = f"{self.linking!r} takes values from other files" if self.linking else why
            warnings.warn(
                f"only you may read {name!r}, since {why}; share it with `saltpan chmod`",
                stacklevel=2,
            )


def _on_the_way(paths: Sequence[Path]) -> Iterator[tuple[str, bool]]:
    """Each file, and each folder above one, once. One that cannot be listed comes with True."""
    seen = set[str]()
    for path in paths:
        for real, is_unknown in _files_of(os.path.realpath(path)):
            yield real, is_unknown
            while (real := os.path.dirname(real)) not in seen:
                seen.add(real)
                yield real, False


def _files_of(real: str) -> Iterator[tuple[str, bool]]:
    if os.path.isfile(real):
        yield real, False
    elif os.path.isdir(real):
        if not os.access(real, os.R_OK, effective_ids=True):
            yield real, True  # Its files may yet be read by their names.
            return
        for entry in list(os.scandir(real)):
            yield from _files_of(os.path.realpath(entry) if entry.is_symlink() else entry.path)


def _has_acl(path: str) -> bool:
    try:
        return _ACL in os.listxattr(path)
    except OSError:
        return False
