# A log of commits, and snapshots that take themselves

**The problem.** In a pool that forty people share, nobody could tell who had written an array: the directory kept only the date of its last write.
`saltpan job` knew what a job had declared, but only in each node's memory, so a restart forgot it. And yesterday's version existed only if somebody had asked for it.

## The log

### Where it lives

| Option | Verdict |
|---|---|
| Each node notes its own commits, and `log` merges them, as for job records | A dead node's commits would be missing, and a commit whose node never heard the answer would be wrong either way. |
| Read it out of the Raft log | That is cut at 4 MiB, which is about a thousand commits. |
| In the state machine, written by the entry that publishes | **Chosen.** It is the same on every voter, and is there exactly if the commit is. |

Two places publish users' bytes, `publish_record` and a batch's last entry, and one more cuts or shares them. Each adds one line for each array.
Staging adds nothing, so the work of a step does not depend on its ranks. A batch's bytes are read off its staging arrays when publishing starts,
so a task that was retried counts once.

### How the job's name gets there

It is a field of `User`, which every commit already carries. A field in `Commit`, `JointCommit`, `OpenBatch` and `Catalog` each would have been four ways to forget it.
The gateway sets it only for what can be logged: reads and the parts of a batch go without, and cost two bytes more in a message.
A node joins commits of one `User` only, so two jobs never share a line. A lone program has no job, and not `NODE:PID` as in `saltpan job`:
otherwise ranks under a plain `mpiexec` would each be a cohort of one, and lose their joint entries.

### Who pays

The first idea was to charge each line to the array's owner, as map entries are. But a full log is 13 KB, five times an array's own record, and it grows
without any check: an owner near their share could no longer rewrite an array in place, which must always work. Paying for a full log beforehand would have cut the number of arrays sixfold.

So the logs share 1/32 of the directory's room, which is counted in its footprint and in nobody's share. When that is full the longest log loses its oldest line.
Every array keeps its last one: 256 bytes beside the 2,560 of its record. A user with a million busy arrays can therefore shorten everybody's logs, but cannot empty one, or stop a commit.

A group's log is merged by the client. It stops at the newest line that any of its arrays has dropped, since an older step would be shown with some of its arrays and bytes missing.

### What it costs

The directory's processor time for one step of 65,536 ranks and ten arrays, with the logging and with it compiled out:
`cargo run --release -p saltpan-directory --example scale -- --ranks ttttTTTT`. Medians and ranges of 15 steps, the two builds in turn, on an AMD EPYC whose 32 cores had a load of about 120.

| Step | Lines logged | Without | With |
|---|--:|--:|--:|
| One batch | 10 | 306 ms (240 to 392) | 315 ms (255 to 400) |
| 512 joint commits | 5,120 | 422 ms (373 to 524) | 445 ms (378 to 560) |

Ten lines cannot take 9 ms, so the first row shows the noise. The second is within the ranges too, and bounds a line at about 4 µs.

## Schedules

| Who takes the snapshot | Verdict |
|---|---|
| A process of the user's, or cron | That is what nobody remembered to set up, and it dies with a login machine. |
| The state machine, on a `Maintenance` entry | A large snapshot takes many entries under a transaction's id, may queue, and may wait for a collection. All of that would have needed a second form without a transaction. |
| The leader's node, as ordinary catalog changes of the schedule's user | **Chosen.** Rights, quota, turns, doubts and large snapshots are the user's own, with no new code. |

The directory has the schedule, and a *turn*: the version of its last change. Taking and deleting name the turn that they are for, so two leaders, or a repeat, make one snapshot.
The schedule lists its snapshots by name **and version**, and deletes only one that matches both. A name alone would have deleted a user's own snapshot that took over the name.
`DeleteSnapshot`'s `unchanged_since` looked like that check, but it also fails if an array was overwritten meanwhile, so a busy dataset's schedule would never have got rid of one.

- It takes before it deletes. A schedule that is over its quota therefore stays stuck, and says so. The other order would have cured that by deleting the last good snapshots one by one.
- Anyone can foresee the next name, and all users share the names of snapshots. If it is taken, a random suffix is added.
- A due date further off than one period and a minute counts as due, so one leader with a clock in the future does not stop it for years.
- A failure is a note in `status`, not a problem: one user's quota should not make the pool `degraded`.
- The daemon starts the task, and not the engine, so the simulation's traces have no poll in them. The directory's tests play the leader's node, and `test_schedules.py` has real ones.

A rebuild treats a scheduled snapshot in its uncertain tail as any other. Setting or cancelling a schedule there is kept, even if its doubt is undone.

## Job records

They stay on the nodes, since a record changes every second and is only a guide. Each node appends changed records to a file, within a second or two of a program's end and every 10 s while it runs,
and rewrites the file when it has doubled. Rewriting it each time would have been up to 64 MiB for one change. Appends are not synced, so a power cut may lose the last half minute.
A node that is down or has been emptied is still missing from a report.

## The recorded check

A `chronicler` reads logs from any node under faults, and the audit reads them after the last power cut. The judge demands each returned commit from the oldest line on, no line
without a call that can explain its version and bytes, and that a line never changes. Four mutations of a record show that it can fail.
Its first run reported 53 lines with the wrong user. The log was right: the judge had assumed one writer, and a second user also writes those arrays. Each call now records its own.
