# PYX15: a Dask write gathered a whole cell measure

**Found by** an independent tester (a model).

**How it showed.** A region with `volcello` raised `MemoryError`.

**Cause.** Labels were compared in one piece.

**Fix.** They are compared in runs of rows of about 16 MiB, and not computed where nothing is stored.

**Tests.** `tests/datasets/test_other_labels.py`: `a_template_is_filled_by_variables_*`.

**Cost.** A run has at least one chunk of the first axis, with the whole of the others.
