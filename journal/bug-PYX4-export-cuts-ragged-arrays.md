# PYX4: `--range` and `--split` gave stations each other's measurements

**Found by** an independent tester (a model).

**How it showed.** The counts and indexes of a ragged dataset were kept, while their dimension was cut.

**Cause.** Exports did not ask which variables hold positions.

**Fix.** They ask the importer's function, and refuse such a cut by name.

**Test.** `transfer/test_export_of_ragged_parts.py`.

**Cost.** Ragged, gathered and mesh dimensions are exported whole.
