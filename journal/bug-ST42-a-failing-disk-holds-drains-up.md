# ST42: a failing disk under an aborted transaction's view held drains up

**Found by** an independent tester of the fix to [ST39](bug-ST39-damaged-scratch-stops-the-top-up.md), which caused it.

**How it showed.** A program writes 160 MiB of scratch, aborts, and keeps the view. The disk that has those bytes starts to give EIO, or hangs, and its node is drained.
That drain, and a later one of a sound node, said "waiting for its open transactions" for a minute per four extents: 242 s for 60 MiB, against 61 s before that fix. No data was lost.

**Cause.** `Outgoing::keep_readable` went on past each extent that it could not read. A holder whose disk fails keeps its lease and its shards, so each was tried for the whole minute, and again at every change of the membership.

**Fix.** A transaction remembers the holders of an extent that it has waited a minute for, for as long as an extent on them is unread. The other extents that need those holders get one attempt each, so a disk with a few bad blocks still gives the rest.
Once such attempts have failed for 20 s in all, as on a disk that hangs, that top-up makes no more. Extents that have failed before come last. Those that can be read without these holders are topped up as before.

**Test.** `a_disk_that_fails_under_an_aborted_transaction_is_waited_for_only_once`, in the engine's `maintenance.rs`: a disk that gives EIO or hangs, on the writer's node or another. It also reads the saved array's view after three nodes are switched off.

**Cost.** A drain still waits a minute or two for each failing disk, and some seconds at each later change. Uncommitted scratch bytes on a disk that has failed for a whole minute are given up at their first failed read.
