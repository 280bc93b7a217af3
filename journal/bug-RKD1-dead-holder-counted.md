# RKD1: a commit was confirmed with a dead holder, and two later losses destroyed it

**Found by** an independent tester (a model). The guarantees had admitted it as an exception of four seconds (K101).

**How it shows.** On eight nodes a transaction writes 48 MiB, one holder loses power, and a second later the end call returns in 0.03 s. Two more losses destroy 14 MiB.

**Cause.** A holder counted for as long as it had a lease, however long ago it had last been heard.

**Fix.** Every holder that a commit counts has acknowledged a shard in a call that was sent after the end call began. [Live holders](live-holders.md) has the design and the options.

**Cost.** A small commit sends nothing more, since its puts are such calls. A long write makes one call to each holder, beside its last puts. A silent holder costs 0.4 s and the rebuilding of its shards.
If that takes over 10 s the write is refused, where it used to be confirmed. 12+3 stripes need no rebuilding for one loss.

**Tests.** In the engine, `lost_holders::rkd1_*` and `a_long_write_calls_each_holder_once_and_a_small_one_calls_none`.
`overload::so_it_does_if_it_loses_a_holder_just_before_its_end` passed only because of this bug. Two tests replace it: the write commits once its shards have been made again, and before that it is either protected again or refused in time. Both then lose two more nodes, and read.
