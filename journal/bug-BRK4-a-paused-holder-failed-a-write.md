# BRK4: a holder that paused for a second failed a write with NoSpace

**Found by** an independent tester (a model). It came with the fix of [RKD1](bug-RKD1-dead-holder-counted.md), and no release had it.

**How it shows.** 150 MiB are written to five nodes of 100 MiB, which they fill by half. One holder pauses for 0.6 to 1 s as the end call begins. Six seconds after it is back, with all its shards, the write raises `NoSpace`. So it does on six and eight nodes.

**Cause.** After 0.4 s the end call starts to do without the holder. Where stripes span all nodes, that cuts each extent anew for the others, beside its old shards, until those nodes are full.
Only extents that had not had their turn looked at the holder again. Those under way waited for room, and failed the commit.

**Fix.** The placing is called off as soon as a holder that was given up has answered, and the extent keeps the shards that it had. An answer still counts only if its call was sent after the end call began.
The shards of the attempt are freed, unless a record has been proposed, since the write's last extents may need their room. For that reason the placing looks at a flag between its rounds, and is not dropped halfway.
Silent holders are also called again while the work goes on, in case the first call has failed.

**Cost.** Up to one more call to each silent holder every 0.4 s. An extent that was cut anew before the answer stays so, and its old shards take flash until the transaction is over.

**Test.** In the engine, `lost_holders::brk4_a_holder_that_answers_after_a_pause_keeps_its_shards`.
