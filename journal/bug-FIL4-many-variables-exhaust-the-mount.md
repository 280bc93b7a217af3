# FIL4: files with many variables used up the node

**Found by** an independent tester (a model), at `bfc7fe74`.

**How it showed.** With about 20 mounted files of 300 variables open on a healthy pool, opens and reads gave `EIO`, and some reads gave zeros.

**Cause.** Each open kept one range for every variable, and one more transaction for each that it had read: 6 KiB a variable, out of the user's share of the node.

**Fix.** All opens of a version share one pin. A read opens the ranges that it needs, 64 at a time, and ends them.

**Test.** `transfer/test_mount.py::test_an_ensemble_of_files_with_many_variables_can_be_open_at_once`.

**Cost.** Each fetch takes a begin, so a `chmod` or a purge reaches a file that is open. The share is not fixed: a pin takes 256 bytes a variable, or 2 KiB on nodes of 8 GiB. That allows about 300 different files of 300 variables on a node of 256 MiB, and 1,300 on a large one.
