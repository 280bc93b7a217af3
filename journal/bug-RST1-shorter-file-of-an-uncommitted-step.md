# RST1: a file that an uncommitted step left shorter counted as lost

**Found by** an independent tester (a model), in the [fix of PRG4](bug-PRG4-overwritten-outputs.md).

**How it showed.** A job whose steps each replace a netCDF file was refused after a crash.

**Cause.** libnetcdf reads a file before it replaces it, so the resumed step seemed to build on the shorter file.

**Fix.** That is a loss only if the resumed step makes the file longer, and does not make it anew.

**Test.** `jobs/test_outputs.py`: "replaced by a shorter one".
