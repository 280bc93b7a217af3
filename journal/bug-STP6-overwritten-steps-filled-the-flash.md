# STP6: with `save_every`, every step's copy of a field was kept

**Found by** an independent tester (a model). A field of 40 MiB filled 2.5 GiB of flash after 88 steps, and all were lost.

**Cause.** A layer goes only once one later layer hides all of it. With land in the field none did, and no budget counted bytes.

**Fix.** `unsaved/budget.rs` asks for a save once a node's layers have twice the bytes of their regions, beyond an eighth of its memory. It also does so once they fill a third of what its flash had free. Dropping single runs that later layers cover would spare some saves, but not those of ranges that move between nodes.

**Cost.** Such a job saves more often than it asks.

**Test.** `jobs/test_unsaved_budget.py::overwritten_bytes_count`.
