# CON4: the answer to a recovery poll bound nobody

**Found by** the independent review of `817c83f`.

**How it showed.** An entry was on the leader and on X. The leader froze, X's disk went back, and X and two others held their poll. The leader woke, gave the entry to the fifth voter,
counted X's forgotten acknowledgement, and confirmed the commit. The three then elected a leader without it. Simulated: 97 of 100 seeds.

**Cause.** "I follow no leader" was taken for a promise. A voter that had said so could take the old leader's entries a moment later.

**Fix.** While a voter is silent, the poll has two phases, as in Paxos (`promise.rs`). The first answers give a term beyond any that the silent voter can lead. Every node that
answers and hears no leader is asked to move to it. The floor comes from a later round, in which every voter that answers reports that term or a higher one.

A node without a replica keeps its promise in memory, and starts in that term. If it restarts first, it must get a term anew. Its own poll hears the asker, or has a silent voter and
so goes beyond the old leader's term too; and the old leader cannot admit it, since a majority no longer follows.

**Cost.** One more message in the protocol. The extra round falls within the 3 s that a silent voter is given anyway. A leader that was out of reach of a majority for a moment, while a
voter polled, now loses its term, and an election follows.

**Test.** `a_leader_that_wakes_as_a_recovery_poll_ends_confirms_nothing_that_is_then_lost`.
