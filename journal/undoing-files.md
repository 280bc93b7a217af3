# Undoing files

## The problem

[Restarts by consent](restarts-by-consent.md) left alone what an uncommitted step, or the code after the last loop, had done to a file, and argued that the pool could not tell a right repeat from a wrong one.
An independent tester (a model) showed that it can: an append, a truncation, a write in place and a rename are different calls. A kill lost a rewritten history file (RUN25), tore a netCDF-4 file
at three of a step's six writes (RUN30), and lost parts that had been merged and removed (RUN33). Appends, running sums and moved inputs were doubled or skipped (RUN31).

## Options

| Option | Outcome |
|---|---|
| Refuse all but new files and appends | It refuses netCDF history files, SQLite, and write-and-rename, which are ordinary work. |
| Cut each file back to its length in the checkpoint | It mends only appends, does not know new files, and cuts files that the uncommitted step never opened. |
| Redirect a step's writes to copies, and rename them at the commit | Every call that takes a path must be redirected, and a crash between the commit and the renames needs a redo log. |
| Save only the pages that are overwritten | Cheaper for a large file, but stores through a mapping and the C library's own writes pass no hook. |
| **An undo log, written before the call** | Chosen. It is SQLite's rollback journal, for whole files. |

## The rule

After a restart, files are as the last commit left them. That ends the four, and the leniency for a replaced file that is shorter. A refusal for a lost file now comes before any step, or the code after the last loop, runs.

- **The log records states, not calls**: what each name had when it was first touched. So ranks on many machines share it with no lock and no order. An entry is a symbolic link, which appears whole and only once.
- **It lies in the working folder**, since the preloaded library has no connection to the pool, and hard links need the output's file system.
- **Rank 0 rolls back when the team forms.** A job under Slurm has no launcher, and no record before then. It first commits an empty batch on the checkpoint's version, because the last step's commit may become visible late.
- **Nothing is deleted.** Another writer's bytes after the step's own look the same, so all that is taken out is set aside.
- **A folder cannot be linked**, so moving one that the step has not made fails at the call.
- **Standard errors are never cut**, since they say why the job died.

With it came four smaller changes. MPI's files are exempt only at the top of the temporary folder, and no longer by a prefix anywhere (RUN24). Caches are exempt where their variables name them (RUN27).
A script may append to a log that no step writes. A shell opens `> FILE` before it gives a command its variables, so the advice is now `sh -c` (RUN26). A job without the library is refused (RUN29).

Against it: a file that is written in place is copied in each step, so a history file that grows for N steps costs N² where blocks cannot be shared. That was not measured.

## Links, moved folders and failed calls (UND1 to UND12)

An independent tester (a model) then found twelve faults. Most came from taking a name for a file.

| Rule | It ends |
|---|---|
| A call that cannot make a name does not note a missing one. Withdrawing the note after a failure would race with a rank that makes the file. | UND1 |
| A write is saved for the file that it reaches. A dangling link is followed. A new hard link only notes the name that it was made from, which is saved at the first write; saving it at once would revert later edits to every linked input. A file with several names has one first length. | UND2, UND3 |
| A folder that the step moves is its own, and is marked by inode. Names under it had nothing. Whatever takes the name of a removed folder is the step's own too. | UND4, half of UND8 |
| Whatever loses its name is linked, even if it has been copied, and so comes back as the same inode. On another file system, a symbolic link is copied, and a file gets its group before its mode. | UND5, UND9 |
| A file that can no longer be written gets its old mode back first. | UND10 |

Still open, each with an expected failure:

- **UND7.** The log knows that a file was opened to write, not that it was written. The calls differ, but the C library's own writes and stores through a mapping pass no hook, and under Slurm nobody is left to compare the file when the job dies. A rename that fails has noted its target in the same way.
- **UND6** needs a rollback before the rank's script, and **UND8** a wrapper for `mkdtemp`.
- **UND11** needs a copy that skips holes, and **UND12** a way to set bytes aside that takes no room.

## Spawns, modes, and other ranks' outputs (FLS1 to FLS4)

An independent tester (a model) found four more.

| Rule | It ends | Rejected |
|---|---|---|
| The parent logs each open of a `posix_spawn` as its own, in the folder that the child will be in. A spawn that fails counts, since it may have emptied the file. | FLS2 | A wrapper on `addopen`: one list of actions may serve many steps. Opening in the parent: that changes what FIFOs and terminals do. Saving in the child's constructor: the file is emptied by then. |
| The first mode and group of each inode that a step sets are noted apart from its name. The rollback opens those folders up, undoes the rest, and then puts the rights back. | FLS3, FLS4 | An ordinary note: it would cut back a later edit to a file that only got a mode. Opening up every folder in the way: an outsider's seal should stop a rollback. |
| When all have voted, rank 0 measures again each output that another rank has changed in the step, and commits that length. | FLS1 | A barrier before the ranks measure: one more round in every step of every job. Forgetting such outputs: a shared file would lose its check. |

The test of FLS3 found one more: on another file system, a new file was set aside beside its name, which kept its new folder from going. It now goes beside the outermost new folder.

An older test then failed once, at a load of 125. A restart skipped its last loop with no round, so rank 0 moved a file while slower ranks were still checking it, and they refused the job. Skipping the last committed loop is now a barrier, as running it was.

The wrapper reads glibc's private list of actions, whose layout a test pins. A program that was linked to the `posix_spawn` of glibc before 2.15 gets the newer one, which does not hand a script with no `#!` to the shell.
If rank 0 finds another inode than the rank did, it may see a namesake on its own disk, so it never raises that length. The cost of the further sync for each `chmod` was not measured.

## Bounds

These are not cases that the pool could never tell.

- An output that an outsider replaces by one as long is not noticed. A digest would tell, but costs a read of every output at every step.
- A rank commits the lengths of its latest 128 outputs. The undo log has no such bound.
- Files on the own disk of another machine than rank 0's are not undone. One that is longer gets a warning, and one that is shorter is refused.
- A rank of an earlier attempt that was only paused can still write to a file, since no fence reaches the file system.
- What a restart's script appends to the standard output before the team forms is set aside with the uncommitted step's lines.
- A change of owner, ACL or times is not undone. A file that comes back from a copy on another file system loses its owner and ACL.
