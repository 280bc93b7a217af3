# K114: with `save_every`, a standing Dask cluster's worker read the last save

**Found by** an independent tester (a model). It read [0, 0, 0, 0] for [0, 1, 2, 3], through an array that the rank had sent it.

**Cause.** The node knows a job's processes only by their ancestors, or by `step.batch`.

**Fix.** An array that is pickled in a step, while it has unsaved writes, names the batch of its save. A process that is not the job's is refused through it while the directory has that batch open, on any node. Naming the step would have worked only on nodes that have a rank.

The rest cannot be fixed. A worker that opens the array by name, or keeps a copy from before the writes, makes exactly the calls of a notebook that watches the job, and is promised the last save. docs/guarantees.md says so.

**Cost.** A local call for each array that a rank pickles between saves. A monitor that is sent such an array must open it by name, or wait for the save.

**Test.** `jobs/test_unsaved_footprint.py::an_array_that_is_sent_to_another_program_does_not_show_it_the_last_save`. The calls of `jobs/test_differential.py` include it.
