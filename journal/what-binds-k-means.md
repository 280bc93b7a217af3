# K-means is bound by the processors, and decoding is only two fifths of that

**Problem.** A sweep of k-means takes 0.23 s when the cache holds the field compressed, and 0.12 s when the field fits as it is. [Larger windows](idle-processors.md) and
[stores past the cache](fitted-filters.md#stores-past-the-cache-not-kept) had gained nothing, and nobody knew what binds it. The campaign needs to lose 10 s, and k-means takes 7.

## Taking parts away

The cache is not at fault: of 30.5 GiB that the analyses used on two nodes, 29 MiB came from flash. So each part was left out in turn, from sweep to sweep of one job, on 32 virtual cores of an AMD EPYC.
These variants give wrong answers, and only show a limit. The host took 7 to 24% of the processor time, so read the CPU-seconds first, and the last run's seconds ([raw](../bench/results/k-means.txt), [patch](../bench/results/k-means-variants.patch)).

| A sweep of k-means, three runs | Seconds | CPU-s |
|---|--:|--:|
| As it was | 0.316, 0.268, 0.233 | 5.2, 4.9, 4.7 |
| The node decodes into its own cache, and writes no window | 0.319, 0.269, 0.225 | 5.2, 4.9, 4.5 |
| It undoes the Rice code, but not the filter | 0.272, 0.248, 0.219 | 4.4, 4.2, 4.2 |
| It only fills the window | 0.215, 0.200, 0.199 | 3.9, 3.6, 3.7 |
| It does neither | 0.219, 0.176, 0.166 | 3.1, 3.0, 2.9 |
| … and windows are of 8 MiB | 0.179, 0.146, 0.144 | 2.8, 2.6, 2.5 |

**No one part binds it.** Of 4.9 CPU-s, decoding and writing the windows take 1.9, and faults at least 0.4. Most of the other 2.6 is the ranks' arithmetic and their meeting.
The time follows the sum, at about 20 busy cores. That is nearly all that there is: with 32 threads a frame takes twice as long as with one, as it would on 16 cores of two threads each.

So a decoder that cost nothing would save 2 s of the campaign, and k-means cannot give the 10 s.

## The options

| Each by itself | K-means, s; CPU-s | Verdict |
|---|--:|---|
| As it was: medians of the three runs | 0.268; 4.9 | |
| **The wavefront lags two columns, not one** | 0.264; 4.9 | Kept for long rows, below. The campaign gains nothing that can be measured. |
| It lags four, and takes tiles of 8 × 4 straight from the frame | 0.242; 4.9 | Slower than two by itself: 11.4 µs a frame against 10.5, where one took 12.5. |
| Two, and it prefetches the next frame and its source | 0.256 to 0.260; 4.8 to 5.0 | With 32 threads and no pool, prefetching only moves the wait from the Rice code to the filter. |
| Two, and the Rice code prefetches for writing | 0.252; 4.9 | No gain. |
| Two, into one frame that is then copied past the cache | 0.254; 5.2 | Dearer. |
| Read windows of 4 MiB; of 8 | 0.225, 0.242; 4.8, 4.9 | Not kept: below. |
| Spare cache holds second copies that are only packed | 0.235 against 0.246; 4.5 against 5.1 | Not kept. That is 0.3 s of the campaign, less the time to make them, for a second kind of copy. |
| Those take the place of the first copies | Not in turn; 4.4 | No better, and the cache would hold less when it next is short. |

**Windows of 4 MiB are the one gain in time that all three runs show:** 2 to 16% for k-means, and 5 to 11% for a late sweep of the stencil, as an earlier trial found too. They take memory from the copies, which costs the early sweeps as much in reads.
So the node would have to tell programs when its cache has room to spare. I reckon that at 0.9 s of the campaign, and only on nodes as small as stand-ins, since larger ones have such windows already.
It needs a new field in the allowance and a rule against flapping, and was not built so close to a release.

## The wavefront

A vector of the row above is loaded across two stores, so it cannot be forwarded, and I took that wait for most of the filter's time. With a lag of two it is paid once for two moves, which also share four loads.
I had expected a third less time, and got a sixth: the transpositions are 4 µs of the 10.5. Long rows gain more, since a frame of those has too few bands to fill the wait.

| Words in a row; GB/s of one core, with the Rice code | 64 | 256, the campaign's | 360 | 720 | 1,440 |
|---|--:|--:|--:|--:|--:|
| A lag of one | 3.6 | 3.7 | 3.7 | 2.8 | 1.7 |
| Of two | **3.2** | 3.9 | 3.9 | 3.4 | 2.3 |

Short rows lose a ninth, because twice as many of their turns are at an edge. The stored bytes are the same.

## No regression in reads

[In turn with `668aae01`](../bench/results/against-668aae01.txt), eight ordinary programs take 26.5 s against 26.4, and a cached point takes 9 µs against 98. A cold point through a view took 478 to 543 µs against 401 to 502,
which three runs cannot tell apart. A large node's CPU-s for each GB are 0.86 to 0.99 of what they were, so **the aim of a half is missed**.
