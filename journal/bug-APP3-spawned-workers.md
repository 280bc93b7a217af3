# APP3: a rank's spawned workers wrote outside the steps

**Found by** an independent tester (a model).

**How it showed.** After a restart their update was made twice.

**Cause.** The rank's rules were in a private page.

**Fix.** It shows them in a shared page too, which descendants find through `/proc`.

**Tests.** `jobs/test_workers.py`.

**Cost.** A process of a Slurm job looks through its ancestors' descriptors once. Changes before the rank's first loop are still allowed.
