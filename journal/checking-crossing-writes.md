# Checking overlays, assignments, truncation and restoring under faults

**Problem.** Series, overlays, one-entry writes, `truncate` and `restore` all changed how the map is edited. The history checker never
shortens or restores an array, and was not made to send many ranks across each other's writes. Someone who wrote none of that code checked it.

**How.** `tests/history/crossing.py` takes the history checker's faults and brings its own load ([what it does](../tests/README.md#the-history-checker)).
We first meant to stamp each cell and search for an order. That cannot tell written zeros apart, and zeros are the hard case, since an overlay has to store them
where a map leaves a hole. So it replays the commits by their versions, and compares checksums. A commit whose answer was lost has only bounds on its version;
the reads that fall between those and differ are counted as not checked, which is about 1 in 500, and 1 in 100 at the worst.

**Can it fail?** Six commits taken out of a record, and six given a later version, were all caught. A build that prints each overlaid commit showed about 700 in
the first minute, nearly all the ranks'. So an *eager* build, which overlays at the first cut, also went through both checkers and the simulation.

**Result.** These runs broke no promise ([raw](../bench/results/faults-before-0.2.txt)): on one loaded machine, as an unprivileged user while the key was rotated 22 times, and on eight
machines through power cuts to all of them, two of which came back empty. There the longest stall of commits was 1.9 s. An end call on a node that is cut
off takes 9.3 s, which is its own timeout and leaves 0.7 s of the promise.

By hand, these were right too: 85 assignments from a node whose idea of the shape was out of date; truncation under waiters, staged parts and open views; a backup
and its restoring through two losses, and a backup through four, which failed and left nothing. After 720 sweeps, truncations and restores on the eager build, deleting
the arrays freed every byte and entry.

The one defect found was the injector's: it stopped if a file vanished before its bits were flipped.

**What all of that missed.** The scale model then read wrong bytes with no fault at all. A page of the map with over 2,048 tiles comes in several answers, and a tile that was
cut into runs between two of them read as zeros. Neither checker is made to reach such a page. Aimed at it, 8,000 columns that one client cuts while others read gave 120 wrong
reads of 122, and 0 of 138 after `4ffedf9`; a smaller run of that is now in `test_tiles.py`. So a checker needs a load beyond each limit at which an answer is split, and not only more faults.

**Not shown.** Faults while a thousand ranks' overlay is merged, or on series of thousands of extents: these runs have 32 ranks and at most 64 MB in the field.
Progress on unharmed nodes is timed only under the history checker's load. One test of old views died of SIGBUS on an overloaded machine; twelve
tries with long waits, and six with nodes frozen for 6 s, did not bring that back.
