# LBL6: a restored template refuses its tiles (open)

**Found by** an independent tester (a model).

**How it showed.** Its coordinate has zeros as placeholders, and it was written to after its snapshot.

**Cause.** Since TOL9's fix, a restored variable counts as written unless the live one never was.

**Fix.** None yet. Marking nothing lets tiles relabel restored zeros, which is worse. The directory would have to say which ranges were written at a snapshot's version.

**Tests.** `tests/datasets/test_other_labels.py`: `a_restored_template_takes_tiles`, which is expected to fail.

**Cost.** None.
