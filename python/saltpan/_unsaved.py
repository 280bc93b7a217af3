"""What a snapshot or a pickled array lacks of a job's unsaved steps.

The node refuses a job's own reads of such steps, but only until the save, and only to processes
that it knows to be the job's. A snapshot outlives the save, and a pickle may go to any process. So
both remember what was unsaved when they were made.
"""

from __future__ import annotations

from dataclasses import dataclass

from saltpan import _native
from saltpan.errors import NotRepeatable

_AFTER_A_SAVE = "in the step after a save, or once the loop has ended"


@dataclass(frozen=True)
class Missed:
    """The ids of the arrays that unsaved steps had changed when a nameless snapshot was taken.

    Attributes:
        lengths: Those of `appended` whose lengths may not be used: none in a repeatable block.
    """

    written: frozenset[int] = frozenset()
    appended: frozenset[int] = frozenset()
    lengths: frozenset[int] = frozenset()

    @staticmethod
    def now(connection: _native.Connection) -> Missed:
        jobs = connection.missed()
        written = frozenset(id for _, ids, _ in jobs for id in ids)
        appended = frozenset(id for _, _, ids in jobs for id in ids)
        return Missed(written, appended, frozenset(connection.lengthened() if appended else ()))

    def check_read(self, id: int, name: str) -> None:
        if id in self.written or id in self.lengths:
            raise NotRepeatable(
                f"this snapshot or dataset lacks what steps that were not saved yet had done to "
                f"{name!r}; open it {_AFTER_A_SAVE}"
            )

    def check_copy(self, id: int, name: str) -> None:
        if id in self.appended:
            raise NotRepeatable(
                f"steps that are not saved yet have appended to {name!r}, and a copy would lack "
                f"their rows, as would a comparison; make it {_AFTER_A_SAVE}"
            )
        self.check_read(id, name)


NOTHING_MISSED = Missed()


@dataclass(frozen=True)
class Handed:
    """Marks an array that a job pickled while unsaved steps had changed it.

    Attributes:
        save: The batch whose commit saves those steps.
    """

    save: str
    is_appended: bool

    @staticmethod
    def now(connection: _native.Connection, id: int) -> Handed | None:
        for save, written, appended in connection.missed():
            if id in written or id in appended:
                return Handed(save, id in appended)
        return None

    def check(self, connection: _native.Connection, name: str, batch: str | None) -> None:
        if connection.would_miss(self.save, batch):
            raise NotRepeatable(
                f"the job that sent {name!r} has changed it in steps that are not saved yet, and "
                "this process would miss those; give it `step.batch` on a node that has a rank, or "
                "open the array by name to see the last save"
            )
