# DS28: `up --nodes` deleted things beside a file called `founding`

**Found by** the developers or the testers of their fixes, after the review of `817c83f`; which of them was not recorded.

**Seen.** It deleted `key`, `conf/` and `node-0/`, also those of a pool with data.

**Cause.** Any file of that name was taken for the marker of an unfinished pool.

**Fix.** The marker has a fixed text, which is synced before anything else is made.

**Tests.** `test_files.py`: `up_deletes_nothing_beside_*`, `up_founds_a_pool_again_*`.

**Cost.** A folder that an earlier release left half founded has to be removed by hand.
