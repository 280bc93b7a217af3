# DS130: a short outage made a backup leave out another user's array

**Found by** an independent tester of the core, with the record checker's seed 10315.

**How it showed.** Three of five nodes were paused for 13 s during an operator's backup. The folder appeared without a healthy array, and `OSError` named it. Nothing in the pool was lost.

**Cause.** After `Unavailable`, a listing that succeeded was taken to show that the pool had been up, and so that the array had been purged. But a listing waits about 10 s for the pool.

**Fix.** Once the pool answers, the array is copied again. It is left out only if the directory says that its version is gone, or after three tries, so that one user's array still cannot stop the rest.

**Test.** `test_an_outage_that_passes_leaves_nobodys_array_out_of_a_backup`, in `tests/restores/test_restores.py`. The case that was reported was run again on real nodes.

**Cost.** An array can be copied three times. Three such outages during one array still leave it out, with the error.
