# PYX2: an import committed under units that had changed meanwhile

**Found by** an independent tester (a model).

**How it showed.** 280 K read as degrees Celsius, and 2000 as 1900.

**Cause.** Only lengths were conditions of an append in place.

**Fix.** It compares the same meanings as `write_dataset`, and their entries are conditions of its commit.

**Test.** `transfer/test_append_beside_conversions.py`.
