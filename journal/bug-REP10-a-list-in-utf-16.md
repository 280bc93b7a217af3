# REP10: an `@list` in UTF-16 gave a traceback

**Found** by an independent tester (a model). An empty list was blamed on a missing name, and a token behind a byte order mark was refused.

**Cause.** argparse read the lists, outside the command's handling of errors.

**Fix.** `_lists.py` reads a list by its byte order mark, and names one that is empty or no text. A token may follow a mark.

**Cost.** None.

**Test.** `test_rep10_*` in `transfer/test_awkward_sources.py` and `serving/test_versions.py`.
