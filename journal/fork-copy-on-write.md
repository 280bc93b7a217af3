# A forked child keeps the bytes that its parent overwrites

**Problem.** A child shares the extents that its parent had written at the fork. A commit names only the newest bytes and frees the rest, so
a child whose parent wrote again died of SIGBUS some seconds after the commit. [views-and-the-process.md](views-and-the-process.md) left this
open. `test_a_child_keeps_the_bytes_that_its_parent_overwrites` failed every time, for a commit and for a part of a batch. The class is wider
than a program's overwrites: the node's own merging of thin strips also replaces extents.

| Option | Why not |
|---|---|
| Keep the committed transaction open in the directory until its forks are gone | A new state in the log for a local matter. It also fails once the directory frees the unnamed stripes of a record that it does hold. |
| At the commit, copy the extents that it does not name | The work has no bound, and an end call has 10 s. |
| Copy a whole extent when its first byte is overwritten | A few dirty pages at the end call could ask for gigabytes. |
| Copy everything at the fork | Every fork pays, though few parents ever overwrite. |
| **Copy just the overwritten bytes, as part of the write** | Chosen. An end call does at most twice the writes that it had left. |

The copy goes where temporaries go: unprotected, on the node's own flash, which is enough because the child cannot outlive its node. All forks
that had those bytes share one copy. It is made after the write, not before: the forks keep the old extent alive until the commit, and the
commit waits for the write. That order needs no lock around the write, and a parent without forks pays one uncontended lock.

A child's read that was planned before the copy may find its extent freed. It plans again, once.

If the node's flash is full, the parent goes on and the child loses those bytes, loudly. Failing the parent's commit for the sake of a child
that may never read them seemed worse.
