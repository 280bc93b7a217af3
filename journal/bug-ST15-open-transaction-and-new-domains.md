# ST15: a transaction that was open while the domains changed was acknowledged unspread

**Found by** the developers or the testers of their fixes, after the review of `817c83f`; which of them was not recorded.

**How it showed.** A job wrote while the [only node of a third domain](bug-ST12-only-node-of-a-third-domain.md) was down. The node returned, and the job
committed with no copy on it. Until repair had spread the data, the loss of two domains lost it. In a pool of two racks that grows, the loss of one could.

**Cause.** Holders were kept apart only when they were chosen. A top-up replaced those that had left, and the directory takes holders that share a domain.

**Fix.** When three domains are up, a top-up also replaces holders that share one, and cuts the extent anew if it must. That happens in the background
when the membership changes, and once more in the end call.

A writer goes by the membership that it last heard. A commit within a heartbeat of the change may still be placed for the pool as it was. It then counts as under-protected, and is spread
like any older data.

**Test.** `engine::a_transaction_that_is_open_when_a_third_domain_returns_commits_in_three`.

**Cost.** Such a transaction sends its extents again. If that cannot be finished in its end call, or a domain has no room, the commit is refused, as after a loss.
