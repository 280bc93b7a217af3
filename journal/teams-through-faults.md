# What a round and a fault cost a team

## The problem

Every restart of a node broke its teams, so a rolling restart started all ranks again for each node. A crash cost 7 s, of which 5 s was a wait for a node that the pool knew was gone.
On 32 cores, 1,024 ranks took 11.5 ms for a barrier and 50 ms for a reduction of 64 KiB, against an aim of 20.

## A node's clean restart

Only the last option was built.

| Option | Verdict |
|---|---|
| Repeat the step in the same processes | Wrong answers: a variable that the step had changed would be changed twice. |
| Let open writes outlive the node's process | Best for long steps. But it needs locks, write sets and copy calls to be adopted, as a batch is. |
| Pause the whole team between two steps, and form a new one | Every rank stalls, and every launcher must learn the new team's name. |
| **Hand the team to the node's next process, and stop just after a step's verdict** | Only that node's ranks notice. It also serves teams that use no steps. |

The handover has the place in the tree, the round's number and the last result, but no parts: whoever has had no answer repeats the call, and the number tells a repeat from a new call.
The stopping node gives the verdict to its children and withholds it from its own ranks, so these open no transaction. Eight restarts cost 30 sweeps 0.6 s in 48.8, which is within the noise.
The wait for a step is at most 10 s, because service managers kill a slow stop. A longer step is still repeated.

## A round

| 1,024 ranks on 8 nodes, ms | Barrier | Reduction | Empty step |
|---|--:|--:|--:|
| A socket call for each rank; 32 cores, ahead of other work | 11.8, 11.2 | 50.4, 50.0 | 44.3, 41.5 |
| Ranks meet in shared memory; likewise | 6.8 | 16.4 | 25.9 |
| The same on an idle machine | 4.5, 4.5 | 13.8, 14.2 | 16.5, 17.2 |

- Passing only the bytes through each rank's workspace would have left the 11 ms of socket calls, so it was not built.
- The table has no failure detector. A rank that has waited there for 100 ms asks its node for the same round's result, and so hears of a break as before.
- The node makes the file and passes its descriptor, since a name in `/dev/shm` or `/proc` fails across containers. It never maps it.
- A part was first encoded into a vector. That doubled to 128 KiB, from which size the client's allocator maps and unmaps. It is now encoded in place. That gain was not measured alone.
- What is left is 32 wake-ups for each core, and one rank reading its node's 8 MiB of parts. Combining pairs as they arrive would spread that.

## A crash

The leader and rank 0's node are killed, under a job of 8 Python ranks on four busy cores.

| Design | Until all ranks have their locks again |
|---|--:|
| Wait 5 s for the node (the campaign's figure) | 6.8, 7.0 s |
| Go on once its lease has ended | 4.4, 4.4, 4.4 s |
| Also refuse the dead opener's batch at once | 2.8, 3.0, 3.1 s |

**A wrong guess:** the nodes of a broken team already asked for the batch to be refused, so its locks seemed free. But only a transaction's own node could say whose it was, and that one was dead.
The directory now answers for batches. Passing over a deciding launcher whose node has no lease showed no gain beside that. The election and the leases' end take about 1.2 s of what remains.

With two nodes killed, the campaign's stencil took 70.3 s against 58.8 s on six nodes before that fix, and its first sweep after the loss took 6.8 s. After it, that sweep took 2.0 and 1.8 s, and the
ratios were 0.92 and 1.04. Other parts of the pool also changed between those two commits.

systemd restarts a crashed node after 2 s. Leaving it after 1 s would crowd the job for good, so a node that is back within the old 5 s asks for its ranks, and the job moves after its step, as for a drain.

## Starting ranks

1,024 ranks took about 13 s to start. The launcher has two threads for each rank, and every `fork` copied all their mappings. What the child did before `exec` is now done by `saltpan exec`, so the launcher
can use `posix_spawn`. On a busy machine, 512 ranks took 6.3 and 7.4 s and 15 to 18 CPU-seconds before, and 1.6 and 0.6 s and 4 to 5 after.

## A loss before the first step

A job that uses no steps must never be restarted, and before its first step no call tells the two kinds apart. Looking for the word `steps` in a program would be a guess. So the user may say so, with `--uses-steps`.
