# REV8: a requeue onto more machines started again

**Found by** an independent tester (a model), at `bfc7fe74`.

**How it showed.** `sbatch --nodes=2-3` made 14 steps for 10.

**Cause.** A record's name includes the size and the folder, and no match meant step 0.

**Fix.** A requeued run looks at all its job's records (`team/requeue.rs`), and is refused if one with its label may be its own. Naming records by job and label alone was the other option, but would refuse unnamed runs side by side, which are right.

**Cost.** A requeued run lists its user's records. Unnamed runs side by side may be refused after a requeue.

**Tests.** `jobs/test_identity.py`, `test_a_requeued_run_of_another_size_or_folder_is_refused`.
