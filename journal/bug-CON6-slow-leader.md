# CON6: a slow leader kept the lead

**Found by** the independent review of `817c83f`.

**How it showed.** With 150 ms a call on the leader's disk, a small write behind its user's 64 renames ended in `Unavailable`.

**Cause.** The leader applies nothing before its own sync, but gave way only for writes that lagged by over 200 ms. Each rename goes through the log
alone, and all of a user's commands stood in one queue.

**Fix.**

- The leader times its own writes against the commit by the others (`FlashLag`). One lags if it takes 40 ms, and four times as long as theirs. When the lags
  add up to 1.5 s it gives way; each write that does not lag halves the sum. Flash that is slow everywhere changes nothing.
- A user's large commands enter its queue one at a time, so a small one waits for two at most, whatever the disks do.
- Slow rounds of confirmation add up too; one quick round used to clear them. A node gives way for that at most every 30 s.

With one voter dead and the leader on a bad link or disk for 15 s, the longest stall of 60 simulated runs was 2.4 s. The rule for rounds shortened only a few of those.
With two voters dead as well, every commit needs the bad link, whoever leads.

**Tests.** `test_a_slow_disk_under_the_leader_holds_up_no_job`; `slow_voters.rs`; `a_callers_small_and_large_proposals_take_turns`.

**Cost.** More hand-overs, of about a tenth of a second each. A user's renames, snapshots and very large commits each wait for the small commands that it has queued meanwhile.
