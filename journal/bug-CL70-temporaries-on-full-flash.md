# CL70: a temporary that found no flash killed its program

**Found by** a run of the project's CI.

**How it showed.** Now and then a rank of `test_ranks_that_wait_at_a_barrier_keep_what_no_flash_has_taken[stopped]` died of SIGBUS: "this node's flash has no room for a temporary".
The temporary was one row, of 1 MiB. So a doomed writer could still miss its `except NoSpace`, which [CL2](bug-CL2-doomed-writers.md) was to prevent.

**Cause.** CL2 and [CL32](bug-CL32-stopped-doomed-writers.md) kept the bytes of a writer's views, but not those of its temporaries. The node answered a temporary's store, and dropped the extent when the flash turned it down.
The pager dropped what the node refused after that. The limits said so, but no program can avoid it: whether an array of 1 MiB spills depends on what the node's other programs hold at that moment.

The six ranks take nearly all of their node, and most when they are continued together and take their stranded bytes back. A row may then spill. If the pager also had to evict it before it was compared, the rank died.
With 256 MiB that is rare: none of 84 runs on few, busy cores failed. With 192 to 240 MiB, 14 of 20 did, with the same message.
Nothing had changed in this code since `d637109`. The Python package had grown by 0.2 MiB for each rank, which brought the test a little nearer to that edge.

**Fix.** A temporary's bytes go the way of a doomed writer's, and so do a forked child's stores to one.

- An extent that the flash turns down is stranded, within the same bounds, and the node tells the program to take it back.
- The pager keeps those bytes and all later stores in a nameless file, and says so once. The node takes no store after one that has failed, or the file could hide newer bytes.
- A temporary does not wait for stranded extents that have not changed for 3 s, since a program may make hundreds.
- Each temporary has its own file, so the files' pages in memory are now bounded for the whole program too.

The barrier's test then passed 40 of 40 runs with 192 to 240 MiB, and 72 of 72 with its own 256.

**Cost.** Such a temporary stays in its file until it is freed, unencrypted, and is as slow as that disk. It may fill the disk up to its last GiB. The stranded temporaries of a stopped program hold its user's other writers up
as a doomed writer's extents do, while the node's flash or that user's share is full. No format or protocol has changed.

**What is left.** With no room on that disk either, SIGBUS is [all that is possible](bug-CL2-doomed-writers.md). A forked child does not inherit a temporary that has a file, and the fork says so.
The copies that a node makes for a child, of bytes that its parent overwrites, are still dropped on full flash: no program would take them back. All of these end with a message, never with other bytes.
This fix caused [CL74](bug-CL74-forks-hold-stranded-temporaries.md), and left [CL75](bug-CL75-a-file-for-each-temporary.md).

**Tests.** `test_temporaries_that_no_flash_takes_are_read_back`, `client::a_temporary_that_the_node_would_not_take_can_be_read_back`, `engine::temporaries_that_no_flash_takes_are_kept_and_bounded`,
`engine::a_temporary_takes_no_store_after_one_that_failed`. The barrier's test is unchanged. One test of the client [was changed](loosened-tests.md#a-temporary-that-had-to-die).
