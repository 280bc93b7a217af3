# Open ranges of a snapshot each kept a copy of its map

**Found by** an independent tester (a model), as DRC3.

**How it showed.** 400 open ranges of a snapshot with 25,000 pieces took 1 MB each, once the node had read the present array. It was killed.

**Cause.** Only an array's newest map was shared. A range at an older version got a private one, with the whole cache's allowance.

**Fix.** Every map that a node knows is under one bound, of a sixteenth of its memory, which is checked at each insert (`engine/transaction/map_budget.rs`). A map only borrows its pages: the least recently used maps are emptied, whoever has them open, and fetch again what they need. The readers of one old version share one map.

**Cost.** None for this load, which now fetches the map once.

**Tests.** `limits/test_memory_slopes.py::test_what_a_load_keeps_takes_only_what_it_is_charged`, case `ranges_of_an_old_version`, and the property test of `MapBudget`.
