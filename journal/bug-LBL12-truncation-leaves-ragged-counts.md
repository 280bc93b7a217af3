# LBL12: a truncation left counts that referred to samples which were gone

**Found by** an independent tester (a model).

**How it showed.** `truncate --along obs` kept `row_size`. Cutting the stations of an indexed array, or the grid of gathered points, did the same.

**Cause.** Only joins and exports knew which variables hold positions.

**Fix.** All three ask `_pointers.declared`. A truncation reads the counts or positions, and is refused if they reach beyond the new length. They must stay so until its commit. Lowering the counts was rejected: it would have to guess whether a drifter is to be shortened or dropped.

**Tests.** `tests/restores/test_ragged_truncation.py`.

**Cost.** No dimension of a mesh, or of a grid that is gathered over several, can be cut with `--along`.
