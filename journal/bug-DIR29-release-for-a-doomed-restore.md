# DIR29: a silent node's versions were given up for a restore that its quota then refused

**Found by** an independent tester of the fix of [DS62](bug-DS62-restore-needs-twice-the-quota.md), which caused it.

**How it showed.** A node was paused. A user with 8 of 12 MiB, near their share of the directory's memory, restored a snapshot under a new name. That raised `NoSpace` for the quota after 2 s,
and the paused node's reader had lost its version. No stored data was lost.

**Cause.** Since DS62 a restore's quota is checked only when its arrays get their names. The steps before that passed it, and could wait for a release of memory or flash like any other change.

**Fix.** A step that overdraws a hidden array does without a release: it fits as things are, or is refused at once, with an error that names the quota too. So do the later steps that map bytes into that owner's hidden arrays or set their attributes,
while the owner is over their quota. The rename still gets a release, since it checks the quota too.

**Test.** `nothing_is_given_up_for_a_restore_while_it_is_over_its_quota` in the directory's `lapses.rs`.

**Cost.** Part of format 7. A restore in place that needs both the overdraft and the room that a silent node holds raises `NoSpace`, as it did before DS62, until that node is back or its five minutes are over.
The steps before the first overdraft can still get a release, as in [K20](bug-K15-release-for-a-write-that-cannot-fit.md).
