# KN47: a restart mixed old and new inputs

**Found by** the documents' own admission.

**How it showed.** A job read a rate before its loop. After an edit and a restart, half of its steps had used each value, and it exited with 0.

**Cause.** Only the job's own steps were thought of as changing what it had read. Attributes on `team` were hidden behind a handle.

**Fix.** Each rank commits what it read outside its steps: arrays, lengths, attributes, snapshots, and files that Python opens. A restart compares them. It is also refused if it has emptied a file that steps added to. Attributes on `team` are variables.

**Cost.** Up to 1 MiB of each array and 64 MiB of files are read twice before a loop. A job whose input has changed is refused. With the audit hook and the other new checks, an empty step of `bench/step_checks.py` took 3.0 ms for 2.4, and 400 to 450 ms for 320 with 100,000 tuples.

**What is left.** What never passes through the library or the interpreter. [The inputs of a job](inputs-of-a-job.md) shows why, and `test_what_another_program_reads_for_the_job_gives_no_mixed_answer` stays marked.

**Tests.** `jobs/test_inputs.py`; `jobs/test_variables.py`: "attribute of the team", "file made anew", "Zarr made anew".
