# Does format 8 sync all that a confirmed commit needs?

**Problem.** Killing a process loses nothing that the kernel has, so no run on one machine can show a missing sync. Only the simulation
has dropped unsynced writes under format 8, and it has a model of the disk in place of the real file calls.

**Why separate machines.** The answer needs a kernel for each node, whose unsynced writes can be dropped. Eight nodes are the fewest that
hold a full 6+2 stripe, and a ninth machine keeps the record's time.

**Still open.** The history checker did not run on separate machines before release 0.3. [The commands](../tests/README.md#the-history-checker) are unchanged.
