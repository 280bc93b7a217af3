# LNC2: a restart cleared the output of committed steps

**Found by** an independent tester (a model), in the first version of the [check of inputs](inputs-of-a-job.md).

**How it showed.** A job that cleared its folder before its loop ended with only the last steps' files, and exited with 0.

**Cause.** Each rank knew only some files that its own Python had written.

**Fix.** Ranks also commit when their steps ran. A restart that empties, moves or removes a file of such a date is refused, whoever wrote it. It costs a `stat` for each such file.

**What is left.** libnetcdf empties a file with no audit event, so `test_a_file_that_libnetcdf_makes_anew_loses_no_step` stays marked. Wrapping `netCDF4.Dataset` was not tried. Another writer's file is missed if an uncommitted step wrote it last, or if the file server's clock is far off. The refusal comes after the files are gone.

**Tests.** `jobs/test_variables.py`: "files removed one by one", "folder that others fill", "file moved aside", "file loaded and saved".
