# What the simulation found

The first 2,000 seeds gave 11 failures. None was a wrong byte; I had expected those to come first. Ten
were stalls of more than 10 s on a node that no fault had touched, and all ten came from a node that was
*slow* rather than dead. The first 10,000 after those fixes gave three more, one of them a lost commit
(6, 7 and the end of 3), and the next 10,000 two (8 and 9). Number 11 came later.
Every seed below is kept in `crates/saltpan-sim/tests/seeds.rs`.

## 1. A holder with a slow disk held up everyone's commits (356, 363, and a part of others)

It answers pings and keeps its lease, so a put to it ran into the 6 s limit. It was then a suspect for 3 s,
and after that was chosen again. Commits took 4 to 6 s each, for as long as the disk was slow.

A shorter limit would also fire when all disks are busy, as in a flush storm. So the test is relative: a
holder of a *small* shard is replaced once it lags the others by their own time plus 0.5 s, if another node
can take its place (`shards/protect.rs`). That also cuts the wait for a silent holder from 2 s to about
0.5 s. Large shards keep the 6 s: their holders may be waiting for credit, and replacing one of a stripe as
wide as the pool means coding and sending the whole extent again.

## 2. A leader with a slow disk kept the lead (145, 268, 528, 634, 1229, 1506, 1995)

The followers commit without it, but raft-rs applies only what the leader has synced itself. The leader
did hand over when one write took 3 s, but many writes of 2 s never tripped that, and neither could it
hand over while a change of voters was pending, which its own disk was holding up. The longest stall was
19.5 s. Now it gives way when an entry that a quorum has synced has been missing from its own flash for
0.8 s (`replica/fitness.rs`). If all disks are slow together, that never happens.

## 3. A leader on a bad link kept the lead (446)

Enough heartbeats got through for Raft, but begins on other nodes timed out after 8 s. The leader now times
its rounds of confirmation, which touch no flash, and gives way when all of them have been slow for 1.5 s. It
steps down if the hand-over itself does not get through. Since a new leader is no cure for a slow network,
each node does this at most every 30 s (but see 9). Seed 6069 later showed that it could win the lead straight back, since
it has the longest log; it now stands back for 4 s.

| Each seed's longest commit stall | Seeds | Median | 99% | Worst | Failures |
|---|---|---|---|---|---|
| Before 1 to 3 | 200 to 1,999 | 2.73 s | 9.14 s | 19.53 s | 10 |
| After | 600 to 3,999 | 1.40 s | 6.25 s | 8.94 s | 0 |

The three were fixed together, so the figures do not tell them apart. The checker's own questions about
outcomes refuse slow transactions, which lengthened some of these stalls in both rows (see 10).

## 4. Damage that nobody had found yet (1024)

A node came back with flipped bits. Status said that all was protected, two more nodes were struck, and a
stripe had three bad shards. The node had already found 12 other damaged shards, yet waited for its next
scrub. Now any find starts a scrub at once, and with that alone the seed passed.

The test was wrong as well: if *no* damage has been found, status cannot know, and two more faults make
three losses. It now waits for the damaged node's own first scrub, as it already did for bits that flip in a
running node, and fails if that scrub does not come or misses something. `docs/consistency.md` had claimed
too much, and now says so.

## 5. Two old disks and a hidden third voter (441, 531, 711, 771, 831, 841, 891, 1001, 1021)

Two voters stop, three go on committing, the power goes, two of the three come back with the disks of the
earlier moment, and the third is cut off. The four that answer resume, and **acknowledged commits are lost**.
The guard is the other nodes' record of the newest commit. Eight of these seeds had five nodes, so there were
no others; in the ninth the old disks were 0.7 s behind, and the record had not been saved yet.

Nothing that the four can see tells this from a power cut at the earlier moment with one voter destroyed, which
the pool promises to ride out. It is a third fault, and the only cure is to wait for all five voters after every
power cut. At first that was not done, and the episode was **narrowed** to a pool with other nodes and disks 2 s or
more behind, so the nine seeds passed without a fix. [The audit](audit.md) reversed that for pools of five, which now
wait, and the episode covers them again. The ninth was closed by holding a commit's answer until other nodes have saved
it, and the episode is no longer narrowed at all. `docs/consistency.md` states what is left.

## 6. A lost commit, with only two losses (2117)

The power went 1 ms after a commit that only the leader and two others had synced. The leader came back wiped,
one of the others rolled back, and the third was sound, but the last to boot, by 3.8 s. After 3 s the census took
it for lost and resumed one entry short. The argument for the census had assumed that a silent voter is one of
the two faulty ones; a slow boot is no fault. The other nodes' record was too old to help.

Waiting longer only moves the edge, and holds up every restart with a dead voter. Distrusting any voter that is
behind would stop the pool for good when two are destroyed and the third merely lagged. What was missing was
*proof* that a disk has gone back. So the leader now tells the voters how far each has synced, they write that
with every batch (`reach.rs`), and while a voter is silent, a log that is shorter than that counts as no log. With
the same interleaving, the seed now waits for the fifth voter and keeps the commit. A disk that goes back by less
than the others have heard of, a batch or two, still passes; that is the case of 5.

