# KN9, CON11 and CON15: commits of which no witness answers

Ended since: see [forced-recovery.md](forced-recovery.md).

**Found by** the developers and their testers, all models. The tests are in `faults/test_beyond_two_losses.py`, and stay marked.

## Why reads cannot be made to fail

Each test has a twin in which nothing is lost. The nodes that take part have the same disks and get the same messages and commands in both.

| Bug | The test | Its twin |
|---|---|---|
| KN9 | Voters 3 and 4 stop. The other three commit, and are destroyed. The operator rebuilds. | The three commit nothing. |
| CON11 | Voters 3 and 4 stop, and 0 is imaged. Three commit. Node 0 is put back, and the operator declares 1 and 2 lost. | The power fails when the image is made, and 1 and 2 never return. That is two losses, which the pool must survive. |
| CON15 | A founder is imaged, and the pool grows. The image is started alone, and the operator says that it is the whole pool. | The pool never grew. |

| Option | Why not |
|---|---|
| Put every array in doubt after a rebuild or a resume | It would pass the tests. But the twin then stops too, until somebody keeps every array. That is the operator's word a second time, with no new fact behind it. |
| Find the missing commits by their shards | In these tests the survivors were down, and have none. Elsewhere a shard does not name its array, or say whether it was committed. |
| Confirm no commit that only three nodes have | Larger pools do that. A pool of five would then stop with two nodes down. |

## What was silent, and no longer is

- A voter that was given up can come back with the missing commits. That is proof of the loss, and it was dropped with one line in that node's log. `status` is now `degraded`, and names the node, until it is restarted.
  The test is `status_says_if_a_lost_voter_returns_with_commits_that_the_pool_lacks`. The node can report only entries that it knew to be committed, and they may be no user's.
- `saltpan resume` printed the date that it went on from. It now also says that a commit after that date means an old disk, and is missing.

## Not tried

A doubt is still kept or undone whole. To undo only its last transactions needs a kept version after each of them.
