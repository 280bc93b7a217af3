# LBL6: a restored template refused its tiles (fixed in part)

**Found by** an independent tester (a model).

**How it showed.** Its coordinate has zeros as placeholders, and it was written to after its snapshot.

**Cause.** Since TOL9's fix, a restored variable counts as written unless the live one never was.

**Fix.** A variable whose fill value is NaN, or a mark for missing values other than zero, is not marked. No label can misplace a missing value.

One that reads as zero is still marked, since marking nothing lets tiles relabel restored zeros. The directory cannot say which were written at a snapshot's version: of written zeros it stores only the newest stamp (`zeroed`), so that needs a new format.

**Tests.** `tests/datasets/test_other_labels.py`: `a_restored_template_takes_tiles`, whose case `zeros` is expected to fail.

**Cost.** None.
