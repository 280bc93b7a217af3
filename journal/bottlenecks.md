# The campaign's bottlenecks, in the order in which they fell

All on an idle VM with 32 cores of an AMD EPYC and one virtio disk, which all eight nodes share. The runs are in
`bench/results/campaign-steps.txt`, and the final figures in the [results of 0.1](results-0.1.md).

| Bottleneck | How it showed | Change | Seconds a sweep: stencil, k-means |
|---|---|---|---|
| Three copies | The disk was full of writes. | [Reed–Solomon](layout.md) | 17 → 6, in the stencil |
| Bytes on flash | The disk was 100% busy at 1.8 GB/s. | [Compression](compression.md) | 4.6 → 3.1, in the stencil |
| Memory in flight | The stencil hit 12%, and waited 0.5 s at each barrier. | Smaller outbox; ranks share the read-ahead | hits 21%, wait 0.03 s |
| Scattered buffers | The disk was 100% busy at half its rate. | Buffers from huge pages | 3.0, 0.93 → 2.15, 0.65 |
| Bytes again | The disk was still busy, at 2.4 GB/s. | [A better codec, and a compressed cache](compression.md) | → 1.8, 0.37 |
| Memory traffic | See below. | Fewer copies | → 1.6, 0.36 |

## Scattered buffers

A probe that wrote from one reused buffer got 4 GB/s and the nodes got 1.8. I first blamed the syncs, but the probe lost
only a tenth when it synced every MiB. A heap buffer of 1 MiB is 256 scattered pages, and reaches the device as up to 254
segments. Carving buffers from huge pages took five sweeps from 22.3 s to 15.8 s. It sped up the probe too, so the
yardsticks' limit now uses huge pages as well.

## The wrong guess: queues

The stencil now wrote 1.65 GB/s to a disk that takes 5 to 6, with 13 cores idle. That looked like too little in flight. So I
doubled, one at a time and then together, the read-ahead, the outbox, the shards, the threads, and the transfers at the disk.
**None moved the stencil by more than the noise**; deeper queues only raised the disk's latency, from 4 to 14 ms. So the disk was
saturated at half its rate. `python bench/disk_shapes.py` walks from the limit's traffic to the pool's, in two runs:

| | Writes, GB/s |
|---|--:|
| 4 MiB at a time, on an idle machine: the limit | 4.7 to 6.3 |
| In 448 KiB from cold memory, synced every 2 MiB | 3.5, 4.7 |
| The same beside 8 cores that copy memory | 2.5, 2.6 |
| The same beside 16 | 0.8, 1.0 |

This virtual disk behaves as a thread of the host that copies memory, and it slows with the guest's own memory traffic. The
campaign keeps 18 cores busy with such traffic. **The bottleneck is the machine's memory system**, which eight nodes, their
"network" and their disk all share, and the limit's rates cannot be had while anything computes. That is why the campaign misses
its limit, and the write rate its target. (The disk was studied on the EPYC only. The README's ratio to the limit is from a Xeon,
whose disk is slower; on the EPYC, the stencil writes at 0.28 to 0.34 of the disk's rate.)

## Fewer copies

`memmove` was the largest line of the profile at 11%, and clearing pages 3%.

- A stored block was copied into its extent, compressed from there, moved into its slot, and for the cache copied twice and
  compressed again. Now it is compressed once, straight from the program's slot, and both the extent and the cache take that
  (`502e2e1`). Blocks queue for their extent *before* they are compressed; in the order of finishing, each would be a piece of its
  own in the map.
- Fetched frames are decoded straight into the cache's slot (`3a22af7`).
- Idle buffer memory above 12 MiB went back to the kernel at once, and came back as huge pages to be cleared. Now what was used in
  the last 250 ms stays (`0bdee79`).

The first and last together took ten sweeps from 24.4, 23.8 and 23.6 s to 21.9, 22.1 and 20.0 s, with 11% less processor time, and
`memmove` to about 4%.

One more try gained nothing. k-means's last sweep was sometimes twice as slow, and I blamed slots that were freed and cleared as
compressed copies made way. Reusing the slot that a range had just left (`a5edd0c`, since removed) gave 19.6, 20.5 and 21.6 s
against 18.5, 19.6 and 21.5 s, and the slow sweep stayed.

In the release's runs the same showed once in twelve jobs: sweeps of 0.12 s, and then 0.33 and 0.36 s for the last two. Another
job had such a bump at its 14th sweep, so it is not growth with time. Its cause was [found later](read-path.md#the-slow-sweep-of-k-means).

## What is left

The profile is flat. Of all processor time, on a Xeon that had other work too: the codec 17%, the kernels themselves 14%, TCP 7%, mapping and unmapping views 6%,
filling the cache and reading flash 7%, waking threads 5%, AES 4%, checksums 2%. On real nodes the network and the disk do their
own copying, and the next limit is the network: see [the capacity plan](../docs/capacity.md). Here the next step would be huge pages
behind views, which needs a kernel that allows them in shared memory.
