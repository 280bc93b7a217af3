# CL15: an end call that was not admitted kept its locks

**Found by** the developers or the testers of their fixes, after the review of `817c83f`; which of them was not recorded.

**How it showed.** With too many calls in flight, a commit failed with `Unavailable`, or an abort seemed to succeed. The locks stayed for as long as the
program kept the view.

**Cause.** The node turned the call away and did nothing, while the program took the transaction for ended.

**Fix.** The node aborts a transaction whose end call it turns away (`gateway/session/calls.rs`).

**Test.** The gateway's `an_end_call_that_is_not_admitted_frees_its_locks`. **Cost.** None.

**Also.** A commit that carries a revision was left out. The same test now sends one too.
