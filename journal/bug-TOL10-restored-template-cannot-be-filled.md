# TOL10: a restored template's coordinate could not be filled in

**Found by** an independent tester (a model).

**How it showed.** Its first append raised that `lat` differs.

**Cause.** Every restore marked all labels as written.

**Fix.** A variable that was never written is not marked. A backup lists those. Marking nothing after a reflink failed, since that drops long runs of written zeros too.

**Tests.** `tests/datasets/test_other_labels.py`: `a_restored_template_is_filled_in`.

**Cost.** An older backup has no such list, so its variables all count as written.
