# VW1: a clean restart failed a spill that was being written

**Found by** an independent tester (a model).

**How it showed.** Later forked children died of SIGBUS on it, and its stores went to `TMPDIR`.

**Cause.** A store with no answer was parked for the next process, but the connection's error was also taken for the node's refusal.

**Fix.** Only an answer of the node's fails a view's stores.

**Tests.** `tests/views/test_outliving_restarts.py`.

**Cost.** None.
