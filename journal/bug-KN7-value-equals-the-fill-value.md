# KN7: a number that equalled the stored `_FillValue` went missing

**Found by** the developers, who admitted it; an independent tester (a model) repeated it.

**How it showed.** An appended 0 read as NaN where the stored mark was 0.

**Cause.** Whoever wrote the mark was taken to mean a gap.

**Fix.** That holds only if the given variable has that mark too. The same entry named `a[0][1] = 5`, which changes a copy. That stays: indexing is documented to give a copy, and read-only copies would break `x = a[:]; x += 1`.

**Tests.** `tests/datasets/test_changed_values.py`: `a_number_that_equals_the_stored_mark_*`.

**Cost.** Give gaps as NaN, or give the variable its `_FillValue`.
