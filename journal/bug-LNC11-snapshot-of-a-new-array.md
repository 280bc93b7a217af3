# LNC11: a snapshot gave an array that was made anew

**Found by** an independent tester (a model).

**How it showed.** An array was deleted and made again before a restart, and a step's first read gave its fill values.

**Cause.** An array's id was recorded only at its first read. So was its length.

**Fix.** Both are recorded with the [snapshot's attributes](bug-LNC9-attributes-that-come-and-go.md).

**Tests.** `jobs/test_inputs.py`.

**Cost.** No more.
