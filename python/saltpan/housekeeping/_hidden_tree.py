"""The arrays and groups of a restore, built under a stage with the names that they are to have."""

import os
from collections.abc import Iterable, Mapping
from typing import Any

from saltpan._revision import Revision
from saltpan._staging import Stage
from saltpan.array import Array
from saltpan.errors import NotFound
from saltpan.housekeeping._group_records import Texts
from saltpan.housekeeping._records import Access, Saved, SavedArray, SavedGroup
from saltpan.pool import Pool

# Small enough that a log entry holds nobody up, and that any array's texts fit in a request too.
_BATCH_EDITS, _BATCH_BYTES = 256, 1 << 20

_Edit = tuple[str, dict[str, Any]]


class HiddenTree:
    """All is private to the caller until `finish`."""

    def __init__(self, pool: Pool, stage: Stage) -> None:
        self._pool, self._root = pool, stage.root
        self._home = pool._connection().open_group(stage.home)
        if self._home.owner != os.geteuid():
            raise NotFound(f"{stage.home!r} was deleted")

    def guard(self, revision: Revision) -> Revision:
        """If the pool deletes the stage as abandoned, a stranger can make another of its name."""
        revision.expect(self._home.id, self._home.name)
        return revision

    def name_of(self, target: str) -> str:
        """The hidden name of what is to be called `target`."""
        return f"{self._root}/{target}"

    def build(self, wanted: Mapping[str, Saved]) -> dict[str, Array]:
        """Make the groups, and empty arrays, in their saved order. Returns the arrays."""
        order = sorted(wanted, key=lambda name: (name.count("/"), wanted[name].position))
        self._edit(self._creation(self.name_of(name), wanted[name]) for name in order)
        start = len(self.name_of(""))
        listed = self._pool._connection().list_tree(self._root, False).arrays
        self._edit([])  # The listing was of the same stage.
        return {info.name[start:]: Array(self._pool, info) for info in listed}

    def finish(self, texts: Mapping[str, Texts], accesses: Mapping[str, Access]) -> None:
        """Give some groups other attributes and layouts, and then give out permissions."""
        edits: list[_Edit] = []
        for name, (attrs, layout) in texts.items():
            edits.append(("SetAttrs", {"name": self.name_of(name), "attrs": attrs}))
            edits.append(("SetLayout", {"name": self.name_of(name), "layout": layout}))
        for name, access in accesses.items():
            edits.append(("SetAccess", {"name": self.name_of(name), **access._asdict()}))
        self._edit(edits)

    @staticmethod
    def _creation(name: str, saved: Saved) -> _Edit:
        if isinstance(saved, SavedGroup):
            texts = {"attrs": saved.attrs, "layout": saved.layout}
            return "CreateGroup", {"name": name, **texts, "mode": 0o700}
        assert isinstance(saved, SavedArray)
        keys = ("shape", "dtype", "item_bytes", "scratch", "attrs", "dims", "storage")
        spec = {key: getattr(saved, key) for key in keys} | {"name": name, "fill": [*saved.fill]}
        return "CreateArray", {"spec": spec, "mode": 0o600}

    def _edit(self, edits: Iterable[_Edit]) -> None:
        batch, count, size = self.guard(Revision(self._pool)), 0, 0
        for kind, fields in edits:
            batch.edit(kind, **fields)
            count, size = count + 1, size + len(repr(fields))
            if count == _BATCH_EDITS or size > _BATCH_BYTES:
                batch.commit()
                batch, count, size = self.guard(Revision(self._pool)), 0, 0
        batch.commit()
