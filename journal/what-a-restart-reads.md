# What a restart reads, and three failures that were hidden

An independent tester (a model) found seven silent wrong answers once [restarts needed consent](restarts-by-consent.md).

## Names, streams and workers (RUN20 to RUN23)

No new check was added. Two rules that existed had exemptions that were wrong.

**What is read outside the steps is an input.** That now includes whether a name exists in the pool, and the files of C and Fortran, whose opens were logged already.

- A name is compared as it stands at the next loop, and not at the look-up. Otherwise `if name not in pool: pool.create(name)` would be refused at every restart. That costs one more call for each name.
- A step makes a name at once, even if it never commits, as it changes an attribute. So names are saved before the first step, in the same list.
- Fortran opens a file to read and write unless told otherwise. Such an open counts as a read if the rank itself made it, has closed it, and has left it unchanged.

**A variable that cannot be seen counts as changed.** Pipes and pools of processes had been taken for handles that hold nothing.

| Option | Outcome |
|---|---|
| Refuse any child that is alive at a step's end, by `/proc`, unless it began in `repeatable()` | `ProcessPoolExecutor` and joblib start workers at the first task, so one block around the constructor would not cover them. It would also refuse Python's resource tracker. Not built. |
| Compare descriptors' positions | A pipe has none to show, and a buffer takes a small file in one read. Not built. |
| **Treat the variable as unknown** | Chosen. The warning names it, one that is not read again is let be, and `team.transient("workers")` is the one line. |

Standard input is in no variable, and under `srun` it is always a pipe, so its mere presence proves nothing. A step gets a `sys.stdin` that raises when it is read.

| Remainder | The right program | The wrong one |
|---|---|---|
| A name that the job looks up and then makes, before one loop | Makes it if it is missing | Also chooses its time step by that |
| Workers that are called transient, or that a library keeps for itself | They keep nothing | They count in a global |
| A worker or a buffered stream after `declare_restartable()`, so any in C and Fortran | Seeks to its step's record | Reads the next |

The last row holds only while a buffer hides the seek. With an unbuffered file the calls differ, as the tester showed: the pool could tell the two apart, and does not look.

`--restart-every 1` with `saltpan diff` shows these; `test_inputs.py` tests that for a name, a transient worker and RUN21.

**RUN21 is open.** Whether a file exists is no input. Python has no audit event for `stat`, and the preloaded library does not wrap it. It could.
But `Path(out).resolve()` calls `stat` on a future output just as `Path(out).exists()` does, so that would refuse ordinary programs, and only at their restart.
That argument holds only for `stat`. A call of `access`, or a listing, could be made an input without it; that is not built.

## A worker's open part (RUN34)

A rank counted only its own open parts. A count in the rank's shared page would miss jobs without the flag, and workers on other machines. The directory has every part's locks,
so a step's commit carries the condition that none is left. Other batches do not: they promise to commit the parts that have ended.
The error is a bad value, since a refusal would make the launcher restart the job. A part that has not begun is unknown to anyone.
**Still open:** a part that only appends takes no lock, so only its own node knows of it.

## MPI without the preloaded library (RUN28)

A check in the team's calls would miss programs that never join. So the launcher sets `PMI_PORT` and `OMPI_MCA_orte_local_daemon_uri` to a launcher that does not exist, and `MPI_Init` fails.
A rank's own `mpiexec` overrides both. `OMPI_MCA_ess=^singleton` failed: Open MPI 4.1 sets that variable itself. Open MPI 5 has no ORTE, and was not tried.

## The mount's command (RUN32)

Only failed reads were recorded. Now the one function that turns a failed look-up, listing or open into `EIO` records it too. A failed read-ahead still does not count, since the kernel asks again.
