# REC7: a pool of format 3 was refused

**Found by** the developers or the testers of their fixes, after the review of `817c83f`; which of them was not recorded.

**How it showed.** After the fixes that made format 4, no node would open a directory that commit `817c83f` had written. The only way on was a backup and a restore of everything.

**Cause.** It was refused on purpose. A log is replayed at every start, and the rules that decide an entry had changed. A commit that had been confirmed could be refused on replay,
a refused one could come back, and voters whose Raft snapshots are of different ages could come to different states.

**Fix.** Each entry is applied by the rules of its time.

- A log of format 3 is converted as it is read (`store/format_3.rs`), and its commands are marked. Nothing is applied then, since a voter may not know which entries are committed.
  The store writes the result as it does at every start, which a power cut [cannot spoil](bug-SEC1-forged-log-frames.md).
- While a marked entry is applied, `format_3::applies()` is true, and each rule that has changed keeps its old form: limits, rights, the search for deadlocks, and the counting of steps.
  Format 4's entries have a mark of their own, and `replays_format_4`. **A change to what an entry does must keep the old behaviour under that flag.**
- After the last marked entry, `Directory::upgrade` works out the new fields from the old ones alone. So all voters agree, wherever their snapshots were.
- Shards and watermarks have not changed. A node marks its directory as format 5 before it writes there, so no older release opens it again.

**Evidence.** The old release was made to hand over each entry that it applied, with its state before and after, while it ran its directory's tests, its simulation and the tests of the bugs
that changed the rules. The new code reached the same state, byte for byte, in over a million such steps. It differed only in the test that plants a bug in the old code.
Of the 19 places that ask for the old rule, 11 decided some step; the other 8 rest on reading. Eleven such steps are kept as a test.
A single step starts with the new fields empty, so each use of those was read too: none decides an entry of format 3.

Twelve pools of eight nodes were also filled by that release, as two ordinary users of whom one had a quota, and killed at work. One voter's files were damaged at random, and another stayed off through the upgrade. Each came
through with every array and snapshot, also when that voter returned, and after two more losses. So did a rebuild from logs of formats 3 and 4.

**A gap, found later.** Format 4 counts a long tile as less of a fragment, and an update waits for its locks if its array is fragmented and the directory is nearly full.
So an update that format 3 had turned away got its locks on replay, and the confirmed commit of whoever had them then was refused. It is now judged by the old count.

**Cost.** Format 5. The first start decodes and encodes the directory twice more, and the upgrade goes through every map a few times. All nodes must be stopped and started together, and there is no way back but a backup.
An old series is charged to whoever owns its array at the upgrade. The 20 old rules stay in the code.

**Tests.** `format_3.rs` in the directory's tests; in `test_old_formats.py`, pools of formats 3 and 4 that were killed at work, a damaged disk beside one that misses the upgrade, and nodes that die twelve times while they start.
Only some of those kills fall within a conversion; `forgery_tests.rs` cuts the power all through the store's part of it.
The test that such a pool is refused is gone.
