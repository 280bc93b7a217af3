# VW2: a load died just after its node had returned

**Found by** an independent tester (a model).

**How it showed.** After a stop of over a minute, a load within a second of the node's return got SIGBUS.

**Cause.** Once the wait was over, a load failed without looking for the node. The thread that reconnects looks once a second.

**Fix.** Before a load, a parked store or a fork is given up, the socket is tried (`Link::has_successor`). If a node listens, a load waits as it would for an unavailable pool. That thread also reached a socket with a long path through the wrong table of descriptors, which was seen by reading and is mended.

**Tests.** `tests/views/test_outliving_restarts.py`.

**Cost.** If what listens never gives the view back, the load takes 30 s to fail, and a fork 60 s.
