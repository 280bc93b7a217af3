# SEC38: one user's write over their quota killed another's paused program

**Found by** the developers or the testers of their fixes, after the review of `817c83f`; which of them was not recorded.

**How it showed.** A node was paused while a program there had a write open. Another user, whose quota was 1 MiB, assigned 400 MiB. That raised `NoSpace`, and the paused program died of SIGBUS.

**Cause.** A holder takes a user who is over their quota for one who lacks flash, if a release of silent nodes' shards would bring them under it. It added up everybody's shards for that, though only the user's own count against the quota.

**Fix.** It adds up that user's alone (`engine/shards/room.rs`).

**What is left.** A release is for a whole node. So a user who does need it, because the flash is full or their own shards from that node fill their quota, ends the keeping for every user there.

**Cost.** None.

**Test.** `test_a_write_over_its_quota_takes_nothing_from_another_users_paused_writer`.
