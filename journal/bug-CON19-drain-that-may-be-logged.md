# CON19: a drain that had failed took effect

**Found by** the developers or the testers of their fixes, after the review of `817c83f`; which of them was not recorded.

**How it showed.** `saltpan drain 7` failed with "the directory is stopped or cut off", and node 7 was then drained.

**Cause.** The error did not say that the request might be in the log. Calling a drain off had the same mistake.

**Fix** (`engine.rs`). In that case it says that the request may take effect all the same. Both requests can safely be made again, which settles it.

**Cost.** None.

**Test.** `a_drain_that_may_have_been_logged_is_not_said_to_have_failed`.
