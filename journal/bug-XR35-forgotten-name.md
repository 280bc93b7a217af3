# XR35: a forgotten NAME made the last file the dataset's name

**Found by** an independent tester (a model), as a lead.

**How it showed.** `saltpan import *.nc --along time` left that file out, and exited with 0.

**Cause.** The last argument is the name.

**Fix.** It is refused if it is a source of the same kind as the one before it, and not among the files. A trailing slash says that it is meant.

**Tests.** `tests/transfer/test_foreign_sources.py`.

**Cost.** None.
