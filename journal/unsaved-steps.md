# Unsaved steps

## The problem

Every step of a job went to flash: compressed, coded, sent, synced and logged. A ported Jacobi solver took 6.7 s for 100 steps against 0.25 s with no saving.
A model can recompute all since its last checkpoint, so `team.steps(n, save_every=K)` should cost flash only every Kth step, and keep the five promises for those.

## Where the bytes live

| Option | Why not, or why |
|---|---|
| Scratch arrays behind the program's back | Each rank still logs a lock and a commit in each step, the bytes still go to flash, and a save must map one array onto another. Not built. |
| Staged parts with one unsynced copy, topped up at the save | The directory would order the parts, and find the halos. But that is two log entries for each rank and step, and a staged part would no longer be safe. Not built. |
| Each rank keeps its slab in its own heap, and sends halos | Quickest for one fixed decomposition. It fails for workers, for a transpose, for data beyond memory and for `update`. Not built. |
| **The steps between two saves are one batch, and parts stay on their node as layers** | Chosen. Atomicity, locks, the fence, the checkpoint and the undo log are the batch's, unchanged. A layer is a temporary's write set, so spilling is unchanged too. |

A range reads through the layers that meet it, latest first, over the batch's version. A whole block that lies in one local layer has the key that its writer gave it, and its only copy is that block of the cache.
So a byte is copied once, from the workspace to the cache, and the next step maps it. Anything else is put together by the reader's node, with one call to each other node that has some.

## Who may write, with no log entry

The hard case is not the stencil. It is a counter that every rank updates in each step, or rows in one step and columns in the next. Those must take turns across nodes, and see each other.

| Option | |
|---|---|
| Refuse ranges that two nodes write between saves | It refuses ordinary work. |
| Lock in the directory in each step | Right, but it is the log entry that was to go. |
| **Claims** | Chosen. A node takes the lock once, as an empty part, which hands it to the batch. Then it writes those bytes with no message. Another node takes the directory's lock too, which keeps all other takers out, finds the claim at the batch's node, and has it given up. The answer brings that step's layers. |

The directory's deadlock detection does not see a wait for a claim. Two ranks that each have one range open, and begin the other's, wait until their `timeout`. One thread that waits for itself gets `Deadlock`.

## Saving

The first idea was that each node saves what no later layer hides, which needs every other node's written runs. Instead each node writes the *present* value of the bytes that its layers wrote. Where two nodes overlap they write the same, so order does not matter.
A step that is known to save stages its parts as it computes, like any step, and its layers are then left out. `finish` in an unsaved step takes the general way.

A drain does not save the step that has just ended. It has the next one save, because a model that keeps its state in its own memory writes it to the pool only `if step.saves`.

## What steps read

They read the pool as of the last save. A new version for each step would need the directory in each step, and a pin that all nodes agree on. So an outsider's commit, such as a steering value, is seen after the next save.
That is the rule of a batch, over a longer time. Its cost: `read` and then `write` of a range that is first written late in the interval overwrites what an outsider committed in between. `update` does not.

No version has what such a transaction sees. Three shortcuts read by version, and would have shown older bytes in silence: many columns in one pass, a view's return after its node has crashed, and the handover.
All now look at the transaction's id, which says that it sees unsaved steps.

## Figures

One run each, on a quiet virtual machine with 32 cores of an AMD EPYC; 16 ranks on eight stand-ins. The campaign had 20 sweeps of 4 GiB, and every answer was right. Its run that saves every sweep uses two arrays in turn, and the other one in place.

| | Every step saved | Every tenth | Aim | |
|---|--:|--:|---|---|
| Nodes of 2 GiB: the stencil | 37.6 s | 13.5 s | 1.5 times plain memory's 2.0 s | Missed: 6.7 times. The median sweep is 0.41 s, or 4.1 times. The first two take 2.1 s each. |
| … written to flash | 48.1 GB | 4.0 GB | 0.15 | Met: 0.08. The two saved sweeps compress better than the mean one. |
| … the nodes' processor time | 268 s | 128 s | | |
| Nodes of 256 MiB: the stencil | 31.5 s | 21.9 s | Half | Missed: 0.70. |
| … flash written; read | 46.1; 18.2 GB | 34.5; 30.1 GB | | Two versions are four times the memory, so nearly all spills. |
| An empty step | 10 ms | 1.0 to 1.2 ms if unsaved | 1 ms | About met. |
| Jacobi, 2 MiB (1.4 ms on plain memory) | 26 ms | 8.9 ms; 5.4 if unsaved | | |
| Jacobi, 32 MiB (5.6 ms) | 73 ms | 30 ms; 17 if unsaved | | |

