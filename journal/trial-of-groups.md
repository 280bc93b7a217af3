# A trial of groups, restores, delayed writes and exports

A tester who wrote none of this code read it, and then ran the same scripts against it and against 0.2, as three users and an operator.
Comparing the two releases' output found more than reading did.

## What did not hold

| Found | Cause | What was done |
|---|---|---|
| An array made under umask 077 was readable by all, where 0.2 gave 600. | Its group had been made in passing under umask 002, so it counted as shared, and its owner's children took its mode. | A umask that keeps others from reading now holds in every group. The Unix group still gets what the group gives it, or a colleague's variable would lock the team out. |
| `saltpan chmod 700 ocean` succeeded in silence, and every variable stayed readable. 0.2 refused it. | A group's read bits guard nothing. | The command says so. It cannot refuse: that is also how a group is unshared. |
| A subgroup with its own `x` was exported with the root's `x` as its labels. | Only names and lengths were compared. | The group's record of its dimensions decides, as in CF. |
| Coordinates named `../lat` or `/grid/lon` were left out of a partial export. | Paths were taken for names. | They are followed, and the attribute gives their new place. |
| Repeats of `01-JAN-2001`, `2001.01.01` and `2001-01-01_06-00-00` were joined. Steps a microsecond apart were refused as repeats. | Three forms were unknown, and the key was a float. | The forms are read, and the key is exact. |
| Bounds in `weeks` were shifted as if they were days. | The unit was unknown. | The join is refused. |
| A deleted group came back from a snapshot with its last mode if it was restored at once, and with its saved one later. The record's checker found this. | The directory answered for it until it was collected. | It never answers for a deleted group, so the saved mode comes back. |
| A dataset cannot move under its own name, and an emptied group blocks a move. 0.2 allowed both. | Groups are objects. | Upgrade steps. |

## A variable that was saved alone

A variable or a subgroup that was saved alone, and is restored after its coordinates were rewritten, is read at the new labels. 0.2 does the same.
The save has no labels to compare, so the restore now warns. Refusing whenever a coordinate is newer than the save was rejected: `mode="w"` rewrites equal
coordinates all the time, and a backup records no version. The cure is to record a digest of the labels in the snapshot and the manifest.

That was overruled: a warning still leaves wrong labels, and a refusal costs only a `--to` and a move. A manifest now has the pool's version, and the restore asks the
directory whether each unsaved coordinate has been replaced, edited, overwritten or cut since. An append passes. Digests would spare the refusal after `mode="w"`, but the
directory cannot read bytes, so a snapshot would stop being one log entry.

Times such as `01/02/2001` and `2001-032` were also unchecked, and so was one instant in two zones across a month's end. They are checked now. The first form is
read both ways, and goes backwards only if it does so in both.

## What held

- **Permissions.** A dataset whose arrays were closed stayed closed through added variables, `mode="w"`, delayed writes and four kinds of restore. A squatter on a deleted name got nothing.
- **Delayed writes.** A write, an update, a truncation, a region and a restore just before the last task each refused it. An append, a move and a `chmod` did not.
- **Old backups.** Nine datasets that 0.2 saved, whole and one by one, came back with the same values, attributes and order.
- **Bounds** in plain units were right in joins, appends and `write_dataset`, as floats and integers, in two calendars. Text's fill survived Zarr, also beside arrays from format 3.
- **0.2's documents.** Their snippets and examples run unchanged, and every option that they name exists.
- **Limits.** Both releases write 8,000 delayed variables, and both refuse 8,000 eager ones, at 4,096 a batch. With 4,000, writing, replacing, appending, truncating, restoring, moving and deleting work.
