# BAK9: later backups shared a file with a damaged header

**Found by** an independent tester (a model), at `bfc7fe74`.

**How it showed.** After one bit of a `.npy` header flipped, `backup --since` linked the file, and NumPy read wrong values from the new backup.

**Cause.** Only the values were checked.

**Fix.** The header and the size must also be those that a fresh copy would have.

**Test.** `restores/test_later_backups.py::test_a_file_that_is_damaged_outside_its_values_is_not_shared`.

**Cost.** One empty file is made and deleted for each that is shared.
