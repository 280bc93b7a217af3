# LNC2: compiled code cleared the output of committed steps (partly open)

**Found by** an independent tester (a model).

**How it showed.** A job that made a netCDF file before its loop lost steps at a restart, and exited with 0. A killed rank also lost the lines in its buffers.

**Cause.** Only Python's audit events were followed.

**Fix.** The preloaded library logs each use of a file by a rank or its children. Steps flush their files and commit those that they changed, under a key of the state. A restart that clears one is refused. Looking at open descriptors would not do: a step opens and closes its file between two looks.

**Tests.** `jobs/test_outputs.py`, `c_and_fortran/test_team_files.py`.

**Cost.** About seven system calls for each file that a Slurm job or a rank opens, and a `stat` of each output in each step. It was not measured. A C or Fortran job that makes its log anew outside `repeatable` is refused.

**What is left.** See [output files](../docs/jobs.md). A file that someone else shortened only gets a warning, since a rotated log would otherwise end a job for good.
