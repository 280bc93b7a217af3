# SEC47: a user who had been shut out gave a restored dataset their attributes

**Found by** an independent tester of restores.

**How it showed.** An owner closed a shared dataset after its snapshot, and deleted it. A former colleague wrote a variable under its name. The restored dataset was closed, but had the colleague's global attributes.

**Cause.** Trust was reckoned from a deleted array's last mode only if that let others write, and otherwise from the snapshot's, which was more open.

**Fix.** The last group and mode count whenever the owner is the same.

**Test.** `test_a_dataset_that_was_closed_since_is_restored_on_its_own`, in `tests/restores/test_restored_attributes.py`.

**Cost.** None.
