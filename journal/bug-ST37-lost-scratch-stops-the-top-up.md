# ST37: lost scratch bytes cost an aborted transaction its other view

**Found by** an independent tester of the fix to [ST32](bug-ST32-views-of-aborted-writes.md).

**How it showed.** A transaction wrote a scratch array and a saved one, and was aborted. Its node was drained, which sent the scratch bytes to others, and one of those was lost.
Two more nodes were drained and switched off. Reading the saved array's view then gave SIGBUS, after one loss.

**Cause.** The top-up ends at its first failure, and lets drains pass if that was a lost extent. The lost scratch extents came first every time, so the others were never moved.

**Fix.** The extents whose holders can still give them are topped up first, and the rest only after them.

**Test.** `test_storage.py::test_lost_scratch_bytes_do_not_cost_an_aborted_transaction_its_other_view`.

**What it does not change.** An extent that cannot be read although enough of its holders serve, as when a scratch shard is damaged, still ended the top-up for those after it. That was [ST39](bug-ST39-damaged-scratch-stops-the-top-up.md).

**Cost.** None.
