# OPS20: data could be moved to where the pool deletes it

**Found by** a developer (a model), from a lead.

**How it showed.** `saltpan mv run .staging/run` exited with 0, and the directory deletes every child of `.staging` that nobody has locked. `Pool.move`, `Pool.rename`, `Pool.create` and `write_dataset` took such names too.

**Cause.** Only a restore checked its target.

**Fix.** `check_not_staged` refuses such a name in moves, in making an array in Python, C or Fortran, and as the name of a dataset. Python can still make one inside a stage that exists. The directory must still take them, since writes and restores are built there.

**Tests.** `tests/groups/test_hidden_names.py`.

**Cost.** None.
