# CL1: a transaction that went over its views again could never commit

**Found by** the independent review of `817c83f`.

**How it showed.** Three passes over two views of 400 MiB, at 1 Gbit/s, ended in `Unavailable` at every attempt.

**Cause.** Each view that was reused kept up to 512 MiB unsent until the end call, however many there were and however slow the network was.

**Fix.** A node measures how fast it protects extents, while any is in flight (`engine/throughput.rs`). Its programs together may keep what it protects in 3 s; before any measurement, 192 MiB.
Users share that equally, then the programs of each (`gateway/programs.rs`), then their views (`paging/views.rs`). A view keeps no more than its share behind the program, and its windows take
at most half as much again. The rest is stored as the program goes, which slows it down.

**Cost.** A writable view that is larger than its share is sent, and fetched again, in every pass, even the pages that are only read. The local protocol has a new message and a new field.

**What is left.** Any program may keep 9 MiB, and a walk down columns one page of each row. [CL28](bug-CL28-many-small-views.md) deals with many small views. A network that becomes
much slower just before the end call can still make it fail; the next attempt has the new measurement.

**Tests.** `test_a_transaction_that_goes_over_its_views_again_commits_on_a_healthy_pool`, `the_limit_follows_the_rate_and_idle_time_does_not_count`.
