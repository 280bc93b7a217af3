# DS129: a late chunk of a delayed write that had failed overwrote later commits

**Found by** an independent tester of the clients.

**How it showed.** A worker froze in a chunk of `write_dataset(..., compute=False)`, and was given up. The computation then failed, and its user wrote the variable again. The worker woke, and put the old values back in silence.

**Cause.** Such a chunk did not ask the scheduler, since the write's receipt refuses it. But the receipt is made only once every chunk has succeeded.

**Fix.** It asks, with its lock held, as any other task's write does.

**Test.** `test_a_given_up_chunk_of_a_delayed_write_that_has_failed_overwrites_nothing`, in `tests/datasets/test_datasets.py`. The case that was reported, with a frozen worker, was run again.

**Cost.** One call to the scheduler for each delayed chunk of a new variable.
