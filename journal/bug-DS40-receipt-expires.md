# DS40: a delayed write was made again after a day

**Found by** the developers or the testers of their fixes, after the review of `817c83f`; which of them was not recorded.

**How it showed.** Dask computed it again once its receipt had expired. An append then doubled its rows, and a region or a chunk reverted later commits.

**Cause.** A missing receipt was taken to mean "not made", however old the call.

**Fix.** From 23 hours after the call, the arrays must show that the write does no harm: the dataset has its old length, the region is unchanged, or the chunk is
unchanged or holds these very values. Otherwise it raises a plain `saltpan.Error` that says so.

**Tests.** In `tests/datasets/test_repeats.py`, `a_delayed_write_is_not_made_again_after_a_day`, `a_delayed_write_may_wait_for_more_than_a_day` and
`a_job_of_several_days_may_store_a_chunk_again`.

**Cost.** A delayed write that is first computed after 23 hours is refused if its dataset has grown or its place was written since the call. The clocks of
the caller and the workers must agree within an hour.
