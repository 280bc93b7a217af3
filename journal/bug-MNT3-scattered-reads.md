# MNT3: point series fetched a mounted file once each

**Found by** an independent tester (a model).

**How it showed.** Once a series touched more windows than the mount keeps, every read missed.

**Cause.** Each read of 8 KiB kept 128 KiB, and the oldest went first.

**Fix.** A window that has to go leaves the part that was asked for. Those parts get up to half of the room, so for reads of 8 KiB eight times as many stay. Beyond that it is as slow as any full cache.

**Tests.** `tests/transfer/test_mount_rereads.py`.

**Cost.** As few as half as many whole windows are kept beside such reads.
