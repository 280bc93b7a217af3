# Tracing a SIGBUS in the record checker

**Problem.** Two programs had died of SIGBUS in runs whose records were not kept: one in a rerun of seed 10500, on full flash, and a reader in
seed 10601, after a pause of its node for 7 s. Both were put down to K20 or to the documented release of a silent node's bytes. Nobody knew which,
or whether it was a third thing.

Those two deaths cannot be traced now. A seed does not fix the timing, and the options of 10601 were not recorded. So this made deaths of the
same shape, and traced those. A model did it, which wrote none of the pool. The runs are in [record-check.txt](../bench/results/record-check.txt).

## What the logs showed

Every such death had one message, "its version is gone, because this node was out of touch". Before each, a leader had logged a `Release` for that node
while it was still paused. The program died half a minute or more later, often after further faults, which is why the fault just before a death misleads.

| Seed | Deaths | What was full | Writes that were open at the release | Verdict |
|---|--:|---|---|---|
| 11003 | 1 | The directory, 69%. It fell to 42% within 2 s. | An end call that had waited 2.2 s committed 1 s later. None raised `NoSpace`. | The documented release |
| 11001 | 3 | The flash | A hog's assignment of 8 MiB. Its loop went on for 20 s, so it must have committed. | The documented release |
| 11001 | 2 | The flash, 88% | A hog's assignment of 8 MiB raised `NoSpace` 0.4 s later. A view of 300 MiB under a quota of 16 was open too. | K20 |
| 11004 | 3 | The flash | Some committed, and none raised `NoSpace`. | The documented release |
| 11004 | 1 | The flash | A hog's write committed 0.15 s later, and a write through a view raised `NoSpace` 3 s later. | Either; reported as K20 |
| 10500 | 2 | The flash | A write through a view had raised `NoSpace` 0.3 s before, and a hog's assignment was refused 7 s later. | K20 |
| 11086 | 2 | The flash | A hog's assignment of 8 MiB raised `NoSpace` 1.6 s later, and two small writes that had waited for over 4 s committed. | Either; reported as K20 |

None was a release in a pool with room, and no program died without a release, the end of its node, or more than two losses. So no new bug was found.

The death of 10601 has the shape of 11003. It needs no full flash: the default roles' tiles take the directory to 74% on small nodes, and a commit that
then waits for 2 s gets the release. The other came again when seed 10500 was run with its own options, and was then K20.

K20 may be wider than its row says. Only a copy of 16 MiB or more tells its node how much is to come ([K15](bug-K15-release-for-a-write-that-cannot-fit.md)), so a
smaller one can get a release and fail all the same. The second release of 11001 fits that, but the log does not prove it.

## How the checker judges a death

| Option | Why not |
|---|---|
| Any death after a pause is a violation, as before | The documents allow some, so each was explained away by hand, and without evidence. |
| Allow any death after a pause, or one that says "out of touch" | That is the pool's own word. It would pass K13, in which every long pause killed. |
| Allow it if the pool was full | A new run of seed 10601 had its directory 74% full and many pauses, and no release was forced. Fullness is no cause. |
| **Require the release in a leader's log, a full pool, and a write that then committed** | Chosen. |

At the end of a run, the nodes' logs give two kinds of event: a leader's release, and a node's learning that its lease is over. A release before the
latter was forced; one after it is the routine one, when the node has reported its pins again. If any write that was open at a forced release raised
`NoSpace` or ran out of time, the death is a violation that names K20. If the pool had room, or no write committed, it is one that says so. Each comes with those facts,
and a run with a violation keeps its record and logs without being asked.

**What is left.** The leader logs neither why it releases nor for whom. So the checker counts every open write: a doomed one beside the one that asked gives a false K20,
and a small one that commits in a full pool could hide a needless release. Logging the obstacle and the waiting user would make it exact.

## Wrong guesses

- I first took the line "in service" as the moment at which a node is back. The routine release comes up to 0.4 s before it, so nearly every release would have looked forced.
- A hog's call was one event for up to 30 s of writes. Without each write's own result, the K20 of 11001 passed as a documented release. Each is now noted.
- In my first run of 10500, a paused node ended with SIGHUP, and a forked child died of that. It was how I had started the run: the shell ended while
  the node was stopped. A stopped `sleep` gets the same signal, and none under `setsid`.
- The new model of trees expected a restored group to have its saved mode, as the guide said. Seeds 11010 and 11011 each found one that had less: it had been moved and closed since.
  The pool does that on purpose, since closing a thing closes its snapshots. The model now expects exactly that mode.
- That model then failed once more, in seed 11050, and this time the pool was wrong. A group that was closed and *deleted* came back closed if it had not been collected yet,
  and with its saved mode otherwise. The model was left as it is, and the pool was fixed.
