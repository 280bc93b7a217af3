# XR42: assigning a masked array of records raised `TypeError`

**Found by** an independent tester (a model), as a lead.

**How it showed.** It did so even with nothing masked.

**Cause.** `np.ma.is_masked` cannot take a mask with fields.

**Fix.** Each field is filled by itself: with that field of the `_FillValue`, or NaN. With neither it raises `ValueError`.

**Tests.** `tests/transactions/test_assignments.py`: `each_field_of_a_record_*`.

**Cost.** None.
