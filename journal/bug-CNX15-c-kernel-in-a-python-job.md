# CNX15: a C kernel in a Python rank could write outside the steps

**Found by** an independent tester (a model), at `bfc7fe74`.

**How it showed.** An array had 11 for 10 steps after a crash.

**Cause.** The Python extension and `libsaltpan.so` each had their own copy of the guard's statics.

**Fix.** In a job, the rules lie in one private page, which each copy finds by its name in `/proc/self/maps` (`team/rules.rs`). A symbol would not do, since Python loads extensions with `RTLD_LOCAL`.

**Cost.** One read of that file for each copy. The watch on reads, and on which arrays steps write, still sees only the copy that has the loop.

**Tests.** `c_and_fortran/test_kernels_in_jobs.py`.
