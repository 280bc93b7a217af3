# ST24: beside a full holder, an end call never gave a slow disk up

**Found by** the developers or the testers of their fixes, after the review of `817c83f`; which of them was not recorded.

**How it showed.** In about one seed of a hundred of the maintenance test (39000413, 39000414 and 39000427), a disk took 3 s a call beside nodes that were full, and a write was `Refused` for time.

**Cause.** A stripe stops waiting once every holder that has not taken its shard has been given up. One that had answered that it was full was never given up, so the stripe waited for the slow disk to the end.
And where only the slow disk had room, the wait for it did not count as a [wait for flash](bug-ST23-no-room-reported-as-no-time.md).

**Fix.** A holder that has answered is not waited for. A stripe that waits for a slow disk after another holder has lacked room tells its transaction, whose end call then raises `NoSpace`.

**Tests.** `engine::an_end_call_gives_a_slow_disk_up_although_another_holder_is_full`, `engine::an_end_call_that_waits_for_a_slow_disk_since_the_others_are_full_says_no_space`.

**Cost.** None. The flash of such a disk is still not used, which is known issue K17.
