# TOL9: a tile relabelled zeros that a backup had restored

**Found by** an independent tester (a model).

**How it showed.** A tile with other labels was accepted, and the rest of the field was read at those.

**Cause.** A restore passes over runs of the fill value, and marked only labels as written.

**Fix.** It marks every variable, unless the manifest lists it under `unwritten`.

**Tests.** `tests/datasets/test_other_labels.py`: `a_tile_relabels_no_restored_zeros`.

**Cost.** One more transaction for each variable. A partly written one comes back as wholly written, so tiles cannot replace its placeholder labels.
