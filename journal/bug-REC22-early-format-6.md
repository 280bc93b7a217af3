# REC22: a pool from before format 6 was complete can lose commits at its upgrade

**Found by** an independent tester of the operator's tools. **Open.**

**How it shows.** Under f799dc8, a node died, was retired by `drain`, was started again, and took shards. After an upgrade the pool was `healthy`, and what had been written since read as zeros.

**Cause.** The commits from b2bf786 up to d637109 all call their logs format 6, but what an entry does changed between them, by [ST33](bug-ST33-drained-while-it-starts.md) among others.
A later version replays such a log by d637109's rules. The node stays drained, so each commit with a shard there is turned down in the replay. None of those commits before d637109 was ever the head of `main`.

**Why it is not fixed.** A log has each request, and not its answer. Under d637109 the same requests can be logged in the same order, and the commit is then rightly turned down: a node can be drained after a writer has
put a shard there. So one log has two true outcomes, and nothing in it says which. These ways to tell were weighed:

| Way | Why not |
|---|---|
| Refuse a directory of format 6 whose checkpoint lacks the later tables | A young pool has no checkpoint. One that d637109 upgraded has the same mark and such a checkpoint until its next, so a sound pool would be refused. |
| Refuse a log in which a commit was turned down, and not sent again | Sound pools that lose power leave that too. It covers only one of the changed rules. |
| Log a digest of the answers | It does nothing for the logs that exist. |

**Format 7 is kept from this.** Its rules changed in the same way while it was built. So the commit that completes it marks directories as 7.1, and refuses those with a plain 7, untouched:
`a_directory_from_before_format_7_was_complete_is_refused`. The mark is all that tells them apart.

**What to do.** Move such a pool by `saltpan backup` under its own version, and `saltpan restore` into a new pool.

**Test.** `test_a_pool_from_before_format_6_was_complete_keeps_its_data_or_is_refused`, in `tests/operations/test_old_formats.py`, is expected to fail.

## Fixed

From release 0.2 on, formats 4 to 6 are refused untouched, and no release replays another's log: see [upgrades](upgrades.md).
The test is now `test_a_format_that_was_never_released_is_refused_by_both_releases`.
