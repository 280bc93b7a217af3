# Returning voters and cold start

Raft assumes that a node's disk keeps what it synced. Ours may come back old, empty or damaged, and
an old disk looks exactly like a current one. Such a node has forgotten two kinds of promise: entries
that it acknowledged, and votes that it gave. So **no replica starts on the strength of its own
disk**, not even after a clean restart. It first gets two numbers from other nodes (`Conditions`):

- a **term**. It starts there, and counts its vote in that term as spent. Votes are never stored.
- a **floor**. It votes for no log that ends before this position, its own included.

The rest is unmodified Raft. There are two ways to get them, and `supervisor.rs` tries both at once.

## With a live quorum: admission

The node stays out of Raft and asks the leader, which logs an empty `Admit` entry. The term and the
floor are that entry's. It was written after the restart, and committed without the node's help, so a
majority of the others still followed this leader after the node's old self had spoken for the last
time. Whatever the old self helped to commit lies before the entry, and no election in which it
voted can still be won.

**The option not taken: a learner under a fresh Raft id**, as the design suggested. It was worked
through on paper and not built. Every restart becomes three membership changes, and until the last of
them the node's old seat is dead. A power cut of five voters brings three back by census and two as
learners; a second cut at that moment, with two wiped disks, leaves one voter of five, although three
complete logs exist. Going on from there needs a node that answers to both its ids. Admission has
the same commit barrier in one entry, and the voters never change.

The price is that the leader may believe that a replica has more of the log than it has, and the
library panics on a heartbeat whose commit index is past the end of the log. Clamping that index is
wrong, since the log below it may differ from the leader's. So every run of a replica draws a random
number, which travels with its messages. A leader that sees a new one forgets that replica's
progress, and a replica ignores the commit index of a heartbeat meant for another run (`peers.rs`).

## Without one: the census

The node polls the voters of the newest committed configuration that anyone knows, and every other
node. It resumes (`census.rs`) with the highest term and the newest voter's log that it heard, if:

1. A majority answers, and those with a *whole* log meet every quorum; during a change of voters, in
   both groups. A log that was found empty or damaged is not whole until it has reached a floor, and
   that mark is on flash. Such a node is no evidence, but may then vote, bound by the floor.
   While a voter is silent, nor is a log that is shorter than another voter recorded it to be
   (`reach.rs`; the simulation lost a commit without this, see `simulation-bugs.md`).
2. No node knows of a commit beyond the floor. Every message carries the newest commit that its sender
   knows, and every node saves that twice a second (`witness.rs`), and at once while two voters lag (`replica/alert.rs`).
   A user is then answered only when most of a *panel* of up to 15 non-voters have saved it.
3. If a voter is silent, or there are fewer than five: at most two nodes are silent, or most of the
   running non-voters answer, and most of the panel; and each silent node has had 3 s. With five voters there must also be one
   *witness*: a non-voter, or a voter that has been neither stopped nor frozen since it had a leader.
4. If a voter is silent: nobody follows a leader, which might still commit what the node acknowledged
   and forgot. The term is also raised by 16, past any election that the silent voter may be holding
   ([why that is enough](bug-CON10-two-leaders-in-one-term.md)). Those who answer [move to that term first](bug-CON4-polls-that-bind.md), and the floor is taken after that.

*Why that is safe with any two faulty voters.* A commit is on three. One of them is neither faulty nor,
therefore, silent, so the floor is at least its log. Every voter in the next election has either never
restarted or has such a floor, so the winner has the commit. The same count covers terms.

*Why it ends.* The voter with the newest log satisfies every floor. If that voter dies first, the others
start over after 4 s. They then forget its uncommitted tail, but not the commits that it told of.

A replica reports only a log that it has just rewritten and synced. Otherwise a voter whose flash can
be read but not written would set a floor that nobody could reach.

## The limits

- With a *third* fault (two old disks, and the only other holder silent for more than 3 s), only rule 2
  stands guard. Rule 3 makes it hear a witness that saved each acknowledged commit, since
  [none is acknowledged without them](bug-K7-commit-on-three-nodes.md). A pool of five has no witness after a power cut, and waits for all five
  ([audit.md](audit.md) says why, and lists what is left). If the holder then restarts, the leader finds that its log has diverged and
  replaces it.
- Disks from before the pool grew, and machines that were given up in a rebuild, can start a second history if no other
  node can reach them. [histories.md](histories.md) says when, and what happens when the two meet.
- Three voters with two wiped disks, or one voter with a damaged disk, stop and ask for `rebuild`.

## Rebuild

Unless it [finds the old directory alive](histories.md), the survivor applies its log, ends every node's life, and becomes the one voter of a new
*epoch*: terms and indexes jump to `epoch << 44`. So versions are never reused, any position of the new
epoch outranks all of the old, and rule 2 needs no special case. Raft messages also name their epoch.
Without that, an old voter would take the new term from a refused pre-vote, and three of them could
win an election above it.

## Bugs found

`SALTPAN_SEEDS=500..600 cargo test -p saltpan-consensus --test pool -- --skip full_disks` passed at
f31d36e, as seeds 0 to 499 had at earlier commits. No run has lost a command or given a stale answer.

| Found by | Bug | Fix |
|---|---|---|
| Pool test, all 8 seeds | After a rebuild in a pool of five, the survivor's census waited for the three lost nodes and told the operator to rebuild. | A rebuild ends every life, and rewrites the witness record. Nodes then also report their shards again. |
| Pool test, all 4 seeds | With all five voters wiped, and they the only seeds, nothing was founded, but the error blamed the seeds: news only went back in replies, and the wiped nodes asked only each other. | A poll names its sender. |
| Property test | A lone voter that drains promoted five learners, making six voters. | The last learner waits for the hand-over. |
| Reading | The census's 3 s ran on while the set of silent nodes changed, so a node could be given no time at all. | One clock for each silent node. |
| Reading | A vote or an acknowledgement that was queued during a write, and needed no write itself, waited for Raft's next output. | Sent whenever the writer is idle. |
