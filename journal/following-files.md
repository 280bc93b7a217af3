# Following files

A restart knew a file by its name and length. So it took other writers' bytes (K107), missed replaced outputs (K108), repeated unseen writes (K116), and
read open inputs from their start (K118). Each option below was judged first by whether it would refuse an ordinary restart.

## Whose bytes (K107)

| Option | Why not |
|---|---|
| Note the length at each close | A kill closes nothing, and a writer between the step's open and close is missed. |
| Let the launcher note lengths once the ranks are dead | A plain `srun` has none, and a writer during the step is missed. |
| Count in a mapped page | A machine's crash loses the count but may keep the data, so every such crash would be refused. |
| **Count before each write, as the length of a file** | Chosen. |

`ftruncate` reaches the file server before it returns, so the count is never behind. It costs a call to that server, so a process gives its counts up after 64
writes in a step. So does a file that it also has open by a script's `>>`, and a step that starts a static program. Those, and files that are opened to read too
or in place, are set aside whole as before: a seek, a mapping or a truncation changes their length by no amount that a count would give.

The step's bytes cannot be cut from the middle while another job appends, so the restart is refused.

## What an output holds (K108)

| Option | Why not |
|---|---|
| All names in the checkpoint | Every rank sends its whole list at every step. |
| Inodes and dates | A rollback changes both, and so does the `touch` that keeps files from a site's purge. |
| A digest of all bytes | A log that grows for N steps costs N². |
| **A ledger beside the undo log, with sampled digests** | Chosen. |

Rank 0 measures after all ranks have voted, so shared files need no correction. The checkpoint has the ledger's length, which release 0.4 drops, so a ledger
that has missed steps is never believed. Deleting it waives the check.

Sites move finished outputs to tape while a job runs, so each step looks again at some older files and takes in what it finds. The first build dropped a file that had changed,
and so lost sight of just those that static programs write. Only a change since that look is refused.

## Unseen writers (K116)

Refusing every static program would refuse `ldconfig`, which `ctypes.util.find_library` runs. Landlock could refuse only their writes, but also those that
make a whole file anew, which are harmless, and many sites' kernels lack it. So a step only leaves a hint. Without a hint, an output that has grown has another writer, and stays.
A file that nothing else in the job has written is in no ledger, and its name passes no wrapper.

## Positions (K118)

| Option | Why not |
|---|---|
| Refuse an input that stays open | It refuses every model that keeps its forcing open and seeks. |
| Refuse a restart's first read that has no seek before it | GNU Fortran makes no call for `rewind` or `rec=1` at the start, and a small file is read in one call. |
| Move every descriptor back | netCDF, C++ and Fortran remember the position and skip a seek that seems needless, so a right program would read wrong bytes. |
| Move streams and Python's objects, and judge the rest by their order | Built, and taken out. Programs remember their place too (PRV1, PRV2), and records wrap round (PRV3). |
| Move nothing, and judge all by their order | It keeps PRV3, and extends it to streams. |

So K118 is open. In the attempt, a file counted as read in order once two saves of a loop had found it further on, none further back, and it had not reached its end. After one, reading the next
record looks the same as reading the same record in every step. GNU Fortran's own `FTELL` sees through its buffer. C++'s buffer hides a small file's position.

The first build took its baseline before Python had put a reader back. That place lies behind the end of the old buffer, so a right restart whose step read nothing was refused.
