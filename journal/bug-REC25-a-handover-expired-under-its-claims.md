# REC25: a clean restart cost a program the older of thousands of snapshots

**Found by** an independent tester (a model).

**How it showed.** With 8,000 open, the oldest raised `Unavailable` for good.

**Cause.** Pins are renewed one after another, and the handover was dropped a fixed 10 s after their process had connected.

**Fix.** That of [VW3](bug-VW3-claims-cost-twice-as-much.md): each claim gives its process another 10 s, for 5 minutes in all.

**Test.** The case `clean_stop` in `tests/faults/test_many_open_snapshots.py`.

**Cost.** None. As after a crash, a program loses the snapshots that it cannot renew in those 5 minutes.
