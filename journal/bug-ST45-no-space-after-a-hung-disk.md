# ST45: a write that had waited at a hung disk failed for a shortage that had ended

**Found by** an independent tester of the core, who was looking into the `NoSpace` in the record checker's seed 10010.

**How it showed.** The flash was full and one disk hung. A small write raised `NoSpace` after 7 s, although room had been freed after 2.5 s. With that node dead, it committed. Nothing was lost.

**Cause.** With too few other holders, the write tried the hung disk, and that put took 6 s. The wait for room is also 6 s, so the write then failed, on refusals from before the put.

**Fix.** After a put has hung, the holders that had no room are asked once more before the write may fail. The hung one is not.

**Test.** `engine::a_small_write_that_has_waited_at_a_hung_disk_takes_room_that_was_freed_meanwhile`. The case that was reported was run again on real nodes, and commits.

**Cost.** One more round of calls, after such a put. The write still waits the 6 s, so an end call with less time than that left still raises `NoSpace`, as in K17.
