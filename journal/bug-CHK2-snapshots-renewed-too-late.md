# CHK2: a crash cost a program with many snapshots its older ones

**Found by** an independent tester (a model), at `bfc7fe74`.

**How it showed.** With 7,000 snapshots open, some raised `Unavailable` for good after a crash of one second.

**Cause.** A program claims them in turn, each with a heartbeat of its own, and the node let the versions go after a fixed 10 s.

**Fix.** The node waits until no claim has come for 10 s, and for five minutes at most.

**Test.** `faults/test_many_open_snapshots.py`.

**Cost.** Old versions may stay for up to five minutes after a crash. Claims still take a heartbeat each, so by the constants about 1,400 of one program survive on 512 nodes.
