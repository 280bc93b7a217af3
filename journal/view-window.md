# Which blocks a view keeps mapped

Two things pull against each other. A fault costs over 100 µs ([view-mechanism.md](view-mechanism.md)),
so blocks should be mapped early and stay long. But every slot in a window is one that the node's
cache cannot use for the next sweep. And the pager is nearly blind: a mapped block gives no faults.
The code is `saltpan-client/src/pager`; `streams.rs` and `trail.rs` are pure. This page is about sweeps on a small node.
[any-order.md](any-order.md) has the other orders of access, and [many-threads.md](many-threads.md) has large nodes.

## Ahead: streams and tripwires

Two neighbouring faults, or four at equal distances, make a stream (three could be a stencil's
planes). Its read-ahead doubles with each step, up to a sixteenth of the node's memory for all of a
connection's streams together. Only the first third of that is mapped, and at most three blocks. The
next is held but not mapped: the fault on it tells where the program is, and is served without
asking the node. A three-sweep read of 1 GiB took 1,149 faults for 3,072 blocks (`examples/rates.rs`).

The sixteenth is reasoned, not tuned: 16 MiB in flight covers 5 ms of a 3 GB/s disk.

## Behind: the trail

A stencil returns to blocks that are planes behind its leading edge. Keeping a long trail for every
view wastes cache; keeping none makes each plane a stream that fetches the field again. So the trail
starts at two blocks, and a fault on a block evicted *n* evictions ago lengthens it by *n*, as Linux
detects working sets. For a stencil with 4 MiB planes over 200 MiB:

| | Fetched from the node |
|---|---|
| A fixed trail of two blocks | 815 MiB |
| A trail that grows | under 224 MiB (the limit in `hazard_11_a_stencil_fetches_its_planes_once`) |

The same signal finds a program that sweeps again without having said so: from the third sweep a
view that fits has no faults, and from the second if sweeps were declared. A resident view then ran
at 13.4, 23.9, 13.6 and 18.9 GB/s against a plain array's 15.5, 20.7, 14.5 and 22.7 (a machine with
a load of 45 to 100; `bench/results/view-rates.txt`). The node grants a whole view all or nothing, since half of one evicted in LRU
order hits nothing.

## Never a livelock

One instruction can need four blocks, and the allowance can be four slots for any number of threads.
A block is kept until the thread that faulted on it has used some processor time. A thread that
faults again on one of its last four blocks is struggling, and the struggling thread with the lowest
id keeps all four, so somebody always finishes. Without that last rule, the test of 16 threads in four
slots was still running when it was stopped after 150 s; with it the whole suite takes about 12 s.

## What went wrong

- A stream with only mapped blocks ahead is dropped, as it will never fault again. At the end of a
  view that is true of every stream, so the last blocks lost their protection and were evicted just
  before their use. A test that counts fetched bytes exactly caught one extra block.
- A write view needs nothing from the node to fill a block, so it outran the answer to its request
  for room and spilled temporaries that fitted. Now one request is outstanding at a time, and
  nothing is evicted until it is answered (or for 250 ms).
- Small views stay resident, so a program that kept many of them after their transactions would have
  held its whole allowance for ever. Only the last 9 MiB of ended ones stay.

## When the node fails

A block whose store failed stays in memory while there is room, and is then thrown away and marked,
so that a writer reaches its end call and gets the error there. Touching a marked block is SIGBUS.
A fetch that a thread waits for is retried for 30 s while the pool is merely unavailable.
