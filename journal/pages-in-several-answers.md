# Zeros from a page of the map that came in several answers

**Problem.** The first [scale model](scale-model.md) that ran to its end on tiles failed its last check, with no fault: a few pages of 4 KiB
read as zeros. `saltpan bench scale --nodes 16 --memory 2GiB --stripe 12KiB --stripes 1 --sweeps slabs,tiles,tiles` showed it too. Nothing was lost on flash.

**Cause.** A page with over 2,048 tiles comes in several answers. The first had all its runs, and the others only tiles. We had reasoned that a map at one
version never changes. Its bytes do not, but its entries do: a later write *splits* them in place. If a tile that had not yet been sent was split, and one of its
parts was a single run, that part was in no answer, and bytes in no entry read as the fill value. Here compaction did the splitting, thousands of times a second.

No earlier test had so many tiles and a writer at once, and the simulation's arrays have far fewer.

**Options.** Keeping a split's parts as tiles would give the map two forms of a run. One answer without a bound would stall the directory. So every answer now
brings the runs too, and the node adds those that are new (`MapPage::extend`). A part never starts before the tile that it came from. So a byte that has not been
sent is, at each answer, either in a run, and is sent, or in a tile that is still to come.

`a_page_that_comes_in_several_answers_misses_no_tile_that_is_cut_into_runs_meanwhile` fails without the change. With it, one run of the
model at a third of its size and one at the full size had every byte right; all three such runs before it had failed.

**Wrong guess.** We first suspected the [overlays](overlays.md), which were an hour old. The code at fault was older.

**Left.** The model's tiles have edges of 12 KiB, which compaction takes for fragments, so it sets out to rewrite the whole field. That is probably why
sweeps after the first on tiles are slow there. The site's edges would be far above the 64 KiB at which an entry is a fragment.

## Later: the same zeros, from two voters

That argument assumed that each answer is at least as new as the last. But a node asks whichever voter has the *reader's* version, and changes to its own replica as soon as that has
caught up so far. A newer voter has split a tile, so that a part starts after its answer's end; an older one has it whole, starting before, and takes it for sent. Neither sends that part.

The history checker found it, once it had a load with thousands of tiles: 2 of 1,627 reads, each just after a restart. No fault is needed, only a follower that is one write behind.
An answer now says which version gave it, the next is asked of a voter that has at least that, and `extend` refuses one that is older. Asking the leader for every further answer needed no
new field, but would have sent every node to it for every large map of tiles.

**Left**, above, is mended: a thin tile now counts towards compaction by how much of it lies in a window.