## 7. A small write behind a stuck chore (4492)

A write of 8 bytes took 10 s beside a node with a slow disk. By the job numbers, a chore had just started on its
node, and chores hold their room in the outbox while they read. Small extents now have a little room of their own.
The same seed then stalled 7 s elsewhere: a holder died, its *replacement* was the slow node, and a lone put has no
others to lag behind. A replacement now gets 1 s, the next 1.5 s, and so on; the seed's longest stall is 2.1 s.
Reads from a slow holder still wait 6 s before they try another.

## 8. A frozen node's locks outlasted 10 s (4405)

The leader froze, its successor was on a bad link and gave way, and each new leader restarts the 4 s leases. Now a
probe that meets 1.5 s of silence ends a lease, as a refused connection already did. The fix changed the seed's
interleaving, so its passing shows little. Enough changes of leader in a row can still break the bound.

## 9. The rest between two givings-way was too blunt (6653)

A leader had given way in a storm, was elected again, and 10 s later its disk turned slow: the 30 s rule of 3 held
it in place. The rule now binds only a leader that has not seen one quick round since it was elected.

## 10. Three faults of the simulation itself

- The replay test failed once in eight seeds. Several calls in one task waited on one `watch` channel for a new
  leader, and were woken in random order; the scheduler orders tasks, not the futures within one. That channel is
  now a `Notify`, which is first in, first out.
- When extents came to be compressed, the check that every path is taken reported no coded extent that was *not*
  compressed. The "random" bytes were multiples of one number, which differences shrink to nothing. Half are now
  hashes, and half are smooth on purpose.
- Seed 4635 stalled for 10.7 s because the simulation asked for the outcome of three probe commits in a row while
  they were open, and so refused them; behind a leader on a lossy link they had taken 3.0, 1.4 and 1.3 s. The test was
  **changed**: it no longer asks about a probe that is open. The 10 s limit is the same, and it still asks about any
  other open transaction. That leader kept the lead throughout, so not every bad link is noticed.

## 11. Two shards in one failure domain (21181)

One seed in 6,000, in code that had just landed. Repair had replaced a shard, and its old holder had not yet deleted it
when the power went. While the pool came back the extent was unreadable for a moment, so the old shard was
[taken back](audit.md), beside one that repair had put in the same domain. The directory counts holders, and had relied on
writers to keep them apart: status said protected, and the loss of two domains would have lost the bytes.

Declining such a shard could leave bytes lost that need not be. Counting domains for every extent would slow each change
of membership. So a take-back marks the extent as *crowded*, which counts as under-protected until repair has moved one on.

## 12. One call kept taking a detour through a dead voter (189)

The leader's link was lossy, and a voter had died without a sound. A lock request went through that voter and waited
2 s. By then the leader answered again and the detour had been dropped, but the failure chose a new one at random:
the dead voter, four times in a row, until the begin gave up. A failure now moves the detour on only if it is still
the one in use. The seed's longest stall fell from 8.7 s to 5.0 s.

## 13. A part that outwaited its batch was told to begin again (2000037, and nine more in 500)

A part waited over 10 s for its locks, and its batch ended meanwhile. It got `Unavailable`, which invites a retry that can
never succeed. After a shorter wait the node's own retry had found the batch gone, and hidden this. It now gets `NotFound` either way.

## 14. A staged transaction kept the members that it had overwritten (3000514)

The directory holds a parity group's member for its writer until that commits. A transaction that was too large for one record
commits by another path, which did not let go. So what it had written and then overwritten stayed on flash until its node restarted.

## Bytes stayed lost after read errors had passed (1000206; 1001170 with `--nodes 1`)

A node started while its disk gave errors. When they ended, it joined and reported its shards missing, because it was
still backing off from their file, or reading its table page by page. See [disk-faults.md](disk-faults.md).

## Before the simulation: the shard store

Its own property test lost an acknowledged shard on the first run. See [extent-store.md](extent-store.md).

Seeds 50,001,070, 50,001,171 and 50,001,213 found no bug of the pool, but [a gap in the simulated operator](consent-and-addresses.md#the-simulation).

Seed 3,000,007 showed [ST44](bug-ST44-a-drain-waits-for-a-dead-writer.md), which is open: a drain takes over 90 s, because it waits five minutes for a dead node's uncommitted writes.
The limit was first raised for that case, and then [put back](loosened-tests.md#a-drains-limit-and-a-rebuild-tests-set-up). Other changes have since shifted the schedules, so that seed passes without any fix, and **3,000,014 and 3,000,058 fail** in the same way.
The test of their range expects those two failures, by their cause, and no other.

Seed 61,000,047 showed [REC30](bug-REC30-a-batch-ended-beside-its-append.md).
With its fix, 2,000 seeds from 62,000,000 pass.
