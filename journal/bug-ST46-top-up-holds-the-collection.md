# ST46: a commit's top-up held up the collection that it waited for

**Found by** an independent tester of the core.

**How it showed.** A transaction's extents were placed, the flash filled, and a holder died. Every other array was deleted during the end call, which raised `NoSpace` after 7 s. The flash was freed a second later. Nothing was lost.

**Cause.** A commit holds the node's low watermark from before its record is sent. It kept it while it replaced the holders that the directory had turned down, and so nothing newer was collected.

**Fix.** The watermark is what keeps a view's bytes if a resent copy of the record lands late. A record that vouches for an incarnation which has ended can never land, since incarnations do not come back.
So the watermark is dropped for the top-up if that is true of every record that the commit has sent and that is still undecided.
That the directory called a holder stale is not enough: a drained one is stale too, and serves again in the same incarnation if its drain is cancelled. After any other kind of answer the watermark stays, as before.

**Cost.** One more question to the directory in a commit that must replace a holder.

**Test.** `test_a_commit_that_replaces_a_dead_holder_takes_room_that_is_freed_meanwhile`, in `tests/limits/test_room.py`.
It failed the first fix, which forgot that the loop holds a second watermark for the next record.
