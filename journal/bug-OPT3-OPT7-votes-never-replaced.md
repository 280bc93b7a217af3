# OPT3-OPT7: dead directory-only voters were never replaced, and two losses could destroy the pool

**Found by** an independent tester (a model).

**How it shows.** With five directory-only nodes, a dead one's vote never moved, and `drain` left four voters (OPT7). After a rebuild without three of them the pool kept two voters and confirmed commits, and losing those two destroyed it (OPT3).

**Cause.** One list said both whose memory bounds the directory and who may vote, and it counted members that were down. `status` compared the voters with the wanted ones, which shrank with that list.

**Fix.** Other nodes fill the places that are left, once the directory fits three quarters of their room, and give them up if it outgrows all of it. They only fill: ranked by failure domain like the rest, they would take votes from sound directory-only nodes.
`Safety::spare_votes` is compared with what a pool of that size owes. `drain` refuses if a vote would have no node. With under four voters in a pool of five or more, the leader turns commits away, since a quorum would be two disks or one.

**Cost.** A reboot of a directory-only node copies the directory to a storage node, and back. After a rebuild, commits wait until there are four voters. A pool that is left with three nodes of five commits again only once the dead ones are drained.

**Tests.** `reconfiguration::tests::opt7_*`; in the engine, `directory_only::opt3_*`, `opt7_*` and `a_drain_that_would_leave_four_voters_is_refused`. The simulation catches the planted bug `UnfilledVotes`.
It had missed these bugs because its directory-only nodes were drawn, and then started as storage nodes.
