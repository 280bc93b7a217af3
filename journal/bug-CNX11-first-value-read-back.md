# CNX11: a first value that was read back reset a total

**Found by** an independent tester (a model), at `bfc7fe74`.

**How it showed.** A Fortran job that set a key, read it before its loop, and set it in each step ended with 20 for 30 after a crash.

**Cause.** A read of a value that the program had just assigned was not watched, and C and Fortran keep a copy.

**Fix.** It is watched like any other read outside the steps. Inside `repeatable` it gives the committed value.

**Cost.** The job warns, and a restart is refused. It should read after `saltpan_steps`, or set no first value.

**Tests.** `test_a_first_value_resets_no_total`.
