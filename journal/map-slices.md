# One cached map for all versions

**Problem.** Readers that took a new version every second made 1.2 million lookups a second on 512 nodes, but only 4,000 once the array took 6,500
commits a second ([series-lookups](series-lookups.md)). We blamed the directory's memory of 1,024 changes. Reading the path showed four cliffs, one behind the other:

1. A node that was further behind started with an empty cache.
2. Each change cut a cached page in two, and a map of over 4,096 pages was dropped. A longer memory alone would have ended there.
3. Each version had its own list of pages. What one reader fetched did nothing for the six beside it, who were at other versions.
4. A read of 16 bytes first planned its whole block, to see if that was cached. So it fetched the map for every changed cell within a megabyte.

| Option, weighed on paper | Verdict |
|---|---|
| Keep no changes, and fetch only the bytes that are read | No cliff, but every lookup asks a voter, and they answer about 130,000 a second. |
| Find the changes by scanning the map for young entries | No log, but a pass over the map for every begin. |
| **Tell each node every change once, and keep one map for all its versions** | Chosen. A change is ten bytes, so 512 nodes cost the leader 33 MB/s at that rate. |

**Now** a node cuts an array into *slices*, each with the version since which it has been mapped alike, and a pointer to the page that said how. A new
version only marks the slices that it wrote. A reader uses any slice that is no younger than its own version, and what it fetches serves the
others. It keeps to itself only the pages with bytes that have changed since.

The directory keeps twice as many changes as the map has entries, up to 131,072, since beyond that the map itself is the shorter message. One answer carries them
once, however many begins it is for. A begin of a short range still takes at most 1,024, because its own page costs less. A small read does not look
for its block if part of that has changed. And in a map that has proved too large for the node's memory, a point fetches only its own bytes.

## Measured

On one idle machine, with 32 nodes whose pool was in memory, the map of a million stripes, and 96 readers. Three runs each, in turn ([raw](../bench/results/directory-one-machine.txt)).

| | Before, `817c83f` | After, `6b6d655` |
|---|--:|--:|
| Commits to the array meanwhile, thousands a second | 2.3, 2.2, 2.4 | 3.1, 3.0, 3.0 |
| Lookups at one version, thousands a second | 63, 62, 57 | 62, 59, 63 |
| … at a new version every second | 39, 38, 33 | 65, 60, 63 |
| … their slowest 1%, ms | 31, 34, 49 | 7.8, 8.4, 8.1 |
| Begins, each with a read, thousands a second | 5.9, 5.7, 5.2 | 9.6, 9.7, 9.7 |

Moving on to new versions now costs nothing that shows. The machine's cores set the level, so these rates cannot be compared with those of 85 machines.
The old code lost two fifths here, where on 512 nodes it lost nearly all. **The run that fell to 4,000 a second has not been repeated.**
