# ADM9: undoing a snapshot's deletion brought back an array that had been purged

**Found by** an independent tester (a model), on `bfc7fe74`.

**How it showed.** A rebuild left the deletion of an operator's snapshot in doubt. A user purged an array. After `doubts undo` the snapshot had it again, and a restore showed it to everyone.

**Cause.** That snapshot lay in the doubt's record, and a purge went only through the catalog.

**Fix.** A purge looks for its name in those snapshots too, and removes its arrays from them. Raising `InDoubt` would have made the user wait for an operator.

**Test.** `directory::a_snapshot_whose_deletion_is_undone_comes_back_without_what_was_purged`.

**Cost.** None.
