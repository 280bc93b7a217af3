# Disk queues, io_uring, small reads, and what a holder's processor does

0.1 gave every disk call to a thread, kept four large reads and two large writes in flight whatever the device, and read
at least 16 KiB. Unless a section says otherwise, the figures are from an idle VM with 32 cores of an AMD EPYC and one virtio
disk, three runs of each, alternately. Commands and raw output are in `bench/results/disk-queues.txt`.

## io_uring for small reads, threads for the rest

| One node alone on the disk | Threads | io_uring (`1b2a47a`) |
|---|--:|--:|
| A random 4 KiB read, one at a time, µs | 144 to 163 | **92 to 111** |
| Its processor time, µs | 101 to 115 | **59 to 67** |
| 64 at a time, µs for each | 28 to 32 | **12 to 15** |
| Their processor time, µs for each | 121 to 139 | **8 to 10** |
| Reads of 1 MiB, GB/s | **3.1 to 4.1** | 2.5 to 3.6 |

The second column also reads 4 KiB where the first read 16. Without that difference, a thread's plain 4 KiB read of a bare
file took 90 to 108 µs, and 117 to 121 µs of processor in batches. So a checked read now costs what an unchecked one did, and
a batch under a tenth of the processor time. Large reads lost, probably because one task then submits them all, so the
ring now takes reads of up to 256 KiB only.

Writes stay on threads, and no ring was built for them. Each is fenced by two `stat` calls that may block
([disk-faults](disk-faults.md)), the kernel runs a ring's `fdatasync` on a thread anyway, and a bare large write costs only 0.06 s a GB.

The ring is a short cut and nothing more. A read that it does not deliver whole is done again by a thread, so there is one
piece of code for errors, short reads and kernels that forbid io_uring. The fault tests break the ring in mid-run.

## Small reads

Checksums now cover 4 KiB instead of 16. They are fetched and cached by the page, which covers 2 MiB of a shard, and reads that
need the same page at once share one fetch. A batch of 512 pages from a cold store reads 513. A shard of up to 16 KiB keeps its one
checksum in its slot, so small commits write no more than before. The cache takes 1/256 of the node's memory, and at least 3 MiB.

Four times as many checksums had to get cheaper. On a busy Xeon, with the bytes in the processor's cache and not, in GB/s:
XXH3 from `xxhash-rust` 14 and 6, from `twox-hash` 24 and 6, and **CRC-64/NVME** from `crc-fast` 43 and 8. Sums of 32 bits
would have halved the cache, but "right or absent" rests on them, so they stay at 64.

## Depth

| Bare writes of 10 MiB in flight | 1 | 2 | 4 | 16 |
|---|--:|--:|--:|--:|
| GB/s | 3.9 | 4.6 | 4.8 | 5.4 |
| A synced 4 KiB write beside them, median ms | 1.2 | 2.6 | 5.9 | 27.6 |

So on this disk 0.1's two were right, and any fixed larger number would be paid for by small commits. Network disks and RAID
sets need more. A target latency cannot suit both, and `nr_requests` says 256 for this disk too. So the queue compares each transfer
with the best time that it has seen for that size, as TCP Vegas does, and never goes below 0.1's depths.

The first thresholds, to deepen below twice the best time and back off above three times, took puts from 2.8–3.7 GB/s to 3.7–3.8,
but a small put beside them from 3.8–5.8 ms to 6.6–8.8. They are now 1.5 and 2. I also let the best time be forgotten slowly,
which was wrong: under a steady load it crept up, and the depth with it. **The final settings have not been timed on an idle
machine, and no device with many channels was at hand:** that case is shown only against a model, in `flash/depth.rs`.

## The holder's processor time

The aim was half of a node's processor time for each GiB committed. **This layer cannot give that.** Eight stand-ins writing noise
spent 4.6 to 5.1 s a GiB before, and 4.2 to 4.9 s after. The profile, from a busy Xeon, was flat: the kernel's TCP 17%, AES 8%, the cipher's copies 8%,
checksums 5%, waking threads 5%, and the rest in the writer's own copies and page faults.

- `snow` copies each record before it opens it. We tried giving its keys to `ring` directly, so that a body is received straight into its
  buffer and opened there. A call of 4 MiB went from 3.6–4.3 ms of processor
  to 3.1–3.6; for 1 MiB the gain was within the noise.
  It was taken out again: it made Noise's transport cipher ours, and we write no cryptography.
- `aws-lc-rs` can also seal without a copy, and has wider AES: 5.4 GB/s against 4.0 from cold memory. That is about 3.5% of a node's
  time, for over a minute of compiling C at each install, so it was not taken.

## Large nodes

Data threads now grow to one a core, allocator arenas with them, and a busy peer gets a connection for every four threads, since one
connection carries 2 to 2.4 GB/s. The inbox and the serving budget already grew, to 512 MiB. None of this showed as a gain
on one machine. Sixteen threads assigning noise on one node of 14 GiB wrote 1.6 to 2.7 GB/s before and 1.8 to 2.5 after, which is
0.3 to 0.5 of the bare disk's best; the store alone reaches 0.7. A profile on the Xeon puts the rest above the store: 36% of the node's time went to
giving fresh pages to the cache, and 24% to faulting in transfer buffers that had been freed after 250 ms without use. A node now
keeps those for a second for each GiB that it has, and the second item has left the profile.

## Is the wire kept full?

A shard waits one round trip for credit before it is sent, which looked like stop-and-wait. `bench/wire.py` puts eight nodes behind
shaped links, with time slowed eightfold to stand for 420 MB/s and 2.5 ms. A lone node's link was 0.86 to 0.92 full while writing, start and
commit included, because the next extents' shards wait for their credit while this one's travel. So credit was left as it is. With all
eight busy, links were only 0.71 full writing and 0.54 to 0.57 reading, over runs of about ten seconds. Sampled twice a second, they were
mostly 0.7 to 1.0 full in mid-run; the rest went to a slow start and to nodes finishing at different times. A lone node's reading gave 0.75 to 0.86.
These runs were on a busy machine, with striped extents. One run with parity groups gave 0.67 and 0.62.
