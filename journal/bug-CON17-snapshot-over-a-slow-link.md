# CON17: a snapshot never got through a slow link

**Found by** the developers or the testers of their fixes, after the review of `817c83f`; which of them was not recorded.

**How it showed.** A wiped voter behind a link of 1 Mbit/s was sent 12 MB in 100 s, for a directory of 6 MB, and still did not vote. It was sent the first MiB again and again.

**Cause.** Each MiB had 5 s to arrive, and one that was late started the transfer afresh. A faster link that is shared with repair can be as slow.

**Fix** (`replica/snapshots.rs`). Each has a minute, and the receiver keeps what it has for as long. The network fails a call to a silent node after 2 s in any case.

**Cost.** A voter keeps the parts of a snapshot whose sender has died for a minute instead of 10 s, or until the next one begins.
The leader makes no new snapshot while it sends one, so a voter that needs a newer one waits for the slow transfer to end.

**Test.** `a_voter_gets_a_snapshot_over_a_slow_link`.
