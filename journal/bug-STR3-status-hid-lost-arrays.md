# STR3: one lost tile hid all other lost arrays

**Found by** an independent tester (a model).

**How it showed.** Five of six arrays with lost bytes were named nowhere, with no sign that the list was cut.

**Cause.** A tile's rows filled the list of 1,000 ranges.

**Fix.** `status` says when the list is cut short, and gives each array's total and the number of arrays.

**Tests.** `status_names_every_array_that_has_lost_bytes` in `tests/operations/test_what_is_safe.py`.

**Cost.** None. Beyond 1,000 arrays the rest are counted, and not named.
