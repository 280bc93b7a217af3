# PRG8: false alarms about output files (partly open)

**Found by** an independent tester (a model), in the [fix of LNC2](bug-LNC2-files-of-compiled-code.md).

**How it showed.** Restarts were refused for a rewound Fortran unit, SQLite's `-shm` file and a work file. Jobs that used `h5py.File(path, "a")` or `mkstemp` were warned, which holds up a drain.

**Cause.** Every first cut counted as a loss, and making a missing file counted as emptying it.

**Fix.** Cuts are judged [by their outcome](bug-PRG4-overwritten-outputs.md). A call with `O_EXCL` clears nothing. SQLite's side files are no outputs, and a change to its log counts as one to the database.

**Tests.** `jobs/test_outputs.py`: "rewound and cut", "database", "made only if missing" and "temporary". `c_and_fortran/test_team_files.py`: "rewound".

**What is left.** A work file that is emptied and then overwritten in place shows the same calls, sizes and positions as a netCDF file that steps fill. In a first run, `if missing: make` shows the same as `make`.
Letting either pass would bring a silent loss back, or let a drain destroy output. So the refusal and the warning stay.
