# STR6: a dataset whose first chunks were lost replaced a sound one

**Found by** an independent tester (a model), on `bfc7fe74`.

**How it showed.** Three nodes died during `write_dataset(mode="w")`. It returned normally, the old dataset was gone, and the new one raised `RangeLost`.

**Cause.** Only a batch looked for lost bytes when it was published. A rename out of `.staging` did not.

**Fix.** The directory makes one check, `has_lost_bytes`, for staged bytes, moved bytes, and every array that a revision makes visible. That covers imports and restores too.
A restore that has only its snapshot's losses may still take a free name or a scratch array's, since that is how the rest is saved.

**Tests.** `faults/test_lost_drafts.py`, `directory::a_hidden_array_gets_no_name_while_some_of_it_is_lost`.

**Cost.** A write or an import is refused, and must be run again from its start, even if the three nodes were only away for a moment at its commit.
