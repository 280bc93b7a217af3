# Two histories of one directory

Raft orders the logs of one history. A pool can come to have two: old disks resume a directory from before the pool grew, an
operator rebuilds, or a copy of the pool is started. Every node used to take the higher number for the truth, whoever said it, and
delete its own log. Comparing positions more carefully is not enough: the false log is soon the longer, and its term may be the higher.

## Telling them apart

A history forks only where the directory goes on without a live leader's word. So the first leader after a recovery poll logs a
*branch* with a random id, as an entry that changes nothing else in the voter set but [its addresses](bug-REC20-a-seed-that-joins-first.md); a rebuild starts with one. The last 16 are the
*lineage* (`lineage.rs`), and every message carries it beside the sender's newest commit. Two nodes are in different histories if
each has a branch that the other lacks, or if one lacks a branch and knows of a commit beyond it. A node that has merely been away
is neither. A leader's first commit comes just before its branch; that one shows by having the later term and not the later index.

All messages pass one gate (`histories.rs`). Nothing is learnt from another history, and its nodes count as silent. Then
`rivals.rs` rules:

| This node | The other | Ruling |
|---|---|---|
| any | is not at the address on record, as in a copy; or has none, if this node has over three voters and the same epoch | ignore it |
| has a lease | has a later epoch, or a new branch and another address | ignore it, even with no fork in view |
| has no lease, and no branch of its own | restarted with five voters, or with this node's voter set; or was rebuilt on a voter that this node last knew as up | follow its leader: the commits were never acknowledged, or were given up |
| has a branch of its own, and at most three voters | has more voters | halt |
| has a branch of its own, or was given up | leads a live pool with more nodes up; or as many, and this one is the rebuild | halt |
| otherwise | | ignore it |

A halted node keeps all its files, answers every call with the reason, and stays halted through a restart.

## Not forking in the first place

- A voter that hears fewer than three nodes may hear only losses. It waits while more seeds are silent than it has silent members,
  and listens for 1 s in any case.
- A leader announces itself to the members that are down, every 0.3 s. That is news only to a node with fewer voters, or a copy
  would capture the original's node whose address it still has.
- `rebuild-directory` only leaves an order (`rebuild.rs`). At its next start the node polls for 3 s, while other voters hold their
  recovery polls back. It drops the order if a directory runs, if the old one can resume, if another node's log is newer, or if a
  leader committed that the operator was not shown.
