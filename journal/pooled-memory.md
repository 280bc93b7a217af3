# Pooled memory: the borrower remembers where its copies are

**Problem.** A job on two of eight nodes has 512 MiB of its own, while 1.5 GiB stands idle. Its
sweeps should stop reading flash. Nothing may be added to the directory's load, and nothing may
depend on a lender.

## Options

- **Hash each block to a home node**, as a distributed cache does. No index is needed, but busy nodes
  become homes too. With every node at work, which is the main job, each read would cross the
  network for no more memory in all. Not built.
- **Send a block away when it is evicted.** No block is then in two memories. But eviction is on a
  fault's path, and when a program allocates it cannot wait for a network at all; each block lost
  that way is a read from flash. Not built.
- **Copy when it is read**, if its range will be swept again and does not fit. Built. The node asks a
  dozen peers for spare room at most twice a second, and keeps the lender and a checksum for each
  block. Blocks with a copy are evicted first, so when the lenders fill up, local memory moves on to
  the blocks that have none.

A copy comes with a stay of three of its sweep's periods, which each read renews. So a job that ends
or dies frees its lenders without a message. A lender evicts guests before any block of its own that
is still current. A miss, a bad checksum or a dead peer falls through to flash, and a peer that does
not answer is forgotten with all that it holds: it stalls one window, not every block in turn.

## Measured

One Python program on one node, 30 sweeps: `python bench/sweeps.py 1` and `8`, run at the same time on
a 32-core AMD EPYC with one SSD, at a load of 95 to 190. The times are noisy. Raw output:
`bench/results/sweeps.txt`.

| Range | Alone: flash for each byte after sweep 1 | Median sweep | With seven idle peers | Median sweep |
|---|---|---|---|---|
| 307 MiB | 0.414 | 0.441 s | **0** | 0.219 s |
| 512 MiB | 0.648 | 0.674 s | **0** | 0.416 s |
| 1,024 MiB | 0.830 | 1.951 s | **0** | 0.779 s |

`tests/views/test_memory.py` checks two ranks of 400 MiB on two of eight nodes, and then kills one lender
and freezes another.

**Ranks lent to each other.** With two ranks that start a moment apart, one of them went on reading 2 to 4 MiB from flash in
every sweep. I suspected timeouts, but a count of failures by lender named only the other rank's node. It had been idle when
it was asked, took some fifty blocks while its cache was still empty, and then needed the room. A node whose own sweeps
will fill its cache now takes none. What it took before its own rank began, 0 to 10 blocks in three runs, is still read again: 3, 7 and 8 MiB in the
`pooled` yardstick, of 3,840 swept, and 4, 2 and 0 for the release.

Blocks that a job *writes* are not lent, so a stencil on a few nodes gains nothing from this. With no
hint, lending starts in the second sweep, when the repeat is first seen.

## Disposable copies on local flash

Large extents are striped, so most of a node's reads are remote. A local copy costs a write, and
saves no read from flash: it only moves it. So it pays only where the network is the bottleneck, and
never on stand-ins that share a disk, where it is switched off. Elsewhere the node measures. Once a
second it copies one block and reads it back, and it copies the rest only while remote reads take
twice as long as that, and three more sweeps are declared. A sweep never waits for a copy.

It is tested against a network that adds 100 ms to each read, where remote reads fall to none and
rotted copies are caught. **Its gain on real machines has not been measured**, and the factor of two
is a guess.
