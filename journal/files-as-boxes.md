# How does import take archives as models write them?

A join knew one dimension, and files with the same variables. Of 35 traits from public bug reports, 22 failed: tiles, a file for each variable, ensembles, restarts and more.

## One model

| Option | Why not |
|---|---|
| A path for each trait | They combine. ACCESS writes a tile for each variable and month, and restarts. |
| xarray's `combine_by_coords`, then `write_dataset` | NEMO has no coordinates, halos and land break its hypercube, and it loses the [read-back rule](read-back-rule.md) and resuming. |
| Nested joins: rows, then planes, then time | It fails when the layout changes between runs, or variables are cut into different periods. |
| **Each file gives boxes of variables** | Chosen. |

Each joined dimension is placed by itself: by the model's attributes, a pattern for the paths, labels, or the order given. The edges of a variable's boxes cut it into a
grid, and each cell gets an owner. Everything else is a question to that grid. A cell with two sources is a halo, a restart, or a grid that every file repeats, and the
values must agree. A cell with none is land or a lost file. A dataset that is appended to is one more source, so more steps, more variables and replaced steps are one commit.

## Where it refuses to guess

| Doubt | Rule |
|---|---|
| Is a hole land, or a lost tile? | Land only if as many different tiles are given as the model counted. |
| Which of two runs counts? | If their values are equal it does not matter. Otherwise `--overlap`. A file with no new step is still refused: that is what stops an append from being made twice. |
| Is it the same grid? | Within two bits of the narrower type. A relative tolerance alone takes a float32 grid of half metres at 5,000 km for itself moved by a cell, and 20010102 for 20010104. So it is also bounded by a sixteenth of the spacing, and whole numbers must be equal. |
| Which member is this, with no label? | The order given. Two members that each lack another year would be mixed, so names that contradict the order veto it. Names never place a file unasked. |
| May a valid range be widened? | Only if no stored value becomes valid. That reads the variable once. A recorded "all valid" would be stale after any program's write. |

## Writing

To write each tile as its own range would make a commit for every 300 KB, in runs of 180 bytes. A task instead has whole rows of tiles, assembles them in memory, and writes one
box for each variable. 2,304 tiles then leave 1,171 entries in the map, fewer than there are files.

747 MB that do not compress, in netCDF-4, into eight stand-ins; `bench/import_tiles.py`, three runs, in seconds. The machine was busy, but the runs had priority on its 32 cores.

| Files | Nodes of 256 MiB | Of 1 GiB | Of 4 GiB, 16 processes | The importer's CPU-s |
|---|--:|--:|--:|--:|
| 1 | 2.9, 3.7, 3.2 | 2.6, 2.5, 2.8 | | 1.6 to 2.1 |
| 12 | 2.7, 2.9, 3.0 | 2.6, 2.3, 2.7 | | 2.1 to 2.7 |
| 192 tiles | 4.3, 3.9, 3.8 | 2.7, 2.5, 2.8 | | 4.3 to 4.8 |
| 2,304 tiles | | 8.6, 8.0, 8.4 | 4.6, 4.4, 4.0; from Python 4.4, 4.3, 4.3 | 23 to 30 |

Small tiles cost 10 ms each. netCDF4 alone takes 4.2 ms to open, read and close one (1.3 ms if it is classic), and we open each twice, since all are checked before any is copied.
Only more processes help. Planning 98,400 tiles, from made-up summaries, took 7.6 CPU-s and peaked at 235 MiB, since equal descriptions are shared.

Plain series, against commit `421c046c`, in turn on two cores of nodes of 256 MiB; CPU-s:

| | Before | After |
|---|--:|--:|
| 200 files of 5 MB, four variables | 9.1, 9.6, 8.3 | 6.9, 6.0, 5.8 |
| Six files of 62 MB with zlib, one process | 5.1, 5.0, 5.1 | 4.3, 4.6, 4.3 |
| The same by default, which was one process and is now four | 5.2, 4.9, 5.3 | 7.1, 6.8, 7.0, in no more wall time |

Numbers are now read with `nc_get_vara`, since netCDF4 spent 0.2 ms on each index. That change was not timed by itself.

## Room

A quota counts raw bytes, but flash counts compressed ones, and ocean data often shrinks by half. Refusing by raw size would turn down imports that fit. So when the raw size does not
fit, 48 samples go through the pool's own codec.

## Wrong guesses

- **Four processes fit on any node.** An open netCDF-4 file takes a megabyte. With a row of 16 each, a node of 256 MiB thrashed for 46 s, where two processes take 6. The command
  now looks at one file before it forks.
- **The quota's figure is exact.** Pages of zeros are not charged, so those are sampled too.
- **The samples' spread is their error.** Half noise and half constants gave an error so wide that an import a third too large went ahead. Samples are one to a stretch, so
  only the differences between neighbours are chance.
- **Any fill value reads as missing.** xarray reads a masked boolean as True, so land in one is refused.
- **The random splittings would find the rest.** They found restarts and halos that were taken for files given twice. Two scalar labels that got each other's dimension, and
  three refusals with the wrong cause, showed only when we read the answers to thirty further archives.
