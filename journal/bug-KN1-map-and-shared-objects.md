# KN1: the check missed `map` and `b = a`

**Found by** an independent tester (a model).

**How it showed.** `list(map(run, years))` gave every year the last total after a restart. After a step had done `b = a` between equal values, a restart had two objects where the first run had one.

**Cause.** Only a loop in the bytecode counted as a way to call a function again. Digests covered contents, and not which variables are one object. Every netCDF4, HDF5 and Zarr object had the same digest.

**Fix.** A function that unseen code calls may be called again, and its plain arguments must be the same after a restart. An iterator or a context that is resumed between two loops may use all that its expression mentioned. Sharing between variables is recorded like a variable. A handle is compared by its path, a Zarr store in memory by its contents, and a file that is open for writing counts as changed.

**Cost.** One more walk over the variables in each step. A job that keeps a netCDF4 or HDF5 output open across steps is not restarted.

**Tests.** `jobs/test_variables.py`: "map over years", "years left to map", "one object for two", "two objects for one", "netCDF handle", "netCDF output", "Zarr in memory".
