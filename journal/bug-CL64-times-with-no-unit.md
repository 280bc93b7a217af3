# CL64: an array of times with no unit saved bare counts

**Found by** an independent tester of the clients and connectors.

**How it showed.** In an array that was created as `datetime64`, a date was saved as a count of days, and a pandas index as counts of microseconds. Nothing recorded which. NumPy raises for both.

**Cause.** A cast to a dtype with no unit keeps the unit of its values, and `write_from` then took the bytes as they were.

**Fix.** It raises `ValueError` if the cast has kept another unit than the array's. Such an array can still be created, as in NumPy, so that old backups can be restored.

**Test.** `test_an_array_with_no_unit_refuses_times_that_have_one`, in `tests/datasets/test_given_values.py`.

**Cost.** None.
