# VW3: views that had fitted did not fit after a restart

**Found by** an independent tester (a model).

**How it showed.** Of 8,000 read views about 6,800 came back, and their programs died of SIGBUS.

**Cause.** Each came back as a transaction, at twice its charge, and three refusals were final.

**Fix.** A claim is charged as one range. A range that was handed over is never refused once it has been taken from the handover, which would have lost its bytes. Each claim gives its process another 10 s for the next. Refused claims [are repeated](bug-CHK3-one-refusal-was-final.md).

**What is left.** Each range still comes back as a transaction of its own. With 8,000, the node's process has 32 MiB before the restart and 69 after. On a nearly full stand-in of 256 MiB, the kernel then killed a program in one run of four. The test is expected to fail in that way only. Claiming a transaction's ranges together would end it, and has not been tried.

**Tests.** `tests/views/test_outliving_restarts.py`.

**Cost.** A claimed range is charged 2 KiB where the node's estimate of it is 4, so claimed ranges can take twice a user's share.
