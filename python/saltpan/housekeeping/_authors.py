"""Whose word a backup is. An operator does with it no more than that user could."""

import os
from collections.abc import Collection, Iterator
from pathlib import Path
from typing import BinaryIO

from saltpan.errors import PermissionDenied

_MOST_LINKS = 40
"""As many as Linux follows in one path."""


def author_of(manifest: BinaryIO, operators: Collection[int]) -> int:
    """The owner of an open manifest.

    Whoever owns its folder, or a symbolic link on the way to it, has chosen which manifest that is.
    So for an operator they must be that owner too, or an operator.
    """
    author = os.fstat(manifest.fileno()).st_uid
    if os.geteuid() not in operators:
        return author
    opened = Path(os.readlink(f"/proc/self/fd/{manifest.fileno()}"))
    for path, uid in _choosers(Path(manifest.name), opened):
        if uid != author and uid not in operators:
            raise PermissionDenied(
                f"{str(path)!r} belongs to uid {uid}, but leads to a backup of uid {author}; if "
                f"you mean that one, name it as {str(opened.parent)!r}, and give that folder to "
                "its manifest's owner"
            )
    return author


def _choosers(path: Path, opened: Path) -> Iterator[tuple[Path, int]]:
    """Each link on the way to the file that was `opened`, and its folder, with their owners."""
    at, rest, links = Path("/"), [*path.absolute().parts], 0
    while rest and links <= _MOST_LINKS:
        part = rest.pop(0)
        at = at.parent if part == ".." else at / part.replace("//", "/")
        if at.is_symlink():
            yield at, at.lstat().st_uid
            at, rest, links = at.parent, [*at.readlink().parts, *rest], links + 1
    if at != opened:
        raise OSError(f"{str(path)!r} was moved or replaced while it was being opened")
    yield at.parent, at.parent.lstat().st_uid
