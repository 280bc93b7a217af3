# RST4: a step that first goes back to an earlier record is refused (open)

**Found by** an independent tester (a model), in the [fix of PRG4](bug-PRG4-overwritten-outputs.md).

**How it showed.** A job that wrote two slots of a direct-access file in turn was refused if it resumed at the third step.

**Cause.** Up to that step, its sizes and positions are those of a stream that a restart overwrites from its start.

**Why it is open.** Only the program's seeks would tell them apart, and those are not logged. Undoing the check would bring back a silent loss, which is worse.

**Test.** `test_steps_may_go_back_to_an_earlier_record`.
