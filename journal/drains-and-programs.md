# What a drain does about programs

**The problem.** `drain` waited only for open write transactions. It returned in a second and said that the node could be switched off while views and spilled arrays were in use there, whose programs then died of SIGBUS.
A job's rank on that node failed every later write.

**Who is waited for.**

| Rule | Verdict |
|---|---|
| Every connection | An idle notebook, a Dask worker or a launcher would hold a drain for ever, and none loses any state. |
| Every connection that has ever joined a batch | The first plan, to cover a rank between two steps. It would catch every Dask worker too. |
| The node's pins | They miss spills and write-only views. |
| A process that holds a transaction's handle, or a seat in a team | Chosen. A handle lives as long as its transaction, view or spill. |

A handle that only a private copy keeps is left out. At first it counted, and the leftover `y` of `with array.write() as y` on one element held a drain for ever.
The node knows that only of views up to 16 KiB. Copies of up to 256 KiB are still waited for, since saying so would cost each small transaction a message.

The node says so in its heartbeat, so the state `drained` carries the promise, and not only the command's return. Slurm's hook and monitoring go by that state.
A program that reads in a loop may be caught between two transactions. It goes on reading while the drained node runs, and holds nothing when that is switched off.

**Who may write.** A plain drain still turns new writers away, or a loop of writes would hold it for ever, and Dask moves work on that error. A team's ranks are let through, since they must finish their step.
The directory used to refuse every lock from a draining node. It still does, unless the request says that the node has let it through. Leaving the check to the node alone would have let writes in for
up to a heartbeat after `status` said `draining`.

**Slurm.** `DRAIN` there means that running jobs finish undisturbed. Calling a plain `drain` at once would have failed the next write of every job without a team, and the node could have become `drained` between two of a job's steps.
So there is a third mode, `--prepare`: data, the vote and teams move, everybody may write, and the drain does not end. The hook completes it when the machine is idle, by which time there is usually nothing left to move.
A mode only gets stricter until the drain is cancelled. Otherwise the hook's next run would undo an operator's `--force`.

`--force` skips only the node's own programs. The drain still waits for committed data, and for other nodes' open writes.
