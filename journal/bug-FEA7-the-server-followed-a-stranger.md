# FEA7: the server followed a stranger who took its dataset's name

**Found by** an independent tester (a model).

**How it showed.** Once the served group had been moved or deleted, any user could make that name, and `latest` served their values as the dataset.

**Fix.** The rule of [schedules](other-users-in-schedules-logs-and-stores.md): a name stands for the same dataset if it has the same id or owner as when it was last opened, or is the server's own user's. Otherwise `latest` gives 591, and says whose it is.

**Cost.** If a colleague replaces the whole dataset with one of their own, the server must be started again.

**Test.** `test_a_name_that_a_stranger_has_taken_is_not_followed`, in `tests/serving/test_reach.py`.
