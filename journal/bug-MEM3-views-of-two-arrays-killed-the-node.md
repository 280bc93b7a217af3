# Kept views of two fragmented arrays, opened in turn, killed the node

**Found by** an independent tester (a model), as MEM3.

**How it showed.** One thread kept views of two arrays with 32,768 pieces each, at their newest versions. Each view cost the node 1.2 MiB.

**Cause.** The cache evicted one array's map to admit the other's. That freed nothing, since the open range still had it, and the next begin fetched another copy.

**Fix.** Every map that a node knows is under one bound, of a sixteenth of its memory, which is checked at each insert (`engine/transaction/map_budget.rs`). A map only borrows its pages: the least recently used maps are emptied, whoever has them open, and fetch again what they need.

**Cost.** The maps of all arrays may take 6% of the memory, where the cache was meant to take 1%.

**Tests.** `limits/test_memory_slopes.py::test_what_a_load_keeps_takes_only_what_it_is_charged`, case `ranges_of_several_arrays_in_turn`, and the property test of `MapBudget`.
