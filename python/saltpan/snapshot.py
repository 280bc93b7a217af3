"""Several arrays, fixed at one version."""

from __future__ import annotations

import contextlib
import warnings
from collections.abc import Iterable, Iterator, Mapping
from typing import Any, Self

from saltpan import _html, _native
from saltpan._client import Client
from saltpan._node import Pin, picklable
from saltpan.array import Array
from saltpan.errors import NoSpace, NotFound, PermissionDenied, Unavailable
from saltpan.group import Group


class _NotInSnapshot(NotFound, KeyError):
    """Also a KeyError, as a mapping must raise."""


class Snapshot(Mapping[str, Array]):
    """Read-only arrays at one version, by their full names.

    One from `Pool.create_snapshot` or `Pool.open_snapshot` is kept until it is deleted. One from
    `Pool.snapshot` has no name, and is kept until it is closed, or dropped with all its arrays.

    It can be pickled, as can its arrays. Copies of a nameless one work while the original is kept;
    afterwards they read the right bytes or raise `Unavailable`; `NotFound` for a deleted array.

    Attributes:
        pool: The `Pool` that it is in.
        name: Its name, if it has one.
        version: The version that it shows.
        groups: The groups that it has, by their full names. `open_group` gives one's attributes.
    """

    def __init__(self, pool: Client, name: str | None, pin: Pin, listing: _native.Listing) -> None:
        self.pool: Any = pool
        self.name = name
        self.version = pin.version
        self._pin = pin
        if name is not None and _native.watches_inputs():
            _native.note_input(f"the snapshot {name!a}", pin.version)
        self._arrays = {info.name: Array(pool, info, pin) for info in listing.arrays}
        self.groups = {info.name: picklable(info) for info in listing.groups}
        self._ancestors = {info.name: picklable(info) for info in listing.ancestors}

    def __getitem__(self, name: str) -> Array:
        try:
            return self._arrays[name]
        except KeyError:
            raise _NotInSnapshot(f"the snapshot has no array {name!r}") from None

    def __iter__(self) -> Iterator[str]:
        return iter(self._arrays)

    def __len__(self) -> int:
        return len(self._arrays)

    def open_group(self, name: str) -> Group:
        """The group of this name, as it was."""
        if name not in self.groups:
            raise NotFound(f"the snapshot has no group {name!r}")
        return Group(self.pool, self.groups[name], self._pin)

    def under(self, prefix: str) -> list[Array]:
        """The array `prefix`, or the arrays under it. Raises `NotFound` if it has nothing there."""
        start = f"{prefix}/".lstrip("/")
        found = [array for name, array in self.items() if f"{name}/".startswith(start)]
        if not (found or any(f"{name}/".startswith(start) for name in self.groups)):
            raise NotFound(f"the snapshot has no arrays under {prefix!r}")
        return found

    def close(self) -> None:
        """Let a nameless snapshot's version go."""
        self._pin.held = None

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def _hold(self, arrays: Iterable[Array]) -> None:
        """Keep these arrays' version while they live, even if this named snapshot is deleted.

        Any that cannot be kept are left to the snapshot, and reading one says what is wrong.
        """

        def pins(ids: list[int]) -> list[_native.Pin]:
            try:
                held = self.pool._connection().pin_arrays(ids, self.version)
            except PermissionDenied:
                held = None
            if held or len(ids) < 2:
                return [held] if held else []
            return pins(ids[: len(ids) // 2]) + pins(ids[len(ids) // 2 :])

        # A named snapshot may have more arrays than a node lets one user pin.
        with contextlib.suppress(NoSpace, Unavailable):
            self._pin.held = pins([each._describe().id for each in arrays])

    def _purged_under(self, prefix: str) -> list[str]:
        """The arrays that it had there, until their owners purged them."""
        purged = () if self.name is None else self.pool._connection().purged_from(self.name)
        start = f"{prefix}/".lstrip("/")
        return [each for each in purged if f"{each}/".startswith(start) and each not in self]

    def _warn_of_purged(self, prefix: str) -> None:
        if lacking := self._purged_under(prefix):
            what = f"the snapshot lacks {lacking[0]!r} ({len(lacking)} in all)"
            warnings.warn(f"{what}, which its owner has purged", stacklevel=3)

    def _repr_html_(self) -> str:
        title = f"{self.name or 'nameless'} at version {self.version}"
        return _html.listing("saltpan.Snapshot", title, [it._describe() for it in self.values()])

    def __repr__(self) -> str:
        name = "" if self.name is None else f" {self.name!r}"
        return f"<saltpan.Snapshot{name} at version {self.version}: {', '.join(self)}>"
