"""Shared arrays on a cluster's memory and flash, used through transactions.

    pool = saltpan.connect()
    temp = pool.open("ocean/temp")
    with temp.read() as x:      # a real numpy.ndarray, whatever its size
        print(x.mean())

See docs/guide.md. `saltpan.views` has the rules for memory, spilling and forks.

Programs in any language read these from their environment:

- `SALTPAN_POOL`: the folder of a pool of stand-ins. Without it, a program uses its machine's node.
- `SALTPAN_NODE`: which of those stand-ins to attach to.
- `SALTPAN_SOCKET`: the node's socket, if it is not in the usual place. It overrides both. Commands
  ignore it if it is not of the pool that they are given.
- `SALTPAN_RESTART_WAIT`: for how many seconds to wait for a node that has gone. The default is 60.
  With 0, calls and loads fail at once.
- `SALTPAN_HEAP`: the size of the process from which large allocations spill, or `all` for never. By
  default they spill when the node's memory, the job's cgroup or the machine is nearly full.
- `SALTPAN_SPILL`: `always` lets allocations spill without `userfaultfd`, with a view's limits.
- `SALTPAN_IO_URING`: `1` lets a program both spill and use `io_uring`. It must then never use
  `IORING_OP_MADVISE`.
- `SALTPAN_FAULTS`: `signal` makes views use a SIGSEGV handler, as they do where `userfaultfd` is
  forbidden.
- `SALTPAN_JOB`: the job's name, in `saltpan job` and `saltpan log`. Give each run of a script in
  one Slurm job its own.
- `SALTPAN_REPEATABLE`: `1` is `repeatable()` for a whole program. One with no team may then also
  start over when Slurm requeues it.
- `SALTPAN_JOIN_WAIT`: without `saltpan run`, for how many seconds a team waits for another rank to
  join. The default is 14.
- `SALTPAN_ALLOW_REPEATS`: `1` lets a program that a Dask worker has started append and update
  without a key.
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
