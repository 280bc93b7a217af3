# VW3: views that had fitted did not fit after a restart

**Found by** an independent tester (a model).

**How it showed.** Of 8,000 read views about 6,800 came back, and their programs died of SIGBUS.

**Cause.** Each came back as a transaction, at twice its charge, and three refusals were final.

**Fix.** A claim is charged as one range. A range that was handed over is never refused once it has been taken from the handover, which would have lost its bytes. Each claim gives its process another 10 s for the next. Refused claims [are repeated](bug-CHK3-one-refusal-was-final.md).

**Tests.** `tests/views/test_outliving_restarts.py`.

**Cost.** A claimed range is charged 2 KiB where the node's estimate of it is 4, so claimed ranges can take twice a user's share.
