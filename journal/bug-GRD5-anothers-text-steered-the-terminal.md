# GRD5: another user's text steered the terminal

**Found** by an independent tester (a model). `diff`, `export` and `archive` printed a value or a `_FillValue` with its escape sequences.

**Cause.** The Python commands printed without a filter.

**Fix.** All their results, warnings and errors pass through `_advice.printable`.

**Cost.** None.

**Test.** `security/test_terminals.py`.
