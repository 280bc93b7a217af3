"""The ways in which a call can fail. Each says what to do next, and all can be pickled.

A bad range, shape or dtype raises `IndexError`, `ValueError` or `TypeError`, as in NumPy.
"""


class Error(Exception):
    """The base of every error from the pool.

    Attributes:
        reason: A word for the cause, if programs may need to tell it from others of its kind.
        name: The array, group or snapshot that the reason is about, if any.
    """

    reason: str | None = None
    name: str | None = None

    def __str__(self) -> str:
        # The other arguments are kept in `args` so that pickling restores them.
        return str(self.args[0]) if self.args else ""


class RangeLost(Error):
    """No copy of some declared bytes can be reached. Reads work again if a copy returns.

    Attributes:
        array: The array's name.
        bytes: The first lost run, as offsets from the start of the array.
    """

    def __init__(self, message: str = "", array: str = "", start: int = 0, stop: int = 0) -> None:
        super().__init__(message, array, start, stop)
        self.array = array
        self.bytes = range(start, stop)


class SourceChanged(RangeLost):
    """A file that was imported in place is no longer what was indexed. Import it again."""


class Unavailable(Error):
    """The call could not be served now (no quorum, own node gone, timeout). It changed nothing."""


class Refused(Error):
    """The commit did not happen and never will. Run the transaction again."""


class Conflict(Refused, Unavailable):
    """Something that a change relied on has changed meanwhile, so nothing was done. Try again.

    Its `reason` is "deleted", "renamed", "made", "changed", "children", "tree", "written",
    "resized", "shortened" or "unlocked".
    """


class NoSpace(Refused):
    """A refusal for want of flash or quota. Delete something, then run the transaction again.

    Large writes that would not all fit take turns. They can all be refused if they wait for each
    other, store nothing for 2 s, or take over a minute.
    """


class OutcomeUnknown(Error):
    """Contact was lost after the commit was sent. Ask any node: `pool.outcome(error.id)`.

    That call raises this too, while a rebuild has left the transaction among `pool.doubts()`.

    Attributes:
        id: The transaction's id.
        batch: That of its batch, if it is a part. "committed" then means staged. If the error
            leaves that batch's `with`, the batch is aborted and raises `Refused` instead.
    """

    batch: str | None = None

    def __init__(self, message: str = "", id: str = "") -> None:
        super().__init__(message, id)
        self.id = id


class InDoubt(Error):
    """The pool has restarted from disks that may be old, and it may not be as you left it.

    Nothing was changed. Without a `name`, your last commits may be missing, and every call fails
    until you run `saltpan doubts accept`. With one, the last change to it may have been refused,
    and calls on it fail until `Pool.keep` or `Pool.undo`.
    """


class NotFound(Error):
    """There is no such array, group, snapshot or remembered transaction."""


class AlreadyExists(Error):
    """The name is taken."""


class PermissionDenied(Error):
    """The permissions of an array or a group do not let this user do that."""


class Deadlock(Error):
    """Waiting for these locks would never end. Declare all the ranges in one transaction."""


class TeamBroken(Error):
    """A rank or its node is gone, or the ranks have made different calls. Let the process end.

    After the loss of a node, `saltpan run --restartable` starts all ranks again.
    """


class NotRepeatable(Error):
    """A change was made already, or a restart of its job or Dask task would make it twice.

    The message names the cause and the remedy.
    """
