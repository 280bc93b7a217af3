# Two alarms of the record checker

A developer (a model) traced both. Each was the checker's fault, but mending the second found [CHK10](bug-CHK10-a-twin-took-an-arrays-snapshots.md).

## A Dask region was refused in a whole pool

In `python -m tests.record --seed 12001 --seconds 80`, a region of `casts` raised `Refused`: "a variable of 'casts' was replaced or deleted meanwhile".

Time is the second axis of `casts`, so each append replaces its arrays. The region ran from 8052.42 to 8053.32 s, and an append from 8051.98 to 8053.52 s. The guide allows that refusal.
It used to be `NotFound`, for which the judge had a rule. So the judge objected to the new error in a lull, and **did not judge it at all amid faults**.

It now demands, at all times, an append to `casts` that overlapped the call and may have committed. The kept record has five such refusals, each with its append, and no violation.
The test is `test_a_region_loses_its_arrays_only_to_a_rewrite`.

## A restore was more closed than the model

One restore of 248 gave 600 for 644, and its record is gone. The gardener alone, with at most six names and mostly `chmod` for edits, differed in 8 of 785 restores.
Each followed one of two rules of the [security model](../docs/security.md) that the gardener lacked:

| Rule | Cases |
|---|--:|
| An array that was written or replaced while it was closed does not open its earlier versions when it is opened again. | 5 |
| When a moved array is deleted, a copy that was restored beside it takes over the guard of its snapshots. The first sighting was of this kind. | 3 |

`tests/record/roles/lineages.py` now has both, and still predicts one mode. It differed in 1 of 3,358 restores, on the open side, and that was CHK10. So a long record can show that bug, as a wrong tree after a restore.
