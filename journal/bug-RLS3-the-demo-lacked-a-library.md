# RLS3: `make demo` failed in a fresh clone

**Found by** an independent tester (a model).

**How it shows.** The demo loads its field, and ends with "a restartable job needs the preloaded library".

**Cause.** The target built the two commands alone. Restartable jobs have needed the preloaded library since their files commit with their steps.
A checkout in which anything else had been built had it, and the test ran the command of the installed wheel.

**Fix.** The target builds that library too.

**Test.** `benchmarks/test_campaign.py::test_the_demo`, which now has only the files of the crates that the target names.
