# K102: a copy of stand-ins deleted the store that was its original's only copy

**Found** by an independent tester (a model). A mere `stage --keep` in the copy did it, and likewise the other way round.

**Cause.** Only a renumbering dropped the records of stores, and a copy of stand-ins kept its ports. An original never learnt of a copy.

**Fix.** `up` notes the inode and birth time of the pool's folder, and the machine's id. If they have changed it moves a port, which renumbers the pool. A pool that maps a store of which it has no record puts the mark `shared` in it, and no pool deletes a marked store.

**What remains.** To copy a folder leaves no trace in the original or in the archive. So an original cannot know of a copy that has never run, unless it deletes no store at all, which would leak every store for ever. The first start of a pool of 0.4 has no note to compare with.

**Cost.** Stand-ins that move to another file system or machine keep their earlier stores until the operator deletes them. Each round of the collector asks one more question for each store.

**Test.** `archives/test_letting_go.py::test_k102_*`. Its case of a copy that never ran is expected to fail.
