# SVT2: moves misled an export and the server (also SVT7)

**Found by** an independent tester (a model).

**How it showed.** A colleague renamed a private array to the name of a coordinate's bounds, and the owner's export of a subgroup had it (SVT2).
A stranger filled an open group of the owner's and moved it to the served name, which had become free, and `latest` gave their values (SVT7).

**Cause.** [SRV20](bug-SRV20-a-colleague-moved-a-private-array-in.md)'s movers were asked in one place of three. Exports had their own copy of the rule, in Python.

**Fix.** One rule, in `saltpan-files/src/movers.rs`: a move counts only if its user could have done as much without one, by copying what is there now or overwriting what was there before.
Exports call it, and their copy is gone. A colleague's append that replaces a shared array is still followed.

**Left (SVT4).** A copy that the owner makes, by a rollback or `cp`, has no mover. To carry it over, a clone would have to record its source's movers, and keep them when it leaves its stage. That changes how the log is applied, which was too much just before a release.

**Tests.** `tests/serving/test_reach.py` and `tests/transfer/test_closed_coordinates.py`.
