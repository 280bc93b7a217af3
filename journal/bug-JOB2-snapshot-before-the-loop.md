# JOB2: a snapshot from before the loop showed a later step

**Found by** an independent tester (a model), at `bfc7fe74`.

**How it showed.** A drift against `pool.snapshot()` or `xr.open_dataset()` was 131.69 for 212.71 after a crash.

**Cause.** A read was judged by where it was made, and not by where its version was fixed.

**Fix.** The checkpoint keeps one span for each array that steps have changed. A read through a nameless snapshot from before those steps is refused (`team/pins.rs`). Pinning the first version again was no option: nothing holds it once the ranks have died.

**Cost.** Rank 0 merges every rank's spans at each step. If the read comes only after the loop, there is no warning, and the refusal comes at the job's end.

**Tests.** `jobs/test_variables.py`, the cases with `snapshot` or `dataset`.
