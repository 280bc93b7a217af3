# GRD3: an import in place published a private file's values

**Found** by an independent tester (a model). The file that was named was open, and took its values from a closed one by a link, a virtual dataset or external storage. A folder of chunks that could not be listed did the same.

**Cause.** Only the paths that were named, and could be listed, were judged.

**Fix.** Such a file or folder counts as closed. Judging the linked files' modes was rejected, since the open file's writer can change what a path leads to between that look and the read.

**Cost.** An import in place of virtual datasets over public files needs a `chmod`, and cannot be appended in place to an open dataset.

**Test.** `archives/test_derived_rights.py`.
