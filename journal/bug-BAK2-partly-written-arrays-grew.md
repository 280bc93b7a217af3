# BAK2: a partly written array comes back at its full size (open)

**Found by** an independent tester (a model).

**How it showed.** A strip of 0.3 MiB came back as 30.5 MiB, beyond its owner's quota.

**Cause.** A backup does not say which elements were written. A restore passes over a slab of 4 MiB only if all of it is the fill value.

**An attempt that was undone.** Commit 2e3fa70f wrote only the boxes of a slab that differ from the fill value, if there were at most 16, or else the one box around them.
It also cut up arrays that had been written whole, which was [DSF1](bug-DSF1-a-restore-cut-a-table-into-strips.md).

**Test.** `restores/test_room_to_restore.py::a_partly_written_array_comes_back_at_about_its_size`, which is expected to fail.

**What is left.** The values cannot tell an unwritten element from a written fill value. The backup must record that, which changes its format.
