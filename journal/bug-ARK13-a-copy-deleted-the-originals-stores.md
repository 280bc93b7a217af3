# ARK13: a copy of a pool deleted stores that its original needed

**Cause.** A copy has the pool's id, and so its private folder. It deleted the stores that the original wrote later, and those of arrays that were deleted only in the copy.

**Fix.** The first went with [ARK10](bug-ARK9-store-deleted-with-its-lost-array.md): the copy has no record of those. For the second, a renumbering drops all records, since every copy on other machines must be renumbered.

**Cost.** The pool cannot tell a copy from a move. So after any renumbering, the earlier stores stay once nothing maps them, and `status` asks the operator to delete them.

**What remains.** The original does not know of the copy, and deletes a store that only the copy still maps. A copy of stand-ins that keeps its ports is not renumbered, and counts as the same pool.

**Test.** `archives/test_last_copies.py::ark13_a_renumbered_pool_deletes_no_store_that_its_original_may_need`.
