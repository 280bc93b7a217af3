# PRG4: a restart overwrote the output of committed steps

**Found by** an independent tester (a model).

**How it showed.** Four steps wrote their numbers, and after a restart the file had `3 4`, with exit 0. The Fortran unit was under a symlinked folder, had stream access, or was never opened.

**Cause.** The check listed the calls that can empty a file. These make none, or make one under another name. It was the third such sibling of [LNC2](bug-LNC2-files-of-compiled-code.md).

**Fix.** `team/outputs.rs` judges the outcome: a resumed step must not add to a file that lacks what committed steps left. It compares the size, and for a file that steps keep open also the position and the 256 bytes
before it. That replaces the reading of Fortran's cuts, and also refuses most losses by a job's script. The record keeps its shape: for a file that steps write in sequence, the field for its date has minus the number of those steps.

**Options that failed.**

| Option | Why not |
|---|---|
| Compare every output's contents at the loop | An uncommitted step may have changed a netCDF file in place, rightly. |
| Refuse for every missing or shorter file | It would end jobs whose frames are archived, whose temporary folder is removed as they die, or whose log loses its unsynced end with its machine. |
| Follow every position | libnetcdf's classic format stops at the end of its buffer, which differs after a restart. A correct job was refused. |
| Drop the log of clearings | A netCDF file that is made anew has its old size. The first run's warning needs that log too. |

**Tests.** `jobs/test_outputs.py`: the "overwritten" cases, "cut under a link" and `test_steps_do_not_add_to_a_file_that_the_jobs_script_has_removed`. `c_and_fortran/test_team_files.py`.

**Cost.** A step that changes a file lists the process's descriptors. It was not measured. A job whose log was deleted before it is carried on is now refused, until it opens the log inside `repeatable()`.
So is one whose first resumed step is the first to rewind a file that earlier steps wrote in sequence. If just one had, that is so only if no later step rewinds it too.

**What is left** stays listed as LNC2: see [output files](../docs/jobs.md).
