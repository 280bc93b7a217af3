# DS38: a broken link in a Zarr store was imported as unwritten

**Found by** the developers or the testers of their fixes, after the review of `817c83f`; which of them was not recorded.

**How it showed.** A store whose chunks were links into an archive that was not mounted came in as fill values. A variable that was such a link was left out. The import succeeded.

**Cause.** Zarr takes a file that it cannot find for a chunk that was never written.

**Fix.** An import raises for any broken link in a store, unless it is in a variable that is dropped.

**Tests.** `transfer/test_files.py`: `test_a_broken_link_in_a_store_*`.

**Cost.** One more listing of a store each time that it is opened. A broken link that is no part of the dataset needs `--drop` too.
