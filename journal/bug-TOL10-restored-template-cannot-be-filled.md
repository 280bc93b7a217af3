# TOL10: a restored template's coordinate could not be filled in

**Found by** an independent tester (a model).

**How it showed.** Its first append raised that `lat` differs.

**Cause.** Every restore marked all labels as written.

**Fix.** A snapshot's reflink knows what was written, so nothing is marked. A backup lists the variables that were never written.

**Tests.** `tests/datasets/test_other_labels.py`: `a_restored_template_is_filled_in`.

**Cost.** An older backup has no such list, so its variables all count as written.
