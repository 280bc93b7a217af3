# LNC5: netCDF inputs counted as changed

**Found by** an independent tester (a model), in the first version of the [check of inputs](inputs-of-a-job.md).

**How it showed.** A job with an `MFDataset`, a dataset in memory, or one opened before `chdir` was refused.

**Cause.** A handle whose path named no open file was taken for an output.

**Fix.** A relative path is matched by its last part, an `MFDataset` by its files, and a dataset in memory by its values, which are read in each step.

**Tests.** `jobs/test_variables.py`: "netCDF inputs with no path", "netCDF in memory".
