# Lookups across versions

**Problem.** A node kept the pages of a map that a new version had not touched. Small commits that land everywhere touch every page, so each node
fetched the whole map again for each version: at 512 nodes, the voters' entire capacity.

**Now** a new version cuts only the changed bytes out of the cached pages, and a reader that wants those fetches just them. The fear had been that
pages would multiply ([directory-scale](directory-scale.md)). They do, so a map of over 4,096 pages is dropped and fetched anew, and the list is
moved instead of copied when no transaction uses the old version. The first try fetched each gap by itself, which would have cost a sweep one
round trip for each commit since the last. A fetch now covers all the gaps in the bytes that are being read.

The directory remembers a map's last 1,024 changes. A reader that is further behind starts afresh, so this helps while an array has fewer commits than
that between a node's begins. With 10,000 commits a second on the very array that 512 nodes read, no cache could help.

**Measured** on 512 nodes, over a thousand slabs of a million stripes ([raw](../bench/results/scale-512.txt)): 780,000 to 845,000 lookups a second in the first 5 s, where there were 3,700, and
1.2 to 1.3 million when every client takes a new version each second, under 400 commits a second. Under 6,500 commits a second that falls to **4,000**, while readers that keep their version still make 1.25 million.
The cliff is steep because a node that is behind fetches whole pages for single lookups. The old way of dropping pages was not run beside it.
