# Cuts: tiles over other writes, without refusals

**Problem.** Four ordinary requests were refused, after all their work was done: a batch of 8 × 8 tiles over slabs, a Dask region over
730 appended days, `a[:, ::2] = 3` over 16 tiles, and depth-first tiles over bands. The map is disjoint, so a write cuts whatever it partly
covers, and each cut changes what the next costs. Publishing cannot stop once it has begun, so all cuts were first *tried* on a copy,
in one log entry, and a batch whose trial ran out of steps got `ValueError`.

[Series](series.md) cured the first and the last, by making each slab and each band one entry. The other two were left.

## Options

- *Never cut: the newest entry wins.* The map would be as large as the number of writes, whatever their shapes. But "how many bytes of this
  entry are still visible?" decides quotas, freeing and `RangeLost`, and would become a subtraction of boxes in each of them. Not built.
- *Tiles with steps.* A box minus a lattice is a lattice, but two lattices meet in many. Not built.
- *A range with steps as thin tiles*, one for each latitude. That is 360 entries and not 14,400, but nothing would ever compact
  them, and each block would be read from 1,800 parts. Not built.
- **Cut by the outline, and split beforehand.**

## What was built

1. **The outline.** A write's tiles are merged into as few boxes as have exactly their bytes. A job's tiles are mostly one box, which covers
   whole what each of them alone would cut. A batch of 32 × 32 tiles with a margin, over 730 days, now makes 730 cuts, not 747,520.
2. **Splitting is invisible, so it can be paced and refused.** Entries that lie partly in the outline are split in place, and keep their
   age. That may stop for lack of steps and go on in the next entry, or for lack of memory, and no reader can tell. The commit itself only retires whole
   entries. This replaced the trial on a copy, the entries promised to a batch, and the halving of tiles that were too costly to move.
3. **A range with steps flattens the tiles under it first**, if a sample of 16 runs says that it would cut more than the directory should hold.
   Its 14,400 runs over 16 tiles and their edges left 288,000 entries, which compaction would have rewritten seconds later. Now that rewrite comes
   first, within the begin call, which has no time limit.

A split may turn a run into tiles, and a batch that is being published does not look for tiles where there were none. So nothing splits an array
meanwhile. We found that by reading, not by a test.

## What it costs

Splits that a refused write has made stay, so splitting may use only three quarters of the directory's room. Ranks that commit
tiles *one by one* over many slabs still make a cut for each pair, about 3 µs each; as one batch they make none.

That last figure was a guess, and wrong: see [overlays](overlays.md).
