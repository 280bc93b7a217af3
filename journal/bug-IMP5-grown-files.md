# IMP5: files that had grown were appended whole

**Found by** an independent tester (a model), who read the fix of FIL6.

**How it showed.** Unlabelled tiles of two steps, and later three, gave 1, 2, 1, 2, 3.

**Cause.** `--overlap` was refused only for one dimension, and the search found only a file that was stored whole.

**Fix.** Such an append needs `--allow-repeats` beside `--overlap`, and the search also finds a dataset that ends with a file's first steps.

**Test.** `tests/transfer/test_grown_files.py`.
