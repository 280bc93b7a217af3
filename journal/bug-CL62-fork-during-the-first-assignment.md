# CL62: a child that was forked during another thread's first transaction hung

**Found by** a developer, in a stress test of [DS92](bug-DS92-late-transaction-of-a-task.md)'s fix.

**How it showed.** Dask tasks forked children that assigned to an array. Six of the first children never ended.

**Cause.** A process's first assignment imported `numpy.ma`, and its first transaction had PyO3 intern some names. Each holds a lock while other threads run, and a child inherited it held.

**Fix.** `numpy.ma` is used only for values that have a mask, and the names are interned when the module is loaded.

**Test.** `tests/views/test_programs.py`: `a_child_that_is_forked_during_the_first_assignment_can_assign`.

**Cost.** None.
