# K134: with `save_every`, ranks that waited for each other got no `Deadlock`

**Found by** an independent tester (a model). Both still waited after 45 s.

**Cause.** A part that begins by a claim is not in the directory's graph.

**Fix.** A begin that has waited for half a second tells the batch's node what its thread holds and wants, wherever it waits. That node looks for a cycle among waits that were all under way at one moment, and fails the last to join. It waits for `Gate::UnsavedSteps`.

**Cost.** One message each half second while a thread that has a range open waits.

**Test.** `jobs/test_unsaved_footprint.py::parts_that_wait_for_each_other_get_deadlock`, and those in `unsaved/waits.rs`.
