# The copies of a written byte, and the disk's real rate

**Problem.** A GB written on a large node cost 3 to 6 CPU-s, where a count of the needed passes gives 1.3. The aim was 0.4 of the cost at `1b35f8d7`.
**It was missed: this work, with huge pages behind views, gives 0.65 to 0.93**, and the campaign is no faster. The [results](results-before-0.4.md#writes-on-a-large-node) have the table.

Figures here are CPU-s for each GB of the program's bytes, from `bench/node.py --mib 768 --memory 3GiB --set shard_size=10MiB --profile DIR` on four cores of a
busy AMD EPYC. The same build varied by a factor of two with the machine's load, so only neighbouring runs can be compared.

## The nine copies, for data that does not compress

| | Copy | Now | Cost |
|--:|---|---|--:|
| 1 | The program's slot to the extent | Streaming stores | 0.20 with 3 |
| 2 | The extent to a temporary | Gone | |
| 3 | That to the cache | From the extent, streaming | |
| 4 | Data into the coder's work space, and parity out of it | Gone: [one pass](general-parity.md) | 0.085 |
| 5 | A shard to the staging buffer, to be sealed in place | Gone: sealing makes the copy | 0.17 to 0.20 |
| 6 | That to the socket | Stays | 0.03 |
| 7 | The socket to the holder's staging buffer | Stays | 0.08 |
| 8 | That to the shard's buffer, to be opened in place | Gone: opening makes the copy | 0.16 |
| 9 | The shard to the disk | The device's work, but on tmpfs the processor's | 0.5 on tmpfs |

Checksums add 0.06, waking threads 0.25 to 0.4, and the program 0.4 to 0.7. Floats pay 0.17 to be compressed, 0.10 to copy the frames together and 0.13 to be decoded
into the cache, and 0.43 of the rest.

## The steps

Four writing processes, in turn, three times:

| All processes together | Noise | Floats |
|---|--:|--:|
| Before | 4.61, 4.27, 5.12 | 3.10, 2.96, 2.98 |
| With GFNI, and the cipher out of place | 4.11, 4.31, 4.50 | 2.77, 2.85, 3.04 |
| Also with streaming copies, no temporary, and fewer wake-ups | 3.37, 3.65, 3.47 | 2.03, 2.70, 2.79 |

The changes within a row were told apart only by profile, or by the single runs below.

- **`aws-lc-rs`** seals and opens out of place. [Earlier](disk-queues.md) we turned it down for its minute of compiling, and for making Noise's transport cipher ours. Changing keys
  needed that anyway: `snow`'s state serves both directions, which are two tasks. A test checks our records and key changes against `snow`.
- **`SO_RCVLOWAT`** wakes the reader of a long frame once for each 512 KiB. In single runs it took the holders from 1.27 to 1.13, and from 1.38 to 1.28.
- **Sending 480 KiB at a time** instead of 120 lost in both pairs, 3.87 against 3.49 and 3.54 against 3.31, and was dropped.
- **Streaming a block's frames together** took the copies of floats from 0.58–0.65 of the encoder's time to 0.42–0.52, or about 0.03. The later build also had huge pages.
- **Stores waited on one `watch` channel**, so each that ended woke all those behind it. Now it wakes the next.

## Why the slot is not handed to the cache

The program has the workspace's descriptor, and the node cannot take a mapping away. A cached block is also served to other programs and other nodes, so a
writer that kept its mapping could make one version show two contents. `F_SEAL_WRITE` would prove that no writable mapping is left, but it cannot be undone: each
block would need a new file and fresh pages, and fresh pages cost more than a copy. That was not built.

The other way is to copy into the cache first, and build the extent from there. I expected the second copy to be nearly free then. Two copies of 1 MiB from cold memory, one after the other:

| First copy | Alone | Then `memcpy` | Then streaming |
|---|--:|--:|--:|
| `memcpy` | 0.17 | 0.21 | 0.20 |
| `rep movsb` | 0.13 | 0.26 | 0.18 |
| Streaming, with prefetch | 0.10 | 0.19 | **0.14** |

The second is cheap in either order, so the cache needs no blocks without a key. A compressed block is still decoded into the cache. Copying it from the slot would be cheaper,
but would read the slot twice, and the program could change it in between.

## Why there is no single pass from the slot to the socket

Shard `i` is the `i`th slice of an extent, and its length is known only when the extent is sealed. So parity needs bytes that were written up to 50 MiB apart, and the stored
bytes are read from memory twice more: for parity, and for sealing. Fusing those two would make seven connections advance in step, so that the slowest holder paced all, for at most 0.085.
Fusing all needs shards that interleave in strips, which is a new stored layout, and holders that take part of a shard. Neither was built.

## Flash at the disk's rate

With compression off the stencil wrote 1.2 GB/s to a disk that was said to take 5. My guesses were the sync and the table page of each shard, the queue's depth, and busy cores.
On the bare disk of an idle machine, with 16 writers of 1 MiB on eight files of 400 MiB, once:

| | GB/s |
|---|--:|
| Fresh space; overwritten | 4.2; 5.8 |
| With a page of checksums and a table page | 4.7 |
| … and a sync for each | 4.0 |
| … with 48 writers; with 4 MiB shards; beside 16 busy cores | 3.6; 4.7; 3.6 |

None of those explains it, and the campaign's own load phase writes 2.3 to 3.1 GB/s by the same path. What differs is the space that is covered. The stencil keeps three versions, 4.2 times
the field or 17 GiB, and reuses that space in place. **The bare disk sustains 4.8 GB/s over 3 GiB, but 2.0 over 18 GiB**: it falls to 0.6 after 12 GiB, recovers, and falls again (`bench/disk_footprint.py`, one run).
The stencil stalls at the same place, in its second sweep, in the old code and the new. The compressed run and MPI over `mmap` cover 7 and 8 GiB. So the 5 GB/s is probably the rate of a cache on the host.
More queues or directories on this disk would not help, and `dir` still names one.

## Not explained

- On 12 idle cores a GB costs more than on four busy ones: 3.8 against 3.2 for noise, and 2.9 against 2.3 for floats. Memory bandwidth, traffic between core complexes and waking halted virtual processors are the candidates. No profile was taken there.
- A compressed sweep of the campaign takes 1.5 s before and after. A stand-in's outbox holds three extents for two ranks, so it may be bound by latency. On four busy cores, with
  `--field 1GiB --sweeps 4`, the nodes spent 4.6 to 4.9 CPU-s for each GB of the stencil against 4.5 to 5.1 before, and with compression off 5.1 to 6.2 against 6.1 to 6.6. That is
  well over twice what a compressed update costs large nodes, so most of a stand-in's cost is not in these passes.
