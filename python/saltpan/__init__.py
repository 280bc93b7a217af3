"""Shared arrays on a cluster's memory and flash, used through transactions.

    pool = saltpan.connect()
    temp = pool.open("ocean/temp")
    with temp.read() as x:      # a real numpy.ndarray, whatever its size
        print(x.mean())

See docs/guide.md.
"""

from saltpan._native import VERSION as __version__  # noqa: N811
from saltpan._repeatable import repeatable
from saltpan.account import Account
from saltpan.array import Array
from saltpan.attributes import Attributes
from saltpan.batch import Batch
from saltpan.doubt import Doubt
from saltpan.errors import (
    AlreadyExists,
    Conflict,
    Deadlock,
    Error,
    InDoubt,
    NoSpace,
    NotFound,
    NotRepeatable,
    OutcomeUnknown,
    PermissionDenied,
    RangeLost,
    Refused,
    SourceChanged,
    TeamBroken,
    Unavailable,
)
from saltpan.group import Group
from saltpan.history import Commit
from saltpan.pool import Pool, connect
from saltpan.snapshot import Snapshot
from saltpan.teams import Step, Team, team
from saltpan.transaction import Transaction
from saltpan.views import pinned

__all__ = [
    "Account",
    "AlreadyExists",
    "Array",
    "Attributes",
    "Batch",
    "Commit",
    "Conflict",
    "Deadlock",
    "Doubt",
    "Error",
    "Group",
    "InDoubt",
    "NoSpace",
    "NotFound",
    "NotRepeatable",
    "OutcomeUnknown",
    "PermissionDenied",
    "Pool",
    "RangeLost",
    "Refused",
    "Snapshot",
    "SourceChanged",
    "Step",
    "Team",
    "TeamBroken",
    "Transaction",
    "Unavailable",
    "__version__",
    "connect",
    "pinned",
    "repeatable",
    "team",
]
