# Swapping around tiles that are written meanwhile

## The problem

An independent tester (a model) wrote one tile, 6% of a variable, while `saltpan archive` ran. The command succeeded, but the other 94% still rested on the user's netCDF file (ARK6) or on an older archive (ARK7).
A chunk with a later write fell back to compaction's remap, which moves only runs. A tile cuts the run under it into tiles, so nothing of the chunk moved.
[archiving](archiving.md) took that for a cost in flash, and overlooked that what stays may not be on flash.

## Options

They were weighed on paper, and nothing was timed.

| Option | Against |
|---|---|
| Only count at the end, and fail | It is true, but one tile wastes a run of hours, and an array that is written in tiles all the time can never leave its old files. |
| Write the touched chunks again | A steady writer wins every round, and the store no longer has one version. |
| Copy the rest to flash | A thin tile through all steps brings the whole array in. |
| **Move each run and tile whose last write is no later than the version that was read** | The tiles stay as many as they were, where a whole chunk becomes one run. |

A tile may lie in its series with the array's own strides, as what is left of a cut run always has. So the same box of the new chunk takes the old tile's place, and no stored format changes.

The rule asks when an entry was *written*, as the swap of a whole chunk does, and not when it was made. So it also moves what a merge or another archiving has remade meanwhile.
External entries are never joined into mosaics or compacted, so an untouched one keeps its early stamp. Bytes on flash can be joined to a later write, and then stay there.

## What the directory cannot move

An append in place, a copy from another array or a second archiving can put newer bytes on other files meanwhile. This store does not have their values.
So the command still [counts at the end](last-copies.md), prints only what rests on its own store, and fails if anything rests elsewhere.

## What the checks found

116 random arrays were archived against NumPy while boxes, strides and zeros were written, and no value or count was wrong.
Seed 14000609 of the simulation broke the promise of progress: a leader whose disk had turned slow gave way after 9.3 s, and a begin gave up after 8.3 s. It was not run without this change.
