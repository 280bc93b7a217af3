# LOG1: three nodes that were away for seconds killed every reader of a view

**Found by** an independent tester (a model), who traced the unexplained death in an earlier record's seed 9111.

**How it showed.** Three nodes that do not vote were cut off, paused or restarted for 5 s. Every program that was reading a view on another node died of SIGBUS, and the pool was whole two seconds later.

**Cause.** A load gives `RangeLost` once three holders' leases have ended, which takes one to three seconds. The pager took that as final.

**Fix.** A thread that has touched a view cannot be given an error, so the pager asks again for half a minute, as it does when the pool is unavailable.
Calls that can return an error still give `RangeLost` at once. So does a scratch array or a spill, which is to be computed again and not waited for.

**Tests.** `views/test_absent_holders.py`.

**Cost.** A program that touches bytes which really are lost dies half a minute later than it did.
