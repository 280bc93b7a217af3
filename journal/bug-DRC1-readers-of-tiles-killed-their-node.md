# Readers of a tiled field's levels got their node killed

**Found by** an independent tester (a model), as DRC1.

**How it showed.** 128 ranks each opened one level of ten variables that 4,096 ranks had written in tiles. The node kept 330 KB for each range, charged 2 KiB, and was killed.

**Cause.** A range among many tiles gets a boxed page, which went into a private map. Private maps had no bound on their sum.

**Fix.** Every map that a node knows is under one bound, of a sixteenth of its memory, which is checked at each insert (`engine/transaction/map_budget.rs`). A map only borrows its pages: the least recently used maps are emptied, whoever has them open, and fetch again what they need. A range that has lost its boxed page turns to a map that all readers of that version share, so a job's tiles are fetched once. Maps of up to about 70 tiles, as a rank's own tiles are, go last. The script's node now grows to 39 MiB.

**Cost.** Ranges whose maps do not fit together fetch pages again.

**Tests.** `limits/test_memory_slopes.py::test_what_a_load_keeps_takes_only_what_it_is_charged`, case `levels_of_a_tiled_field`, and the property test of `MapBudget`.
