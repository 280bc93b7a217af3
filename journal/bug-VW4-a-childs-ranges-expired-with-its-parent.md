# VW4: a suspended child lost its spill

**Found by** an independent tester (a model).

**How it showed.** A forked child that was suspended over a clean restart died of SIGBUS 16 s later.

**Cause.** The parent makes the child's connection, so the parent's return started the 10 s for the child's ranges too.

**Fix.** An inherited range is handed over under no process, and so is kept for 5 minutes. Having the child name itself would miss one that is suspended at once, and the node could not check the name.

**Tests.** `tests/views/test_outliving_restarts.py`.

**Cost.** The ranges of a child that ends while its node is away are kept for 5 minutes, not 10 s.
