# One read path

**Problem.** In 0.1 a cold block took three round trips in series: the program asked its node, the node asked the holder
who else had the block, and then it asked for the bytes. Those arrived compressed, were decoded, and were compressed again
for the cache. Each of three tiers had its own interface, and two of them kept blocks uncompressed. A read of 4 KiB could
not use a compressed copy, and a hundred small reads were a hundred requests. The nodes took 4.3 processor seconds for
each GiB that the campaign's stencil committed, a quarter of it in the codec.

I read the whole path for wrong answers first, and found none. The gateway's test `model.rs` now holds every cache and
tier to a plain copy of the array, under random writes, aborts and old versions.

## What it is now

| | 0.1 | Now |
|---|---|---|
| Round trips in series for a cold block on another node | 3 | 2; 3 for the first block of a compressed extent, whose [index](frame-index.md) comes first |
| Small messages between nodes for each such block of noise | 3.40 | 1.73 |
| Passes over a compressed block that is cached, after it has arrived | 4: decode, encode, and two copies | 2: decode, and one copy |
| Passes for a hit on that copy | 2 | 1 |
| Requests for many small runs | one each | one for each holder and MiB |
| What peers' memory and the flash cache hold | plain blocks | frames, as they arrived |

- **One form.** A fetch gives `Encoded`: a list of frames that share the buffer in which they arrived. The tiers keep its
  flat form, behind one trait with `get` and `offer`. It is decoded once, into the slot that the program maps. Only strided
  or fragmented blocks are assembled first, and compressed for the cache if they are swept again.
- **Batches.** Shard reads are queued while a fetch runs, and sent when it has nothing more to ask. So degraded reads and
  every layout are batched without knowing of it. I first planned one queue for the whole node, flushed by a spawned task. That
  would batch across programs too, but whether a batch stays whole would depend on the scheduler. It was not built.
- **Small reads** take a cached block or its compressed copy if there is one. Otherwise they fetch their own pages, or their
  own frame, and that is cached in the node's private memory. On a node of 192 GB, 0.1 charged each such entry 0.7 MB.
- **Referrals ride on the read.** A holder that has just sent a block twice answers the next read with an earlier reader.
  A block can lie on two holders, whose trees of readers could form a circle. So a reader follows only its first holder's
  referral. The alternative was a plain "busy", followed by the old question; it is simpler, but the readers who were served
  before would not be in the tree, so holders would send twice as much. `saltpan bench hot --nodes 24` gives 2.04 times the range
  from flash, as before, and 1.5 times from the busiest node.
- **Limits that grow with the node:** copies in flight, the cache's reserve of cheap blocks, the keeper's step, and the caches of
  indexes and referrals. The cache still has one lock, which a hit takes about four times; that was not measured with 16 threads.
- **Two predictors remain**, with separate jobs. The client's decides what to fetch and when, since only it sees addresses and
  threads. The node's only estimates when a block is next used, for eviction; it must outlive transactions and processes.
- **No import circle runs through `Node`.** Its parts no longer take a `Node`; the functions that did have moved above it. It is still
  one large struct, which was not split. Two smaller circles remain in the engine: the parity groups with the peer protocol, and an
  open extent with its transaction's list.

## The codec

One core of a busy Xeon, by `cargo run --release -p saltpan-codec --example codec_speed FILE ROW_BYTES`.
The ratios are of the frames alone, without the padding that 0.1 added to them.

| Field | 0.1: ratio; GB/s to encode, decode | Now |
|---|---|---|
| The campaign's temperature, 200 MiB | 2.18; 1.6, 1.6 | 2.18; 2.8, 3.4 |
| Levitus temperature | 2.35; 0.6, 1.1 | 2.68; 2.7, 3.9 |
| Levitus salinity | 3.12; 0.7, 1.1 | 3.70; 3.1, 4.3 |
| World Ocean Atlas temperature | 1.82; 0.6, 1.1 | 2.13; 2.9, 3.2 |
| ETOPO5 relief | 2.35; 0.6, 1.0 | unchanged |

Packed frames of 32-bit words are now predicted and packed in one pass with AVX2, to the same bytes as the portable code gives.
The library's own vector packers need groups of 128, which [store 7% more](compression.md#the-codec). Prefetching a page ahead into
the second-level cache was no better than half a page into the first.

That helped only the campaign. Real ocean fields went to LZ4, because one fill value beside a coast widens its whole group. I had
taken that as the price of land. But listing where land starts and ends, and packing the sea alone, is both smaller and four
times faster. LZ4 stays for fields with many repeated values, such as relief in whole metres.

## The slow sweep of k-means

[Earlier](bottlenecks.md#fewer-copies) it looked as if the *last* sweep was slow. The raw results of 0.1 show a slow sweep in
most runs: the 11th to 18th where a sweep takes 0.25 s, and the 26th to 30th where it takes 0.12 s. So it follows the clock, and much
of its time is spent in the ranks' meeting, which is a small commit.

The cause is the flash store. Three seconds after its last *large* write, every node gave the stencil's freed space back to
the file system at once, and syncs waited for that. In three runs of 0.1 on an idle machine, with `df` sampled beside them, the slow
sweeps began within half a second of the moment at which about 6 GB started to be freed. A node now does that only when it takes no writes at all, and
otherwise spreads it over a minute. In three runs with that change, no sweep after the first took 1.4 times the median.

The last sweep also had a smaller cost of its own. Its blocks are not expected back, so each evicted three compressed copies and
took a slot of new, cleared pages: 17,400 page faults in the node, against 256 to 1,536 in other sweeps. A new block now takes over the memory
of a spent one of its own shape, and that sweep has 1,280. My first version looked only at the oldest and newest spent blocks, and
missed the whole blocks between the copies.

## The campaign

An idle VM with 32 cores of an AMD EPYC, alternately with 0.1, every answer right. Raw figures are in
[`read-path.txt`](../bench/results/read-path.txt) and [`layouts-one-machine.txt`](../bench/results/layouts-one-machine.txt).

| | 0.1 | This work, on stripes |
|---|---|---|
| Thirty sweeps, s | 52.1, 53.1, 48.8 | 44.9, 47.6, 44.2 |
| Nodes' processor seconds for each GiB committed | 4.3 | 3.4 |
| The stencil's reads from memory, of 120 GiB | 69 | 59 |
| Five sweeps, on another such VM, s | 13.1, 11.3, 11.4 | 11.2, 12.2, 12.3 |
| The same with compression off | 31.2, 26.4, 30.4 | 41.0, 31.6, 29.8 |

**The aims were missed**: 1.5 times faster, 1.3 times with compression off, and half the processor time. The full campaign is 1.16
times faster. Five sweeps are no faster, and with compression off they were slower, though those runs always followed the heaviest
writes. The time follows the bytes written to the one disk, which the read path does not change. In a profile of what was left, before the network's
copies and the checksums were improved, the codec had 20% of the nodes' time, TCP 16%, copies 15%, AES 8% and checksums 5%.

The lost hits are, I believe, the price of filling extents to a stored size: the outbox now really holds its 25 MiB. I did not try a smaller one.

**A test that is weaker than it should be.** `a_strip_of_every_block_takes_one_request_for_each_holder_and_only_its_own_bytes` passes if any of its 15 tries is cheap. When we
asked for most of them, 13 tries took 20 requests and the last two took 4. We suspect a holder that the reader still took to be joining, and have not shown it.