In memory, the roofline is the arithmetic (0.10 s a sweep, bound by memory's bandwidth) plus a clearing and a copy of each block. Those add three passes over the bytes to its two, so this design cannot reach 1.5.
The rest of the profile is flat: faults, mapping, and the wake-ups of two calls for each block. I guess that the first two sweeps wait for fresh pages; they were not profiled.
On stand-ins the disk still moves as many bytes as before. These runs were before the cache learnt sweeps in place, which took that case's reads from 8.7 to 5.0 GB in another test.

A later profile of 30 sweeps of 2 GiB on nodes of 1 GiB, with one save, bears that out. Of all samples, the node's data threads had 24% and the pagers 14%, against about 10% for the stencil's arithmetic.
The copy and the clearing were only 3.0% and 1.3%, and no other symbol had over 1.8%. So doing without the copy would gain little, and fewer calls for each block would gain most.

Not measured by themselves: the holds that ride on the round, and leaving memory to the cache once a step is far larger than it.

## What failed, and wrong guesses

- **Dead blocks stayed in the cache** until it was full, so each step took fresh pages. Clearing them was 9.5% of all samples of a campaign, against 12.6% for the arithmetic with its reference. A new block now takes the slot of the dead one at its position: 0.5%.
- **Each begin asked its neighbours to hold their layers**, for views that outlive the step, and each end let them go: two of a step's three calls to a neighbour. A hold now rides on the round that ends the step, if a view is still there.
- **Appends at first made their whole part an ordinary one**, so a stencil that also appended a row gained nothing. Now only the appended rows are staged, up to 8 MiB.
- **The simulation found two leaks of temporaries**, which it had never had before. A spill whose put failed left its shard (seed 12000034), and so did a file that was read only after the start (12000054). With both fixed, those seeds pass, and so does 12000000, which had the same symptom.
- A sweep in place reads 8.7 GB from flash where two arrays in turn read 5.6, also when every step is saved (ten sweeps of 2 GiB on four stand-ins). That was the cache's policy, which has since been mended.

## What an independent tester (a model) found

| Id | | |
|---|---|---|
| UNS1 | A rank's child read the last save in silence, unless the job was restartable. | Only a guard knew of the step, and such a child has none. The node now looks among a program's ancestors for a rank, while that user has unsaved steps there. |
| UNS4 | `len(a)` left out unsaved appends, so a row that was numbered by it depended on where the saves fell. | Such a length, or a range that depends on it, raises. At first the ranks told each other which arrays they had appended to, which led to UNS6. |
| UNS6 | The same, if a rank's worker had appended, or a worker asked. | See below. |
| UNS2 | The documents said that `--restart-every` counts committed steps. | It counts saves, as they now say. A run that never restarts still does not say so. |
| UNS3 | Two jobs that lock rows in another order deadlock. | Open. The ranges must stay locked, and a rank that waits is inside a step, where no save can be made. The message now says why. |
| UNS5 | Reading a series costs a call for each unsaved step. | Layers are now asked for in rounds, with one call to each node. A round ends at 1 MiB for one node, since the layers under it may be hidden. |

### One rule for what the job may not read

UNS1, UNS4 and UNS6 were three siblings, because the rule lay in each process's guard, which knows only what that process has done. It is now the node's alone (`gateway/teams/caller.rs`).

- The node sees every append end. The arrays ride on the round that ends the step, beside the layers. The ranks' allgather is gone, and so is the extra call before each of a rank's outside reads.
- A begin carries what the process knows of itself: its open step, and whether it is in `repeatable()`. For `len`, a nameless snapshot or a C handle, one local call asks which arrays the job has lengthened.
  A snapshot and a handle keep the answer, since their lengths are of that moment too.
- A process is of the job if it names the open step, or if it or an ancestor is a rank. Under `hidepid` the node cannot see ancestors, and in a pid namespace of its own the process cannot.
  So the process tells its own view when it connects, as digests of pids and start times, and either view suffices. A variable in the environment would have missed workers that were started before `saltpan.team()`.

The remainder is a process that no rank has started and that reads without `step.batch`. It makes the very calls of a notebook that watches the job, which must be answered.
A clone, a restore and a `diff` use bytes without a begin, so they took the last save in silence (SHA9). Each now declares a read first, and so meets the same rule. The node itself does not check a reflink; a new caller of one must do likewise.
Listings such as `saltpan ls` also show the last save's shapes.

## Checks

`tests/jobs/mixing.py` checks random steps against NumPy. The simulation's seeds from 12,000,000 have a job, an outside reader and an outside writer under all its faults; its coordinator stands in for the team's rounds.
`python -m tests.record.jobs --seed 1 --seconds 100 --save-every 4` had 138 steps, 9 restarts and 613 reads from outside, with no violation.

## Not built

- **Scratch arrays outside such a loop** still go to flash at once. Their commits are in the directory, whose collection takes a second or more, so memory would hold several dead versions. Inside a loop they are like any array.
  The place for it is the store: an unsynced put could stay in memory, under the account of `residents.rs`, and be dropped if it is collected first. But every use of the store must then see such shards, a clean stop must write them,
  and a crash of the node's process would lose scratch bytes that now outlive it.
- **Every node hears of every layer**, some tens of bytes each in each step. That is fine for thousands of ranges, and not for 65,536 ranks with ten variables. Sending only what differs from the last step would mend it. Nothing above 16 ranks was measured.
- **No copy at all.** The program's pages could become the cache's, but a late store could then change a block that others have mapped.
