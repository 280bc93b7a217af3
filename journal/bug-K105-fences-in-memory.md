# K105: two restarts let a clone's original back into a quorum

**Found by** the developers (models), who had recorded it as a remainder of [KN10 and REC31](clones-and-copies.md). It had no test.

**How it shows.** A voter freezes, and a clone of its disk enters a start with no leader. Before the clone has joined, two other voters restart. A partition then leaves those with the original, and they answer without a commit that the other side has confirmed: 5 of 12 seeds.

**Cause.** The fences against the original were only in memory.

**Fix.** They are part of the watermark, and a voter saves a new one before it answers the poll. Handing them on with each admission would need no disk, but would miss a voter that comes back by a poll of its own.

**Cost.** One sync on each voter for each process that polls it while there is no leader. Nothing under a leader. A voter answers after 0.75 s even if the fence is not saved yet, since one whose flash has failed must not stop a restart.
So a voter that loses its disk, or dies while that hangs, forgets its fences. The clone and two such voters are three faults.

**The other two ways in have no fix.** In each, every node has the same disk and gets the same messages as in a run that must be allowed.

| Mistake | The run that it equals |
|---|---|
| A machine is copied with its memory | A partition that moves one process from side to side. The copy has the same instance, and sends the same bytes. |
| A copy's new key is given to the original's machines | A move of those machines to the copy's addresses. |

The guarantees name both.

**Test.** `copies::nor_does_it_if_the_far_voters_have_restarted_since` in the consensus crate.
