# CL74: idle forked workers held stranded temporaries, and stopped their user's writers

**Found by** an independent tester of the fix of [CL70](bug-CL70-temporaries-on-full-flash.md), which caused it.

**How it showed.** A user's share of a node's flash for temporaries was used up. A program made some spilled arrays, started a `multiprocessing` pool and freed them, four times.
After that every write of that user on the node raised `NoSpace` until the workers ended, although the pool was nearly empty.

**Cause.** A fork shares the extents that its parent has sent. Since CL70, one that the flash then turns down is stranded, not dropped. Only the parent is told to take it back.
The child kept it in the node's memory, where it counted towards the bound at which its user's writers are stopped.

**Fix.** A stranded extent is offered to the flash each second. Now, if that fails, and it is a temporary's, and only forks still have it, and its user's writers are being stopped, the forks lose it.
An extent that cannot be read takes its place in their write sets, so they never see other bytes. The writer's own write set is never touched, and reads that are under way finish.
The same holds for a child's own stores and its children, and for an extent that went to flash beyond its user's share.

**Cost.** A child that touches such bytes dies of SIGBUS with a message, as it did before CL70 for any that the flash turned down. The load is retried first, for about half a minute. Under the bound it keeps them. A writer may wait a second for them to go. No format or protocol has changed.

**What is left.** The forks of a doomed writer's view keep its stranded extents, as they did before CL70. They hold writers up: [CL80](bug-CL80-forks-of-a-doomed-writer.md). And the cost is wider than meant: [CL79](bug-CL79-child-dies-after-full-flash.md).

**Test.** `engine::forks_that_outlive_stranded_temporaries_stop_no_writer`.
