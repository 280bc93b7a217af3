"""A group of arrays."""

from __future__ import annotations

from saltpan import _encoding, _html, _native
from saltpan._access import STICKY
from saltpan._node import Node
from saltpan._restarts.listings import note_names
from saltpan.errors import Error


class Group(Node[_native.GroupInfo]):
    """A node of the pool's tree of names, from `Pool.create_group` or `Pool.open_group`.

    A group and all that is under it are a dataset, and its `attrs` are the global attributes.

    Its mode says who may add, remove and rename its children, and edit its attributes. Each array's
    own mode guards its values. What is made in a group that others may write gets the group's Unix
    group and mode. With the sticky bit, as in `0o1777`, it is a folder like `/tmp` instead: users
    make what they like there, and remove only their own.

    It can be shared between threads, and pickled.

    A folder whose children have several owners is no dataset: opening or exporting it raises
    `PermissionDenied`. A group's read and execute bits guard nothing. A shared group of another
    user opens your new arrays only to a Unix group that you are in, and to the world no further
    than your umask. Moving a group to another parent also takes owning it, or its own write bit if
    it is not sticky.

    Attributes:
        name: Its name when it was opened.
    """

    _KIND, _OPENER, _MOST_MODE = "group", "open_group", STICKY | 0o777

    @property
    def children(self) -> list[str]:
        """The full names of the arrays and groups directly in it, in the order of their arrival."""
        if self._pin is not None:
            raise ValueError("this group is a snapshot's; list the snapshot instead")
        listing = self._client._connection().list_tree(self._live_name(), False)
        nodes = [(it.position, it.name) for each in (listing.arrays, listing.groups) for it in each]
        names = [name for _, name in sorted(nodes) if name.rpartition("/")[0] == self.name]
        return note_names(self._client._connection(), self.name, names)

    def __repr__(self) -> str:
        note = "" if self.version is None else f" at version {self.version}"
        return f"<saltpan.Group {self.name!r}{note}>"

    def _repr_html_(self) -> str | None:
        try:
            info = self._describe()
            arrays = () if self._pin else self._client._connection().list(self.name, False)
        except Error:
            return None
        return _html.group(info, _encoding.decode_attrs(info.attrs), arrays)

    def _look_up(self) -> _native.GroupInfo:
        return self._client._connection().open_group(self.name)
