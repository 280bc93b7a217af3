# REC1: A rebuilt node that started last undid what was saved meanwhile

**Found by** the independent review of `817c83f`.

**Seen.** The lost voters came back, and the pool resumed. When the rebuilt node started, all went back to its copy, and collected the newer shards.

**Cause.** An epoch won merely by being heard.

**Fix.** The rebuild is carried out only at the node's start, if the old directory neither runs nor can resume. The old log is set aside, and for a day no shard from before is deleted. The end of the log is dropped if a later leader may have refused it. [The design](histories.md) has the rest.

The poll was at first wrong in two ways. It let the survivor with the shorter log rebuild, unless someone knew that the rest was committed, which lost a confirmed commit. Now any newer log stops it. And it dropped the order when enough logs answered, although a voter that had moved would wait for ever, and advise a rebuild. Now a quorum must be able to resume.

**Tests.** `consensus::a_rebuild_is_not_carried_out_on_the_survivor_with_the_shorter_log`, `consensus::a_rebuild_is_carried_out_if_the_old_directory_waits_for_ever_for_a_voter_that_moved`, `consensus::power_cuts_in_the_middle_of_a_rebuild_lose_nothing`; `test_recovery.py`: `a_rebuilt_node_that_starts_last_undoes_nothing_that_was_saved_since`, `nothing_from_before_a_rebuild_is_deleted_for_a_while`; `consensus::lost_voters_that_knew_more_follow_a_rebuild_and_keep_their_logs_aside`, `consensus::a_tail_that_a_later_leader_may_have_refused_is_not_kept`.

**Cost.** A rebuild takes 3 s longer. For `rebuild_hold_s`, deleting older arrays frees no flash.
