# KN47: listings and the reads of compiled code were not checked (partly open)

**Found by** the documents' own admission.

**How it showed.** A restart used new files in silence.

**Cause.** They made no audit event that was followed.

**Fix.** A Python job's inputs include the reads in the [log of files](bug-LNC2-files-of-compiled-code.md), and the listings of its own code. A restart warns of an output whose size is not the committed one.

**Tests.** `jobs/test_inputs.py`, `jobs/test_outputs.py`.

**Cost.** Folders are listed twice. A job that lists a folder or group to which it then adds is refused, unless it does so in `repeatable()`.

**What is left.** Clocks and the environment differ at every restart, and only the program's meaning says whether that matters: [the inputs of a job](inputs-of-a-job.md) shows that, and the same for doubled lines. The working folder and the whole pool change with every other job. The inputs of C and Fortran are in the log and could be compared, which has not been written.
