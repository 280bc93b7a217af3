# DAT8: an append overwrote labels that looked unwritten

**Found by** an independent tester (a model).

**How it showed.** A `lat` that was written as NaN, and a restored formula term of zeros, got an appended step's values.

**Cause.** The fix of XR6 filled in whatever equalled the fill value. A restore wrote the zeros only of coordinates.

**Fix.** The directory must say that the gaps are unwritten, and all the values that they label. A restore writes the fill values of all that CF names as a label.

**Tests.** `tests/datasets/test_meanings.py`: `a_label_that_was_written_as_its_fill_value_*`.

**Cost.** Once a template has values, its unwritten labels are filled only by regions, or by a write of their own.
