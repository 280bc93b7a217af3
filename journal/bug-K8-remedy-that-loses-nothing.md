# K8: a waiting pool named only the rebuild

**Found by** the independent review of `817c83f`.

**How it showed.** After a power cut with two nodes dead, a pool of five, or of six without its non-voter, waited. It offered only `rebuild-directory`, which warns of lost commits.

**Cause.** The wait is right: nobody can vouch for the disks, and [a dead voter looks like a slow one](audit.md). But all reasons to wait shared one remedy.

**Fix.** If at most two nodes are silent, and the logs of all other voters look sound, the message says to start the lost nodes with empty directories, on any
machines. It also says when that can lose a commit: if another disk has gone back in time too. After more losses than that it still names the rebuild.

**Tests.** `test_a_pool_that_loses_two_nodes_at_a_power_cut_comes_back_or_says_how`; `a_pool_that_waits_for_two_lost_nodes_names_the_remedy_that_loses_nothing`, which follows the advice.

**Cost.** None.
