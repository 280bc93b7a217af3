# CL5: after one failed write, forked workers lost every view

**Found by** the independent review of `817c83f`.

**How it showed.** While the view of a write that had run out of room was still bound, workers died on healthy views, and `multiprocessing` hung.

**Cause.** One view's failed snapshot gave up the whole connection.

**Fix.** `client/view/inherit.rs` leaves out that view alone, and the child's warning names it.

**Test.** `test_a_failed_write_does_not_cost_forked_workers_the_other_views`. **Cost.** None.
