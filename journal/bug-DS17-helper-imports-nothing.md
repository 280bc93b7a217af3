# DS17: A task with files of its own imported nothing, and succeeded

**Found by** the independent review of `817c83f`.

**Seen.** Under `srun`, with one ensemble member for each task, all but the first waited 30 s and reported "helped".

**Cause.** A helper took the lack of a leader for a leader that had finished.

**Fix.** A helper that never saw the leader's lock compares all its files with the end of the dataset, value by value. Unless they
are equal it fails, and names `--no-helper`.

**Tests.** `test_datasets.py`: `an_import_that_has_imported_nothing_*`. `test_files.py`: `a_helper_that_met_no_leader_*`,
`a_helper_whose_files_only_end_*`.

**Cost.** A helper fails if its leader starts over 30 s later, though that import goes on. One that starts after the end reads
all the files.
