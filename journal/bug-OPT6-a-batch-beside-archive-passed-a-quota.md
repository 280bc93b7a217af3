# OPT6: a batch beside `archive` passed a Unix group's quota

**Found** by an independent tester (a model). A group with 10 MiB stored several times that.

**Cause.** A staged overwrite is credited with the flash that it will free. Archiving needs no lock, and freed the same bytes.

**Fix.** In a pool with any group quota, the swap of an archiving is refused while a batch has staged bytes for the array. It asks for any quota, since the array's group can change before the commit.

**Cost.** A gate, and that refusal.

**Test.** `archives/test_derived_rights.py::test_a_batch_is_not_credited_*`.
