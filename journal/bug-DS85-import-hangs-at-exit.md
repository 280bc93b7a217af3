# DS85: an import hung after one of its processes was killed

**Found by** the project's own test suite, on a crowded machine: `test_an_import_of_many_files_outlives_or_resumes_after[a process]`.

**How it showed.** The command never exited, and its other processes waited for tasks.

**Cause.** When a process dies, Python 3.11's executor fails each task and then ends the other processes. The first failure makes `map` cancel the rest, and the executor's thread dies at a cancelled one. At exit, Python waits for the processes.

**Fix.** The command kills those that are left after the executor's shutdown.

An independent tester found that this left a hang if the waiting tasks overfill their pipe, as one task for 200 variables does: Python also waits for the thread that sends them. It is now told not to, through a private attribute of the executor.

**Test.** `tests/transfer/test_file_values.py`: `an_import_ends_although_*`.

**Cost.** None.
