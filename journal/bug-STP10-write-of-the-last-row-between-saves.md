# STP10: with `save_every`, a write of `[-1:]` went to an older row after an append

**Found by** an independent tester (a model). The table ended as [0, 3, -1], and the save was not refused.

**Cause.** The part that takes the lock writes nothing, so its record named no length, and the save declares explicit rows.

**Fix.** That part records its `write` ranges as updates, which always name the length. A staged range that has named none makes no claim. Resolving each claim again at every version was the other way, but would log an entry for each `[:]` in each step of a busy pool.

**Cost.** An outsider's append refuses the whole interval, even if the steps had only declared `[:]`.

**Test.** `jobs/test_unsaved_versions.py::a_write_of_the_last_row_is_refused_if_rows_are_appended`. The calls of `jobs/test_differential.py` include it.
