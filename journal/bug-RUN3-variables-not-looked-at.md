# RUN3: some variables were never looked at

**Found by** an independent tester (a model), in the first version of the [check of a restart](checking-a-restart.md).

**How it showed.** A global of a module that a step imported, and a variable in a pandas query, started again after a crash.

**Cause.** Modules were listed once for each loop, and only bytecode counted as a read.

**Fix.** A restart imports the modules that committed steps did, and compares their globals. Names in the strings of code that calls `query`, `eval` or `evaluate` count as read.

**Cost.** The first case is refused with no warning beforehand.

**Tests.** `jobs/test_variables.py`, the cases `late import` and `query`.
