# PRV3: a restart refused steps whose records wrap round

**Found by** an independent tester (a model).

**How it showed.** Each step read month `step % 12` of a netCDF file. A restart at step 12 was told to "have each step seek to its own record", and so was every later attempt. 0.4 finished the job.

**Cause.** The fix of [K118](bug-K118-an-open-input-started-again.md) took a position that had risen at two saves for reading in order, and refused a first step that ended before it.

**Fix.** That fix is undone. By its position, a step that seeks to January cannot be told from one that starts the file again.

**Test.** `test_steps_may_seek_to_records_that_wrap_round`, in `jobs/test_followed_files.py`.
