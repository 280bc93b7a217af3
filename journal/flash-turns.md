# Writers near full flash

**Problem.** Twelve nodes that are 81% full lose one, and the others are 88% full. Eight writers that rewrite slabs of 24 MiB then committed nothing, and each got `NoSpace` after 6 s.
Writers that took turns by a file lock got 88 MiB/s in one run and 4 in another. `bench/load/full_flash.py` shows it. There were two causes, and the second had three layers.

## Everyone had a part

Holders give room shard by shard, so all eight got some, and none could commit and free its old version.

| Option | Verdict |
|---|---|
| The oldest wins, and holders fail the younger | Not built. The younger would be refused although each fits alone. |
| Each holder reserves for a declared write | Not built. A stripe needs eight holders, and two writers can each hold the room that the other lacks. |
| Wait in the stores | Not built. A write of 24 MiB fits in the view and the outbox, so the wait would fall in the end call's 10 s. A waiting extent also holds outbox that the writer in turn may need. |
| **The leader queues claims, and begins wait** | Chosen. It rides on heartbeats, is not logged, and can only delay. |

A declaration is only an upper bound, so a claim is scaled by what the array's last write took. Ranks may meet inside a transaction, so when the last writer with a turn stalls for 2 s, all start.
In a pool with room each node has credit in hand, and a begin waits for nothing. While there is a queue, each node may let its part of an eighth of the room pass it,
or a notebook's 2 MiB could wait a minute for others' terabytes.

The first version let in four writers where two fitted: the leader's picture of the holders' room was up to 400 ms old, and stand-ins fill a tenth of their flash in that time. A holder now
reports as soon as an eighth of what it last reported has gone.

The next version failed a test that had always passed. A rank's last view stays bound until its next begin returns, and keeps an old version of the whole array. So those who waited held the
room that the writer in turn lacked. What views keep now counts as room, and while they keep any, a writer that finds none for 2 s has stalled like any other. Without that condition the queue
also broke up while a dead node's old versions were being released, and a write was refused.

## The reserve only ever shrank

Above 88%, users have a reserve of 2%. A shard counted against it for good, so that nobody could take it all. So every rewrite used some up, although it freed as much. Whether the pool ended
a little under or over 88% decided between 88 MiB/s and 4.

| Step, each on top of the last | After the repair: MiB/s; refused; slowest end call |
|---|---|
| Before | 0; all; 6.2 s |
| Turns, and a freed shard cancels the newest charges on its node | 52 and 20; 1 and 1; 6.2 s |
| The two changes below | 202; 0; 0.73 s |

I had expected the second row to be enough. But a rewrite lands on other nodes than its old version, and a node with no charges forgot what it had freed, so the sum of charges only rose.
Such room is now kept as credit. Then a simulated pool at 92% still stuck: the old version's shard on the dead node frees nothing, so a rewrite does repair's work and was charged for it.
While extents lack shards, a freed byte now counts for its share of the absent nodes' too. Making repair use up the credit was a wrong guess, and brought the ratchet back.

The runs are on 448 MiB a node, on a machine with a load of 50 to 270, so only the refusals and the stalls compare. During the repair the writers got 491 MiB/s with no refusal, where they had got 30 with over a hundred.

## Refusing at once

The leader tells each node the most that one write could get if every old version were freed. A write that finds no room, and is known to need more than that, is refused at the next heartbeat, with that
size in the message. Known means foreseen by the client, or placed already. The declared size cannot be used, since the write may be sparse or compress. So a write that fails well short of that bound, or
while any old version exists, still waits its 6 s. Its message now begins with the full flash, and not with the user's share of it.

## Refusals in a row

Turns made a test hang that had taken 66 s: sixteen threads write 20 MiB each, eight times, to three nodes that have room for five. Each write that could not fit started alone, and waited its 6 s
for room while all others waited for it. That is 128 times 6 s. Two things were wrong.

- A first claim assumed 6+2 stripes, but three nodes keep three copies. Eleven writers started where five fitted, and ten were refused. A first claim now follows the layout.
- Nothing was learnt from a refusal. Now a write that is refused with the flash to itself makes claims as large *hopeless*. They start without turns, since a claim is only an estimate, and wait half a second for room.
  One that is alone on its node waits 2 s: it may be a sparser second attempt, behind the first one's garbage. With the full 6 s, eight simulated nodes needed 39 s for two refusals each.
  The leader forgets that once the room would take the claim, once something is deleted, once committed flash is freed or nodes are added, or after a minute.

| Option | Verdict |
|---|---|
| Release the whole queue at a refusal | Not built. A round would take 12 s, and smaller writes that fit one after another would starve each other again. |
| Learn from any refusal | Not built. Writers that were let in together by a wrong estimate would keep each other hopeless. |
| Refuse by the claim, at the begin | Not built. The write may be sparse, or compress. |

The first version took 137 s. I had expected the writers to wait side by side, but their stores stand behind each other's extents, so a round goes in about three waves. Those that stood still
counted as stalled, were forgotten, and waited 6 s. With that mended, the 128 writes took 23 s with a wait of 0.5 s and 44 s with 1 s. With 2 s, 93 had ended after 48 s (one run each, on a busy machine).
The test itself now takes 32, 35 and 47 s, at a load of about 95 on 32 cores.

A refused write keeps its flash while its view is bound, which in a loop is until the next begin returns. So a writer that is alone can be refused for room that those in the queue hold.
They are then hopeless, start, and drop their views.

**Left.** Hopeless writers that try again without a pause still compete for room with a smaller write that has its turn. A begin waits with its locks and pins, so ranks that read the array which they rewrite keep each other's old versions, as they did before.