- A rebuild keeps the end of the log that is not known to be committed, unless a later leader is known to have committed: that may
  have refused those entries. If no survivor knows of that leader, nothing tells them from acknowledged ones, and they are kept.
  `outcome` does not know a commit that was given up. One that was refused [can come back](#what-no-code-can-prevent).

A node that stopped before a copy was made belongs to both histories. It refuses calls from another address that bring a new branch, and
[those that come before the branch](bug-REC8-a-node-joins-a-copy.md) unless its own pool vouches for them.
Even then it [keeps their addresses](bug-REC13-a-copy-leaves-its-addresses.md) only if it may need them. It also refuses a caller whose own seeds [may be a copy's](bug-REC17-a-copy-with-its-own-seeds.md).

## If it goes wrong all the same

A log that is given up is copied first (`store/aside.rs`): the last one that was retired, and three that were replaced. For a day
after a rebuild no shard from before it is deleted.

## What no code can prevent

A node acts on its disk, its configuration, its clock and the messages that it gets. Each case below gives two runs in which all of those are the same for every node that takes part, with the same
random draws. So those nodes do the same in both. The promises demand one thing in the first run, and the opposite in the second. This holds for any format and protocol, and however long they wait.

### Disks from before the pool grew (CON15)

1. A pool of one node, which is its own seed, loses power at time *t*. It is started a week later. It must answer, or no pool of one could restart.
2. That node's machine is imaged at *t*. The pool grows to eight, and commits. A week later the image is started, while the others are off or out of reach. It must not answer.

The image is the disk and the configuration of run 1, and no message arrives in either run. Whatever the growth wrote, in the log, the watermarks or the shards, is on other machines or was
overwritten by the image. Two old disks of a pool of three are the same, with the third node dead in run 1. Only a record outside the image could tell, such as a counter in hardware, or an operator who confirms each start of a small pool.

`seeds` are such a record if the configuration is not restored. They may be other names of members, so they are counted, not compared: more must be silent than the old disk has silent members,
drained ones included. Four do, unless the small pool had drained or lost nodes. One message from the grown pool also does, and its leader sends one every 0.3 s.

### Machines that a rebuild gave up (REC6)

1. A pool of nine loses power at *t*. Two voters never start again. The other seven must resume, since two losses stop nothing.
2. It loses power at *t*. The operator takes the seven for lost, and rebuilds on the two. The seven then start, out of their reach. They must not resume.

The rebuild wrote only to the two, and they are silent in both runs. So the rebuild itself would have to be refused, unless its survivors are enough to stop every recovery poll. But then:

3. Four of five nodes are destroyed at *t*. The operator rebuilds on the fifth, which must go on, or the data is out of reach for ever.
4. The fifth is cut off at *t*, and the operator gives the same command. It must not go on.

It has the same disk and the same order, and hears nobody. A further option would only move the question, since an operator who takes the four for lost gives it in both runs. Only the operator can know, so the runbook has
the directory removed from a machine that was given up. If that is forgotten, the smaller pool halts when they meet, and neither loses its log or its shards.

### The end of a survivor's log (REC9)

The leader S logs a commit, and is cut off at that moment. The other four elect a leader, are asked for the outcome, and are then destroyed. The directory is rebuilt on S.

1. The entry had reached them. They committed it, and said "committed".
2. It had not. They said "refused".

S sent the same messages, and got none. If the rebuild keeps the entry, run 2 brings back a commit that was refused. If it drops it, run 1 loses a confirmed commit of which it had a copy, and
no answer of `outcome` is right for both. The four cannot wait for S before they answer, since the loss of one node must stop nothing. The rebuild keeps the entry, since a commit too many can be seen and undone.
`outcome` then says "committed", which is true of the data.

The other half of REC9 is fixed: `outcome` said "refused" of a commit that the rebuild gave up. The rebuilt directory now forgets every transaction of a node that was running, unless it is committed
there or was refused in the committed part of the log (`forget_uncertain`). `outcome` raises `NotFound` for those, as it did for nodes that had joined unheard. That includes some that were in truth refused. Nothing new is saved.

### An old disk in a pool of five (CON11)

The voters are L, X, D, A and B. Nothing has been written lately. From time *t* on, A and B hear only each other. Later they hear X too, which has restarted with its disk as it was at *t*.

1. L, X and D lost power at *t*, and X came back. No disk has gone back, and two nodes are down. The pool must resume.
2. A and B were cut off at *t*, and X was imaged. The three made a commit, which they had to confirm, since to them two nodes were down. They lost power, and X came back from the image. The pool must not resume.

There is no sixth node, and nothing that the three wrote after *t* reached A or B, be it a log or a shard. A delay before confirming does not help, since run 2 can outlast it. One of three things must go: commits with two
nodes down, the return of a pool of five from three that stopped together, or the commit of run 2, in which all five nodes were at fault.
Waiting in both was tried, by taking a voter's word only if the silent voters were down already. It saves the commit, and the pool then never returns in
`a_pool_of_five_goes_on_when_one_of_three_stopped_voters_returns`, which is run 1.

Runs that can be told from run 1 now wait (`was_cut_off`). A voter that kept running does not vouch for the disks if the directory has it as down and has commits that it lacks, as any image shows that was taken
some seconds into the cut. Nor does it if it heard no voter for 3 s while another kept running too. If the silent voters are known to have been down already, it still does, or a network outage and one restart would stop a pool with two dead nodes.
The cost is that such a pool waits for its silent voters, if only with empty disks, after a network fault and three stops together.

Never to take a voter's word would close the gap. But a pool of five with two dead nodes would then stop at the first restart of a third, until the operator came. Nor does it help that the two have long been down:
they may have returned during the cut.

A larger pool has the same gap with one fault more. Two voters lag, and a commit is on L, X, D and the non-voters' watermarks. After a power cut L and D are silent, X has an old disk, and so has each
non-voter that answers and had the news. In a pool of six that is one. This is a power cut after which two voters never return, and which the pool must survive.

### A copy that is set up like a move (REC16)

A pool of five stops at *t*. All have node 0 among their `seeds`. The disks of nodes 3 and 4 are copied to two new machines, with their configuration and key, and only `address` is changed.
Nodes 0 to 2 and the two new machines are started. The old machines of 3 and 4 stay off.

1. The operator has moved two nodes, and will scrap the old machines. The new ones must join and take writes: an address may change between starts, and the pool waits for all five.
2. They are the first two machines of a copy, whose other three will be started later. They must not join.

The same things were done to the same machines, so every disk, setting, clock and message is the same, as is anything that the hardware could say. The runs differ only in what the operator does later, and run 2 can put that off
for longer than any wait. It is the same with one machine, with non-voters, and with a pool that runs. If the `seeds` are just nodes 3 and 4, at their new addresses, run 1 is a move of the seeds, of which the running nodes need not be told.

So one of the two runs must be given a step of its own. A step for moves would be safe when it is forgotten, but takes back the promise of run 1. The step for copies is to rotate the key. To give the copy
[seeds of its own](bug-REC17-a-copy-with-its-own-seeds.md) now does too, as long as every node names one that is silent or finds its original running, and the original is not being moved. That was [not true at first](bug-REC19-a-copys-only-seed-or-new-node.md).

## Suspicions, and what came of them

| Suspicion | Verdict |
|---|---|
| CON1 follows from two disks of a pool of three too | True, and fixed with it: `test_disks_restored_to_before_the_pool_grew_destroy_nothing`. |
| A rebuild on a node that is only cut off replaces the pool | It did. Now it halts: `a_rebuild_on_a_node_that_was_cut_off_halts_when_it_meets_the_pool`. What it answers until then is REC6. |
| Two recovery polls give two leaders in one term | True: [CON10](bug-CON10-two-leaders-in-one-term.md). |
| A rebuild brings back a commit that was refused | True. Prevented if a survivor knows of the later leader; the rest is REC9. |
| `outcome` says "refused" of a commit that a rebuild gave up | True, and fixed: `a_commit_that_a_rebuild_gave_up_is_not_called_refused`. |
| A drain fails, and then takes effect | True: [CON19](bug-CON19-drain-that-may-be-logged.md). |
| Larger pools than five may wait for all their voters | True, and right, when no non-voter can speak for the disks. The [limits](../docs/guarantees.md#limits) say so. |
| A clone of a non-voter vouches for old disks | Only while its original is silent, and then it is one more old disk, as above. With the original started up to 2.5 s later, 24 of 24 simulated pools waited. |
| Under load the lead is handed round until nothing commits | No. With slow flash under whoever leads, bad links and up to two frozen nodes, it moved about every 4 s, and the longest stall in 20 runs was 3.4 s. |
| A snapshot never gets through a slow link | True below 2 Mbit/s: [CON17](bug-CON17-snapshot-over-a-slow-link.md). On real sockets it took no longer than its bytes at 10 Mbit/s, and got through beside writes at 20. |
| Heartbeats, which name every pin, swamp the leader | True, for a user who means it: [CON18](bug-CON18-heartbeats-name-every-pin.md). Five nodes with 270,000 idle ranges each stalled commits for 0.6 s at 250 Mbit/s, and for 9 s at 80. That is like 60 such nodes at 1 Gbit/s. |
| Real sockets fail otherwise than simulated ones | The [history checker](history-checker.md) cuts, delays and drops their packets. |

## Costs

- Each message of the directory is 25 to 200 bytes longer. The nodes' protocol is 3. A voter set on flash has a lineage; older ones are still read.
- A restart of the directory logs one more entry. With one or two nodes it takes 1 s longer, and a rebuild takes 3 s longer.
- A pool of which only one or two nodes answer does not start while its `seeds` name nodes that have never run. That includes a pool of three with one down.
- Up to four copies of the log on each node. A node whose log must be replaced does not vote until there is room for the copy.
- For `rebuild_hold_s` after a rebuild, deleting older arrays frees no flash.
- Voters that were given up, and had seen the rebuilt node go down first, do not rejoin until their directory is removed.
- A node that knows of a commit that a restart left out does not follow a leader that has moved, or has joined since. Likewise, remove its directory.

## The simulation

Seeds from 30,000,000 restore disks from before the pool grew, and rebuild: beside a running pool, needlessly, and after three losses,
once or twice. The code before this change broke a promise on 40 of the first 90, and on nine of those (30,000,030 is one) by old disks alone. With it the first 1,500 pass:
`cargo run --release -p saltpan-sim -- 30000000 1500`. At `978072b`, 4,000 more from 40,000,000 pass.
