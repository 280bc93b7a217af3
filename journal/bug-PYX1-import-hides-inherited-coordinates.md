# PYX1: an import into a subgroup relabelled its stored values

**Found by** an independent tester (a model).

**How it showed.** A file with a reversed `lat` was appended to a subgroup that inherits `lat`. The stored values then read upside down.

**Cause.** The importer compared variables by path, so the file's `lat` was a new one.

**Fix.** For each label of each stored variable, it now finds what the name means in the dataset and in the files, and compares those two. An inherited one may not change.

**Test.** `transfer/test_append_to_subgroups.py`.

**Cost.** An append to a subgroup must be able to read what that inherits.
