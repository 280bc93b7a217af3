# FEA5: between saves, a job's snapshot, truncation or later backup took the last save in silence

**Found by** an independent tester (a model). They are siblings of SHA9.

**Cause.** The node checked only begins against a job's unsaved steps. Each call that uses values without one had to declare a read in Python, and three did not.

**Fix.** A change to the catalog now carries the caller's standing, as a begin does. The node refuses a reflink, a named snapshot or a truncation that concerns an array which the caller's unsaved steps have changed.
So that holds for every front end, and for commands that a rank starts. A truncation is refused in `repeatable()` too, since the save would put the rows back.
`diff` and `back_up(since=)` change nothing in the pool, and only ask the directory a question, so they declare a read.

**Test.** `jobs/test_unsaved_steps.py::snapshots_truncations_and_later_backups_do_not_take_the_last_save`.
