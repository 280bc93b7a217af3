# Teams, steps and `saltpan run`

## The problem

The data outlived a crash or a drain, and the job did not: one rank died, and the others waited for ever. Ranks met through the pool, at n²/2 begins for a barrier.
Each user had to write a launcher, a barrier, a reduction and a supervisor.

## Choices

Only the chosen designs were built. The others were set aside by reasoning, and have no figures.

| Question | Chosen | Set aside |
|---|---|---|
| Who carries collective calls? | The nodes. A rank makes one call on its socket. A node's request to its parent is the way up, and the reply is the way down. The kernel names the user, and the links are encrypted already. | Sockets between ranks need ports, keys and a second failure detector. Mailboxes with the tree in the client wake a rank at every level. |
| How is a sum independent of placement? | One binary tree over the ranks. Two siblings are combined wherever they first meet. | Summing by node changes the bits when a node is lost. Sending everything to rank 0 moves 64 MiB for 1,024 ranks. |
| How do the nodes find each other? | Each registers its ranks at three homes, chosen by rendezvous hashing. | A log entry for each team. |
| Where are progress and state? | In one array, written by rank 0 as a part of the step's batch. | A part for each rank costs a lock and a stage for each. Attributes would change the catalog at every step. |
| What fences an old attempt? | A condition in each commit, on the record's attributes. The directory needed no new command. | Killing the ranks is not possible on a machine that is cut off. |
| Who decides on a restart? | Any launcher, by compare-and-swap. Heartbeats go to a board in three nodes' memory, and only the lowest live node reads them all. | A fixed coordinator is essential. Heartbeats in the log cost 500 entries a second. |
| A plain write in a loop's body? | It raises. | Making it a part would let an end call return before its bytes are saved. |
| What bounds restarts? | Ten in a row with no step committed. | A total would end any job under a rolling restart of a large pool. |

## What a restart could get wrong

- **`finish` inside an open transaction** would commit the step without that rank's writes. The client counts open parts, and refuses.
- **A large batch is published over several entries.** A new attempt may read the checkpoint before the old attempt's last commit shows. So each commit also expects the checkpoint's bytes to be those that it read.
- **`state["total"] = 0` before a loop** would wipe the restored total. The state is restored again on reaching each loop that has committed a step.
- **`total = state["total"] = np.zeros(3)`** would then be cut off from the state, so values are restored in place. But `state["c"] = start`, which a step replaces, must leave `start` alone. The commit records which objects the steps kept.
- **`x = state["x"]` before a loop that changes `x`** can mean the running value or the first one, and nothing tells which. See [overtaken reads](overtaken-reads.md).

## What failed

- With every launcher paused, the old ranks' batch kept its locks, and a run that took the job over waited for ever. It now has the old nodes break the team, which refuses the batch.
- A node at first registered at one home, and fell back to the next. With one link cut, the team met in two places and the job hung. Nodes now register at all three.
- An agent at first started all its ranks between two posts. On a saturated machine a job of 1,024 ranks did not finish in 70 s; the likely cause is that this took over 5 s, and looked like a lost node. It now starts ranks for 250 ms at a time. Such a job then finished in 33 s, though with fewer rounds and at about half that load.
- `srun` reports the worst status of its tasks, so it fails after a crash that the job survived. A launcher that has lost the pool cannot know how the job ended, and exiting with 0 could report a false success. Scripts ask `saltpan job --check`.

## First figures

[A later entry](teams-through-faults.md) has those of an idle machine, and what was changed for them.

Four cores of a machine with a load of about 150 on 32 cores. No quiet run was made.

| ms | Barrier | Reduction of 64 KiB |
|---|--:|--:|
| 128 ranks | 6.2, 6.2 | 23.6, 23.3 |
| Open MPI, yielding | 2.8, 1.8 | 9.9, 6.2 |
| 1,024 ranks | 50 | 225 |

That is 2.2 to 3.8 times MPI at 128 ranks, and linear in the ranks on each core. The aim of 20 ms, or three times MPI, at 1,024 ranks is not shown.
The profile is flat: the ranks take 40% and the nodes' data threads 37%, and the largest item is `memmove`, at 8% in all. The floor is one wake-up for each rank, and one read and one write of its values.
Coming near it needs the ranks of a node to meet in shared memory, with one of them calling the node.

| The stencil of 512 MiB, 30 sweeps | Seconds | Ratio | Aim |
|---|--:|--:|--:|
| `--team` | 36.5, 42.9 | | |
| `--drain-one` | 41.5, 42.5 | 1.06 | 1.05 |
| `--kill-two` | 49.9, 58.4 | 1.36 | 1.15 |
| `--restart-all` | 50.7, 62.3 | 1.42 | 1.2 |

The ratios are over the job on all eight nodes, not on those that remain. A kill costs 7 s, of which 5 s is the wait for the node, so 1.15 needs a job of at least 47 s.

`tests/jobs/soak.py`, with seeds 1 to 3, made 51 faults and 33 restarts. Each of the 606 steps was made exactly once.

## Which run a requeued script carries on

With no launcher, the n-th run of a command first carried on the n-th from before the requeue. That was a guess. A loop over an ensemble that passes its member in the environment, and skips the members that are done,
gave its second member the first one's record: every step was skipped, and it exited with success. A digest of the environment would miss a member that is chosen by a file.
So rank 0 now records its successful exit, and a run is refused if its command had finished, or had run several times. The price is that a script which repeats a finished run gets an error, as it does from `saltpan run`.
