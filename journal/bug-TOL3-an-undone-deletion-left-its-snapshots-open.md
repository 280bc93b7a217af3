# TOL3: an array that an undo brought back left its snapshots open

**Found by** an independent tester (a model).

**How it showed.** A deletion was in doubt after a rebuild, and was undone. The owner closed the array, and everyone still read it from an older snapshot.

**Cause.** An undo makes a copy with a new id. Only freeing an array under the same name joined the two, and this one had been freed before.

**Fix.** An undo joins each copy to its original (`doubts/settling.rs`).

**Test.** `faults/test_undone_changes.py::closing_an_array_after_an_undo_closes_its_snapshots`.

**Cost.** None.
