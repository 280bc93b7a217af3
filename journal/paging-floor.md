# A pager with a floor, and one predictor

**Problem.** The pager had a rule for each order of access: streams, walks, trails, crowds. A wrong guess evicted pages that the program was
using, so a blocked loop over 55 MB did not finish, and each such case had been answered with one more rule.

The decisions are now in `saltpan-paging`, which is pure. The client's `pager/` only carries them out.

## The design

- **The floor.** A fault gets its page. Pages go first in, first out, since hits cannot be seen. What was fetched twice gets another round three
  times in four, so a loop that is a little too large keeps most of itself. A view keeps more as its refaults show a use for it.
- **One predictor.** Each thread has *streams*. A stream is a nest of strides with a range of indices at each level. A fault just outside it, with
  mapped pages in between, grows it by a *window* along that level, across all the others. A sweep is the nest with one level.
- **Guesses are not shown.** What is read ahead stays out of the view until a fault reaches it, so a wrong guess is known to be wrong. Guesses take a
  quarter of the room, or what views have no use for.
- **One number shrinks them:** the share of recent bytes that went unused, or were fetched again for lack of a little room. It cuts a window
  from a third of the nest to a sixty-fourth, and its memory to a sixteenth.

| Other predictors | Why not |
|---|---|
| An odometer that replays the loops' order | Rows that are not whole pages cross into their next page in no order, and halos fault first at any corner. A box needs no order. |
| Fetch again what was evicted together | A window that was too wide would never narrow. |
| Read ahead from the history around each fault, with no state | The second strip of a walk has no history along its rows. |

None of those was built. **The floor is not a proof:** a window counts as demanded once any page of it is touched, so it can push out older pages.

## Traces

`NESTS=0..10000 cargo test --release -p saltpan-paging --test nests -- --nocapture` draws nests of 2 to 4 axes with tiles, orders, directions, steps,
halos and 1 to 32 threads, in 16 to 160 MiB. Every fault counts as a wait, though many find their pages read ahead.

| ÷ LRU of single pages | Median | 99% | Worst | Over the aim | Aim |
|---|--:|--:|--:|--:|--:|
| Faults | 0.03 | 1.0 | 3.1 | 3 | 2 at worst |
| Bytes | 1.19 | 3.3 | 21 | 70 | 1.25 at the median, 4 at worst |

**The aims for the worst nest are missed.** Most of those that were examined need 80 to 105% of the memory. True LRU just holds them, while any overshoot makes a
pager that cannot see hits go round and round. CI draws 1,000 nests, and holds the 99th percentile to the aims.

| Step, on 1,000 nests | Bytes: median | 99% | Worst |
|---|--:|--:|--:|
| First version: windows of half the nest, two read ahead, sweeps may skip a page | 1.61 | 20 | 107 |
| No skipping; windows of a third; waste shrinks them | 1.28 | 4.9 | 32 |
| A stride takes three exact faults | 1.26 | 3.1 | 18 |
| No read-ahead until windows have their full size | 1.16 | 3.0 | 14 |
| A new stream goes three quarters as far as the last one at once | 1.18 | 2.9 | 13 |

Windows of two fifths of the room, not a quarter, then cost some of that (1.20, 3.5, 15; the generator had also changed). They were kept, because a narrow
window decodes each compressed frame many times, which the traces do not see.

## What only real programs showed

- **`memmove` goes backwards** through each MiB of a forward sweep. A stream that has turned round may now skip as far as it has come. The generator got
  a direction for the inside of a tile.
- **A block given on trust hid a walk.** After a long sweep, a first fault got a whole block. With rows of a power of two, the next fault then looked just like a
  sweep's, and a transpose read the array once for each column. Only declared sweeps get that block now, and only at one address.
- **Shuffled rows have strides by chance.** Among 24 streams on 300 rows, three are often equally spaced, and a row cost 30 MB. Only the last two
  streams, and small ones, may gain a level, and a stride is remembered only once it has held. Rows that are swept one by one are given whole.
- **A wrong stride can sustain itself**, as a sheared box that keeps growing at two levels: 20 times the bytes, for a loop of 7 MB. A stream that
  zigzags so is ended, and its stride forgotten. (This one was the traces' find.)
- **A writer that waited for its stores** had its newest block evicted in the place of the oldest, took that for reuse, and grew to 86 MiB.
- The node gave a loop's pages two thirds of its slots, as if they were read-ahead. They may now have seven eighths.

## Results

The campaign did not slow down: 17.0 s against 17.6 s, medians of four on a quiet machine (`bench/results/paging.txt`), with the first version of this
pager. **The rest are single runs on an overloaded machine**, from `saltpan-paging`'s generator through the example `nests`, and `bench/access_orders`.

| | Now | Aim | |
|---|--:|--:|---|
| Blocked copy of (730, 300, 901), which took over 27 s | 0.9 s | | |
| Blocked copy of (120, 40, 41000) | 8.7 s or more | 3.4 s | missed |
| Tiled stencil ÷ untiled, which was 11 | 2.4 to 3.1 | 1.5 | missed |
| Transpose of 1 GiB ÷ a copy | 7 to 10 | 5 | missed |
| Real nests over 2 s and their pages at 200 MB/s | 7 of 87, before the last fixes | 0 of 300 | missed |

Eight threads that write 1,500 steps still do not finish in 20 s. In one run `numpy.trend` read 13 times its input, where the old pager read 4 times;
that has not been confirmed or explained.

The pager had 4,200 lines and has 3,750, of which 1,700 are pure. That is less of a saving than was hoped. Load control stayed: no policy helps
threads whose rows do not fit together.

## Three tests that asked less than they claimed

- **5,000 columns as views** took 348 s, a read for each byte. Small read ranges that lie between each other are now filled in one pass over their rows
  (`client/view/interleaved.rs`), and the test takes 2 s. A cache of frames on the node would have worked only for arrays that fit in it.
- **A strip's requests** passed on any of 15 tries. The others had gone round a disk that a busy machine had made slow, and batching was not at fault.
  The test's pool no longer avoids slow disks, and every try must make few requests for few bytes. The holders' own count of bytes read is still taken at its
  least, since under load it sometimes includes whole MiB that the reader does not seem to have asked for. Their source was not found.
- **A halo's bytes** were first bounded at 0.8 of the tile, for a field that was believed to compress to under a half. It compresses to 0.65, so the tile
  alone costs 0.72. That bound now holds for a field that does compress, and both are held to a quarter of the tile beyond its own cost. The halo still
  costs 0.21: a corner reads its neighbour's whole edge.

## A regression that the whole suite found

A sweep now takes its first block in growing pieces, and the next sweep in other pieces, so rereading a cached range cost a block of traffic. Giving
every view its first block whole made the traces miss their bound. So the node caches that block when a long piece reaches its end.

That special case has since gone. Pieces of compressed data never had the problem, since they are cached by frames. Now a sweep's pieces of any data are: a lone run of
several pages takes the whole 64 KiB around it, in any block, and every small read looks there first.

`numpy.trend` had not regressed. The old account left out what `malloc` had spilled, which then had a connection of its own. It says that 3 GiB were written, by a program
that fills temporaries of 1, 2 and 2 GiB. LAPACK's own passes over the last of them are the 13 and more.
