# DAT5: closing, overwriting and opening an array showed its earlier values

**Found by** an independent tester (a model).

**How it showed.** If the array had changed once since a snapshot, the snapshot was open again afterwards. That held for a change in place too.

**Cause.** A version was judged only by the permissions at the first change after it.

**Fix.** A change of an array closes all its old versions, of all its forms, to whoever may not read it then.

**Test.** `security/test_replaced_arrays.py::test_values_that_were_overwritten_while_closed_stay_closed`.

**Cost.** The first commit after a change of a closed array's entry looks at each of its kept versions. At first every commit did, and a test with very many versions took 15 minutes. After a change of group and a write, old versions that were not public are the owner's alone.
