# CL28: a transaction of hundreds of small views could never commit

**Found by** the developers or the testers of their fixes, after the review of `817c83f`; which of them was not recorded.

**How it showed.** 400 views of 2 MiB, or 3,000 of 256 KiB, ended in `Unavailable` at 1 Gbit/s.

**Cause.** [CL1](bug-CL1-unsent-bytes.md) lets any view keep 2 MiB for the end call, limits the stores under way for each view alone, and does not count views that are private copies.

**Fix.**

- When a program's views together keep more than its share, or 32 MiB if that is more, the oldest batch of any is stored (`paging/policy.rs`). A loop that comes back to it gets pages, as when memory is short.
- A writer's loads wait while the stores under way of all its views exceed a quarter of that share, or the limits of four views (`client/pager/allowance.rs`).
- Small writable views are in memory from the start only up to half of the share, or 96 MiB if that is more, in one transaction. Further ones of over 16 KiB are paged on demand (`client/transaction.rs`).

**Cost.** Only transactions with more than 96 MiB of small views, or more than 16 views and a smaller share than they would keep, pay. The share is 192 MiB until the node has measured its network.
With that share, on a crowded machine, a loop over 300 views of 2 MiB side by side took 26 s instead of 4. The pager's work for each fault grows with the number of views: 8,000 of 32 KiB took 52 s instead of 8,
and 16,000 had not been written after five minutes.
A system call on such a view needs `saltpan exec`, as on a large one.

**What is left.** Each program may keep 9 MiB uncounted, and 96 MiB in small views. If so many end at one moment that their node cannot send that in 8 s, their end calls raise, and nothing is saved:
eight were enough at 1 Gbit/s. That was [CL43](bug-CL43-tiny-views-together.md).

**Tests.** `test_a_transaction_of_hundreds_of_small_views_commits`, `test_a_transaction_of_thousands_of_tiny_views_commits`.
