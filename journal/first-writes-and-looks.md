# First writes, looks, open appends and gifts

Ends UND7, RUN21, RUN34 and RGT9, which an independent tester (a model) had found. In each, the pool acted on less than it could know.

## A file is saved when it is changed (UND7)

The [undo log](undoing-files.md) took an open that may write for a write, and a call for its success. So a restart reverted a user's correction to an input that Fortran had opened.

| Option | Outcome |
|---|---|
| Compare the file when it is closed | It misses the usual case, a program that dies of a bad input while that is open. A mapping outlasts its descriptor. |
| Let the launcher compare once the ranks are dead | A job under Slurm alone has none, and it does not see another job's edit during the step. |
| Take a change that is dated after the crash for an outsider's | Nobody records when a machine died. |
| Open read-only, and reopen at the first write | An unseen write would fail loudly, but duplicates, offsets and write locks break. |
| **Mark the description, and save at the first write** | Chosen. It also spares the copy of every input that Fortran opens in a step. |

The earlier entry held that the C library's own writes pass no hook. That was wrong: the library already replaced `_IO_file_write`, for views.

- The mark is `F_SETSIG`, which follows `dup`, `fork` and `exec` with no table. It costs a restartable job one `fcntl` for each write, and other programs one load.
- The copy is now made while SQLite holds its lock, and closing any descriptor would end that. So it reads through the program's own.
- A failed call could not withdraw its note, since another rank may rely on it. Now each thread adds a claim to the note, and withdraws only that.

What remains has the same calls in the right and the wrong case. Stores make no call, so a shared mapping of a writable descriptor counts as a write. So does an open that cannot read, and one for direct I/O, which may go on by a ring.
Against it: a write by a bare system call or `io_uring`, through a descriptor that the C library opened to read and write, used to be undone and is now unseen, like all else that static programs do.

## A step may not change what was looked for (RUN21)

| Option | Outcome |
|---|---|
| Make each answer an input, and compare at a restart | It refuses late, and libraries' searches differ from machine to machine, so it would refuse right restarts. |
| Give a restart the first run's answers | It refuses nothing, but a model that reads its restart file "if it exists" would start afresh in silence. |
| **Refuse the step that makes or removes the name** | Chosen. Only the job's own changes count, so searches cost nothing, and the first run shows it. |

The undo log already lists what all ranks' step has made or removed. Each rank sends rank 0 the digests of its looks with its first vote.

`Path.resolve()` and `click.Path` call `stat` on future outputs. In Python, the caller tells those from the program's own, as it does for listings; that takes wrappers around four functions of `os`.
Elsewhere every look counts. A job that looks before its team forms can see what its last attempt has left; it is refused if the rollback then changes that answer.

| Remainder | The right program | The wrong one |
|---|---|---|
| `stat` of a file that steps append to | Asks whether it exists | Uses its size |
| `opendir` outside Python's own code | Imports a module, or finds its inputs by a pattern | Counts its outputs |

A file that someone else makes between two attempts is noticed only if the job then reads it.

## Every part that writes is known to the directory (RUN34)

A step's commit is refused while a part has a lock request. An append took no lock, so it sent none. It now sends one with no claim, which never waits.
That is one more log entry for each part that only appends. A count on the part's own node would have missed workers on other machines.

## A purge looks at those who gave its user an array (RGT9)

| Option | Outcome |
|---|---|
| Mark an array that has changed hands | Its new owner's next rewrite makes an array with no mark. |
| Report every user's deleted arrays | Any stranger's snapshot would fail every purge. |
| **Record who has given whom an array, and when last** | Chosen. It links no two arrays, has one entry for each pair of users, and is closed over chains of gifts when it is written. |

Format 9 did not record gifts, so one from before an upgrade is found only by its name or dataset, or by an operator's purge.

## Four refusals of the undo log (UND6, UND8, UND11, UND12)

- **UND6.** Rank 0's `saltpan exec` rolls back before its command, and the other ranks wait for its mark. The log is rolled back again when the team forms, since only then is every old rank known to have been killed.
  It stays open for a job with no launcher: there, `saltpan exec` cannot tell a rank from a worker that starts during a step.
- **UND8.** `mkdtemp` and `mkstemp` are noted just after the call, which alone knows the name. A crash in between leaves an empty temporary.
- **UND11.** The copy leaves zeros out. `SEEK_DATA` would be faster, but moves the position of the program's own descriptor.
- **UND12.** With no room, an appended tail is moved in pieces from its end, and a file that was overwritten changes places with the log's copy. One that has other hard links still needs room for its copy.
  A kill between cutting a piece and writing it loses at most 1 MiB of what was being undone.
