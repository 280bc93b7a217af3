# STP9: a job was carried on over a restored array that its workers wrote

**Found by** an independent tester (a model).

**How it showed.** A job whose workers add 1 to `u` was stopped in step 3 of 6. `u` was restored, and `--name` gave 3 for 6.

**Cause.** Which arrays a step wrote was known to each process, and only ranks vote.

**Fix.** A worker adds each of its parts to its rank's log, and the rank counts them as its own, for restored arrays and for overtaken reads. A worker on another machine cannot reach that log. The directory knows a batch's arrays, but no answer of its has them, and a new one needs a gate. That stays open.

**Cost.** One small write for each range that a worker opens.

**Tests.** `jobs/test_followed_arrays.py`, with an expected failure for workers elsewhere.
