# DS83: delayed appends that were submitted one by one were refused

**Found by** an independent tester of [DS61](bug-DS61-delayed-appends-shuffled.md)'s fix, which caused it.

**How it showed.** `[client.compute(job) for job in jobs]` raised "has gone first" for some of them.

**Cause.** Only the appends of one computation depended on each other.

**Fix.** On a cluster, an append asks the scheduler for the earlier ones of its thread. It gives its thread back, and waits for those that are unfinished.

**Test.** `tests/datasets/test_datasets.py`: `delayed_appends_that_are_submitted_one_by_one_*`.

**Cost.** It polls, so each such append may start up to a second late.
