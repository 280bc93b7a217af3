# OPR7: a rewrite is taken for a restore

**Found by** an independent tester (a model).

**How it shows.** `a` is renamed to `b`, and `a` is restored beside it. After a rewrite of the dataset, `chmod` of `b` no longer closes its snapshots.

**Cause.** The new `a` inherits the link to its original. `restored_forms` takes two arrays that were published together for those of one restore, and gives the old `b` to the new `a`. CHK10 lies in the same lines.

**Why it is open.** That is how a logged rename applies, so a change needs a new format. Two ways round were worked out from the code, and not built:

| Way | Why not |
|---|---|
| The rewrite says `Succeed` for each variable | The old `b` then has two copies, and their random ids decide, as in CHK10. |
| The rewrite publishes each variable apart | It would no longer be one commit. |

**Test.** `security/test_restore_beside_a_twin.py::closing_a_variable_that_was_rewritten_with_its_twin_closes_its_snapshots` is expected to fail.

**Ended** by [rights that follow ids](rights-follow-ids.md). What is said above of its being open is history.
