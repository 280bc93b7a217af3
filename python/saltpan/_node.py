"""What arrays and groups have in common: a name, attributes and permissions."""

from __future__ import annotations

import contextlib
import grp
import pwd
import weakref
from collections.abc import Mapping
from datetime import UTC, datetime
from types import SimpleNamespace
from typing import Any, ClassVar, Generic, TypeVar, cast

from saltpan import _encoding, _native
from saltpan._access import checked_mode
from saltpan._client import Client
from saltpan._revision import Revision
from saltpan._submitted import keep_while_submitted
from saltpan._unsaved import NOTHING_MISSED, Missed
from saltpan.attributes import Attributes, Edit, note_changes
from saltpan.errors import Conflict, NotFound

InfoT = TypeVar("InfoT", _native.ArrayInfo, _native.GroupInfo)


class Pin:
    """A version that a snapshot's arrays share, and what keeps it, if the snapshot has no name.

    Attributes:
        place: After how many loops a job took it, if a restart must find the same bytes in it.
        nodes: Its arrays and groups by name, if it has a place.
        missed: What it lacks of the job's unsaved steps.
    """

    def __init__(
        self, version: int, held: _native.Pin | None = None, missed: Missed = NOTHING_MISSED
    ) -> None:
        self.version = version
        self.held: _native.Pin | list[_native.Pin] | None = held
        self.missed = missed
        self.place = _native.note_pin(version) if held else None
        self.nodes: dict[str, _native.ArrayInfo | _native.GroupInfo] = {}

    def add(self, info: _native.ArrayInfo | _native.GroupInfo) -> None:
        """The program has this array or group at this version."""
        if self.place is not None:
            self.nodes[info.name] = info
            watched_pins.add(self)

    def __reduce__(self) -> tuple[Any, ...]:
        if self.held:
            keep_while_submitted(self)
        return _kept_elsewhere, (self.version, self.place, self.missed)


watched_pins: weakref.WeakSet[Pin] = weakref.WeakSet()


def _kept_elsewhere(version: int, place: int | None = None, missed: Missed = NOTHING_MISSED) -> Pin:
    """A copy of a pin, whose reads a job watches as it does the original's."""
    pin = Pin(version, None, missed)
    pin.place = place
    if place is not None:
        _native.note_pin(version)
    return pin


class Node(Generic[InfoT]):
    """An entry of the catalog, live or as a snapshot has it."""

    _KIND: ClassVar[str]
    _OPENER: ClassVar[str]
    """The method of `Pool` that opens one."""
    _MOST_MODE: ClassVar[int] = 0o777

    def __init__(self, pool: Client, info: InfoT, pin: Pin | None = None) -> None:
        self._client = pool
        self.name: str = info.name
        self._id: int = info.id
        self._pin = pin
        self._frozen: InfoT | None = None if pin is None else picklable(info)
        self._join_pin()

    def __setstate__(self, state: dict[str, Any]) -> None:
        vars(self).update(state)
        self._join_pin()

    def _join_pin(self) -> None:
        if self._pin and self._frozen:
            self._pin.add(self._frozen)

    @property
    def pool(self) -> Any:
        """The `Pool` that it is in."""
        return self._client

    @property
    def version(self) -> int | None:
        """The version that it is fixed at, if it came from a snapshot."""
        return None if self._pin is None else self._pin.version

    @property
    def modified(self) -> datetime:
        """When it was last written, or else made, to the second."""
        return datetime.fromtimestamp(self._describe().modified_s, UTC)

    @property
    def attrs(self) -> Attributes:
        """Its attributes: `temp.attrs["units"] = "K"` is saved at once, for everyone."""
        values = _encoding.decode_attrs(self._describe().attrs)
        place = self._pin.place if self._pin else None
        return Attributes(values, self._edit_attrs, (self._id, self.name), place)

    @attrs.setter
    def attrs(self, values: Mapping[str, Any]) -> None:
        def replace(old: dict[str, Any]) -> None:
            old.clear()
            old.update(values)

        self._edit_attrs(replace)

    @property
    def owner(self) -> int:
        """Its owner's user id."""
        return self._describe().owner

    @property
    def group(self) -> int:
        """The id of its Unix group."""
        return self._describe().group

    @property
    def mode(self) -> int:
        """Who may read and write it, as for a file: `0o640`."""
        return self._describe().mode

    def chmod(self, mode: int) -> None:
        """Change who may read and write it."""
        self._set_access(mode=checked_mode(mode, self._MOST_MODE))

    def chown(self, owner: int | str | None = None, group: int | str | None = None) -> None:
        """Change its owner, which only an operator may do, or its Unix group."""
        try:
            uid = pwd.getpwnam(owner).pw_uid if isinstance(owner, str) else owner
            gid = grp.getgrnam(group).gr_gid if isinstance(group, str) else group
        except KeyError as error:
            raise ValueError(f"no such user or group: {error}") from None
        self._set_access(owner=uid, group=gid)

    def _look_up(self) -> InfoT:
        """Whatever of its kind has its name now."""
        raise NotImplementedError

    def _describe(self) -> InfoT:
        if self._frozen is not None:
            return self._frozen
        info = self._look_up()
        if info.id != self._id:
            raise NotFound(f"{self._KIND} {self.name!r} was replaced by another; open it again")
        return info

    def _edit_attrs(self, edit: Edit) -> dict[str, Any]:
        """Tries again if someone else changed them in between, so that neither change is lost."""
        self._check_live()
        while True:
            old, revision = self._describe().attrs, Revision(self._client)
            edit(values := _encoding.decode_attrs(old))
            revision.expect(self._id, self.name)
            revision.set_attrs(self.name, new := _encoding.encode_attrs(values), replacing=old)
            with contextlib.suppress(Conflict):
                revision.commit()
                note_changes((self._id, self.name), old, new)
                return _encoding.decode_attrs(new)

    def _set_access(self, **access: int | None) -> None:
        revision = Revision(self._client)
        revision.expect(self._id, self._live_name())
        revision.set_access(self.name, **access)
        revision.commit()

    def _live_name(self) -> str:
        """Its name. Raises `NotFound` if another has it."""
        self._check_live()
        self._describe()
        return self.name

    def _check_live(self) -> None:
        if self._pin is not None:
            opener = f"pool.{self._OPENER}({self.name!r})"
            raise ValueError(f"a snapshot never changes; use {opener} instead")


def picklable(info: InfoT) -> InfoT:
    """A copy of a description that can be pickled."""
    fields = {name: getattr(info, name) for name in dir(info) if not name.startswith("_")}
    return cast(InfoT, SimpleNamespace(**fields))
