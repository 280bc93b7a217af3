# IMP8: unwritten characters were imported as the importer's memory

**Found by** an independent tester (a model), who read the fix of PUB14.

**How it showed.** As in PUB14, for a variable of characters.

**Cause.** Only numbers were read into a filled buffer.

**Fix.** Every type of a fixed size is.

**Test.** `tests/transfer/test_unwritten_chunks.py`.
