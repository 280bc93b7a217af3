# LNC8: long messages got ranks killed (partly open)

**Found by** an independent tester (a model).

**How it showed.** A broadcast of half a node's memory, from C or of a masked array.

**Cause.** It was copied into memory that cannot spill.

**Fix.** C sends slabs. Python sends masked arrays, and all but the first small ones, beside the pickle.

**Tests.** `jobs/test_carrying_on.py`, `c_and_fortran/test_team_files.py`.

**What is left.** `bytes` and tiny arrays cannot spill on the ranks that receive them.
