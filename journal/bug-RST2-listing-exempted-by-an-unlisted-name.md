# RST2: a name that a listing never has exempted it

**Found by** an independent tester (a model), in the [fix of PRG7](bug-PRG7-own-output-taken-for-an-input.md).

**How it showed.** After `list_groups("ens")` and `create("ens/mean")`, a restart took a new member in silence.

**Cause.** The match of a new name against a listing ignored its kind, hidden names and the parts after `**`.

**Fix.** The exemption was first narrowed, and then undone.

**Test.** `test_a_name_that_a_listing_leaves_out_does_not_exempt_it`.
