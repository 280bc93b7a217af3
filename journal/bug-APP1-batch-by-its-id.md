# APP1: a rerun task committed its batch twice

**Found by** an independent tester (a model).

**How it showed.** It had handed out `batch.id`.

**Cause.** Only pickling marked a batch as shared.

**Fix.** So do reading its id, and a fork.

**Tests.** `datasets/test_rerun_tasks.py`.

**Cost.** Such a task is not run again even if its parts only wrote.
