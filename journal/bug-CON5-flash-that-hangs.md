# CON5: a voter whose flash hung could stop the pool for good

**Found by** the independent review of `817c83f`.

**How it showed.** One voter was dead, another's flash hung, and a third restarted. Six of eight nodes were sound, and nothing committed. Simulated: 8 of 8 seeds, in each of two forms.

**Cause.** The hung voter answered heartbeats, so the leader kept its quorum, but could commit no admission. Or it reported entries that it had only in memory. They became the others' floor, and it never stood.

**Fix.** Once a write has not ended for 10 s (`Writer::is_hung`), the replica gives up any lead and sends nothing, and recovery polls count its node as silent, until that write ends. They do so too if flash hangs while
a replica stops, or while its log is opened again (`Shared::await_flash`). A large snapshot counts as getting on with each part that is written.

Reporting an empty log instead was tried, and is wrong. The hung disk may have the one copy of a commit, and with two old disks beside it the pool resumed without that.

Stopping the replica was tried too. If all flash stalled at once, every voter then needed a recovery poll, and a pool of five with a dead node waited for it for good.

**Cost.** In that case the pool stands still for about 15 s.
A pool of five whose other voters have all restarted waits for the hung one, as it does for a dead one.

**Tests.** `a_voter_returns_although_one_is_dead_and_anothers_flash_hangs`; `a_voter_whose_flash_hangs_sets_no_floor_that_nobody_can_reach`;
`a_voter_whose_flash_hangs_does_not_pass_for_one_with_an_empty_disk`; `a_pool_with_two_nodes_dead_goes_on_after_the_flash_of_all_others_has_stalled`. From seed 19,000,000 on, one simulated pool in four has flash that hangs, also
beside a dead node and restarts (`every_promise_holds_when_flash_hangs`).
