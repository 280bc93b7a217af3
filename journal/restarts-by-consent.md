# Restarts by consent

## The problem

A restart runs a program from its first line. Release 0.3 restarted every job that used steps, and then tried to judge, after the fact, whether that had changed the answer.
For files it followed positions, digests and streaks of writes, and guessed at rotated logs. Independent testers (models) found eight ways past that to a silent loss
(LNC2, PRG5, RST5, PRG11, APP3, RST9, KN47, OPR2), and three false or late refusals (PRG8, RST4, RST6). Each fix had added a case, and the next sibling.
Two more showed at `668aae01`. A job that had warned that it could not be restarted was restarted, which emptied its output. An MPI program under `saltpan run` summed 100 for 300.

## Options

| Option | Outcome |
|---|---|
| More cases in the judge of files | It had 565 lines. A compressor's buffer and a Fortran unit's position cannot be judged from outside. |
| A call that declares the job restartable | A worker can write before the call. |
| Save the whole process | Ranks hold sockets, views and MPI's state, and move to other machines. Not tried. |
| **A flag, and with it rules that are checked in the first run** | Chosen. Flink and Ray Train also restart nothing by default. |

## The rules

Without the flag nothing is run twice, so all eleven are impossible. A record of 0.3 lacks the flag, which ends OPR2. With it:

| Rule | Ends |
|---|---|
| Every process is guarded from its start, by the environment. One that has not joined the team writes only parts of the step, and reads only while a step is open. | APP3, RST9, PRG11 |
| A file that is changed outside the steps fails the next loop. | PRG8, RST6, and LNC2 for a rank's own script |
| A file that is open or mapped for writing at a step's end, in the rank or a descendant, fails that step. | PRG5, RST4, RST5 |
| A restart refuses an output that is gone or shorter. Steps sync their files, so a machine's crash does not cause that. | LNC2 |
| Rank 0's verdict says whether the job has warned, and the launcher then stops it. | The doomed restart |

Choices within that:

- **Workers see their rank's step.** The first design let them use only `step.batch`, snapshots and `repeatable()`. That refuses `len(u)` and `u[0]` in a process pool inside a step, which a restart
  gives again. The log of files was shared already, so its first page now has the step. That replaced a walk over the ancestors' descriptors, which `setsid` escaped.
- **A block covers children while it lasts, and no longer.** If they inherited it for good, a pool of workers that starts lazily in a block would be unguarded in every later step.
- **`saltpan exec` makes the log**, so it has a rank's script, and Python before `import saltpan`.
- **`if exists: remove` does nothing in a first run.** A failed `unlink` is logged, which catches `rm -f`. For the rest, the preloaded library fails a restart's call that would clear an older file.
  Before, the refusal came after the output was gone.
- **The doom travels in the verdict, not the checkpoint.** A launcher that read the checkpoint could block on a bad node, and be taken for lost. If no node has heard the verdict, the ranks refuse as before.
- **Nothing is flushed any more.** Python's files were found by a search of all objects, which took 222 ms with two million. No file is open now, but for those that may lose lines.
- **The log lies in the record's sparse bytes.** A second array would need its own name, pruning and undoing.
- **MPI is refused at `MPI_Init`**, in the preloaded library, so also for programs that never join a team. The launcher unsets the variables by which a rank's own `mpiexec` is then known.
- **`git describe --dirty` still makes the work tree an input.** Its answer does depend on those files. Inside `repeatable()` it is carried on, and a test shows both.

A fault test failed on the way, on a loaded machine: a job did not leave a node whose reads failed. That node's rank had broken the team but not yet exited, so
another rank's exit was taken for the cause, and the ranks restarted on the same nodes. A rank that has broken the team now counts as failed. A case with a slow exit forces that order.

Against it: 11 of the 19 correct programs that 0.3's tests carried on keep a file open, and are now refused until one line is changed.

## What remains, with the flag

In each, a right and a wrong program make the same calls. `--restart-every` with `saltpan diff` shows the first.

| Remainder | The right program | The wrong one |
|---|---|---|
| Clocks, the environment, the network, libraries' globals | Prints the time, or reads the host's name | Seeds its model with it |
| Something outside the job has replaced an output by one at least as long | Put back a copy | Made it anew |
| A process sheds the environment, or is linked statically | Is no part of the job | Is |

What an uncommitted step, or the code after the last loop, did to files was once in this table. It is [undone](undoing-files.md), and that page has the bounds on files.
