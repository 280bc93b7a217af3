# DS37: a variable that was moved in gave a dataset another's global attributes

**Found by** the developers or the testers of their fixes, after the review of `817c83f`; which of them was not recorded.

**How it showed.** After `mv e/z d/z`, `d` had the title of `e`.

**Cause.** Every variable carries a copy of its group's attributes, and the last in order decided.

**Fix.** A variable records the `home` that it was written for, and those that lie there decide. In a dataset that was itself moved, the majority decides.

**Tests.** `security/test_strangers.py`: `test_a_variable_that_is_moved_into_a_dataset_*`.

**Cost.** One key in a variable's layout. Variables that release 0.1 wrote have none, and a tie in a moved dataset still goes to the last in order.
