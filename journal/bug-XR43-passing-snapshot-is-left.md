# XR43: a killed reader left its `.passing` snapshot

**Found by** an independent tester (a model), as a lead.

**How it showed.** It kept old bytes until the same user's next such snapshot, which may never come.

**Cause.** Only its maker deleted it.

**Fix.** A node notes those that a connection makes, and deletes them when that ends. If the node dies too, the next one still clears it.

**Tests.** `tests/groups/test_slow_pins.py`: `the_snapshot_that_a_killed_reader_*`.

**Cost.** No snapshot that is named `.passing/...` outlasts its program.
