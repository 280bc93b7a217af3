# ST46: a commit's top-up holds up the collection that it waits for (open)

**Found by** an independent tester of the core.

**How it shows.** A transaction's extents are placed, the flash fills, and a holder dies. Every other array is deleted during the end call, which raises `NoSpace` after 7 s. The flash is freed a second later. Nothing is lost.

**Cause.** A commit holds the node's low watermark from before its record is sent. It keeps it while it replaces the holders that the directory has turned down, and so nothing newer is collected.

**Why it is open.** No fix was built. The watermark could be dropped for the top-up, but it is what keeps a view's bytes if a resent copy of the record lands late.
Nobody has shown that none can, and a mistake there would cost more than this refusal.

**Test.** `test_a_commit_that_replaces_a_dead_holder_takes_room_that_is_freed_meanwhile`, in `tests/limits/test_room.py`, is expected to fail.
