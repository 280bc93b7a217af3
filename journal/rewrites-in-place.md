# Why twelve writers cost more than four

**Problem.** A GB [cost more on twelve cores than on four](write-copies.md#not-explained), and nobody had profiled it there. The guesses were memory bandwidth and wake-ups.
The figures here are CPU-s for each GB from `bench/node.py --mib 2048 --memory 8GiB`, on twelve cores of a busy AMD EPYC. The [results](results-before-0.4.md#writes-on-a-large-node) have an idle one.

## A rewritten block takes its old slot

With twelve processes, up to 0.7 of the node's 1.8 went to making huge pages and freeing others. Each written block got a new slot, while the one that it replaced stayed behind, dead. So the cache
filled with old versions, shrank whenever the writers' buffers grew, and grew again.

The old block's slot has its huge page, and lies beside its neighbours. The new block now takes it, unless it is pinned, was last read at random, or a read-only range of the array is open on the node.
The price is that a reader of the old version who comes later, or after an abort, reads flash.

| The writers' node, noise, one run each | New slots | Old slots |
|---|--:|--:|
| 12 processes write; update | 2.35; 2.55 | 1.44; 1.58 |
| 12 threads write; update | 1.88; 2.29 | 1.56; 1.77 |

At first the threads' update took 4.0. Its blocks were not reused, probably because twelve streams look like random reads, and with no dead blocks to evict each got fresh memory.
It went away once a writable range's loads no longer counted as random reads.

The program's slot is still [not handed to the cache](write-copies.md#why-the-slot-is-not-handed-to-the-cache). Both copies of noise together cost 0.14.

## Threads borrow room for larger extents

Each thread has its own series, and had extents of 6 MiB so that 63 could be open at once. Shards of 1 MiB cost a call, a credit and a table page each. After its first extent, a thread now takes 24 MiB
while a quarter of the places stay free. Twelve threads, all processes together, in turn: 3.92, 3.69 and 4.01 before; 3.24, 3.32 and 3.47 after.

## AVX-512 in the codec

GB/s of `codec_speed` on 64 MB of floats, medians of 15 runs in turn:

| | Encode | Decode |
|---|--:|--:|
| AVX2 | 3.5 | 6.5 |
| AVX-512, with byte permutations | 4.2 | 6.7 |
| **Also `lzcnt`, and the widths of 16 groups found before any is packed** | 4.7 | 6.6 |

I had counted instructions and expected three times. The encoder waits for the chain from a group's last residue to its width and its table, and the decoder for memory. It saves 0.07.

## One range's stores

The store whose turn has come is queued for the thread that woke it, which first copies its own block into the cache. Letting another thread do that copy gave twelve threads on 32 cores
2.37 and 2.13 GB/s of noise against 2.18 and 2.14, and 2.64 and 2.70 of floats against 2.48 and 2.23. It cost 4% more processor time, and was dropped.
Copying outside the turn was not built. What holds one process near 2.6 GB/s, where twelve reach 3.5, is not known.

## What is left

On the idle machine a GB of noise costs 3.3, where the aim is 2.0: 0.46 in the program, 1.42 in its node, and 1.37 in the holders. Bare threads that only seal, send, open, checksum and write its shards to tmpfs
take 1.8 (`crates/saltpan-net/examples/bare_passes.rs`). The program's own loop, two copies and parity add 0.3. So the aim lies just under what these passes cost here, and we are at 1.55 times that.
Twelve cores could then write 5.7 GB/s, where the aim is 6.8. No such limit was measured for floats.
