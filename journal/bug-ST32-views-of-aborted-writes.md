# ST32: the view of an aborted write died after clean drains

**Found by** an independent tester of the operator's tools.

**How it showed.** An exception left `with a.write() as y`, and `y` was kept. Three nodes were drained in turn and switched off. The pool was healthy, and reading `y` gave SIGBUS.

**Cause.** The directory does not list uncommitted shards, so only the writer's node can move them. It stopped doing so, and stopped keeping drains waiting, once the transaction
could not commit. Single losses added up in the same way.

**Fix.** The top-up goes on until the transaction commits, or its last view or fork is dropped, and drains wait for it. If the outcome is unknown, the directory is asked first.
For one that cannot commit it only replaces holders that have left, and nothing that is kept for a silent node is given up to make room.
If it fails, a drain goes on waiting only if its end would make an extent unreadable. Otherwise the top-up is tried again at the next change of members.

**Tests.** `test_storage.py::the_view_of_an_aborted_write_outlives_drains`, `engine::a_transaction_that_has_not_committed_stays_readable_through_drains_and_single_losses`,
`engine::an_aborted_transaction_that_finds_no_flash_holds_up_only_the_drain_that_would_cost_its_bytes`, `engine::an_aborted_transaction_whose_bytes_are_lost_holds_no_drain_up_for_good`.

**Cost.** Drains and losses now move such bytes too. A view that has lost bytes already delays each drain by the minute in which its node tries to read them.
One that finds no flash loses spares to drains, and holds up the drain that would cost it bytes until there is room or it is dropped.
