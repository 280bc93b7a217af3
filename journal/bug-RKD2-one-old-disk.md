# RKD2: one old disk beside two empty ones hid a commit

**Found by** an independent tester (a model). The guarantees had admitted it (K104).

**How it shows.** Three of five nodes confirm `x = 2`. After a power cut two of them are empty and the third has an older disk. The pool starts, says `healthy`, and reads 1.

**Cause.** Once all five voters answered, three intact logs were believed. They meet every quorum, but perhaps in only one disk.

**Fix.** If two voters have no log (one that can be read and not written still counts), the restart rests on one disk unless the non-voters vouch for it: a commit that three voters alone have is also in the watermarks of most of the panel. So half of the panel must answer with a watermark
that is not blank. One is blank from a start with no record until its node has joined, and that is saved with it. Silent ones are waited for, or given up with `saltpan resume`. Without them the voters log a [forced recovery](forced-recovery.md).

| Option | Verdict |
|---|---|
| Force a recovery whenever a voter is empty | One dead disk in a power cut would stop every user of any pool. |
| Whenever two are | Stops large pools too, which can prove that nothing is missing. |
| Have the lagging voters record that they were out of touch | A voter that was killed records nothing. If it dies as the image is taken, all five disks are those of a plain power cut. |
| **Whenever two are, and the panel cannot vouch** | Chosen. |

**Cost in unattended starts.** None with at most one empty voter. With two, a larger pool waits for half of up to fifteen non-voters. A pool of exactly five stops its users until they accept, although nothing may be lost: it cannot tell.
That holds even if one log is ahead of the other two, since it may be an image from before a further commit.
While a pool is rolled, the non-voters of release 0.4 vouch for nothing.

**What remains.** Two old disks, with the commit's other records lost or away. That run gives every node the same disks and messages as a power cut before the commit.

**Tests.** `recovery_poll::tests::rkd2_*` in the consensus crate. The simulation's pools of five from seed 17,000,000 on end with this fault, and catch the planted bug `TrustedThirdLog`.
Three consensus tests empty two voters of a pool of five in a power cut, and forbade any stop. They now allow one in just that case (`may_rest_on_one_disk`), and still no loss.
So do `test_forced_recovery.py`, which now requires the stop there and none with one empty disk or eight nodes, `test_drives.py`, and the recorder's power cut, which excuses no loss for it.
