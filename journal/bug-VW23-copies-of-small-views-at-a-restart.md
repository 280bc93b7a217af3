# VW23: a clean restart killed a program that had many small views

**Found by** a developer (a model), while testing [VW21](bug-VW21-second-handover-grew-with-the-square.md).

**How it showed.** A program with 300 views of 3 MB on a node of 256 MiB was killed by the kernel when its node stopped.

**Cause.** A program copies the cached blocks of its small views before it lets go of a dead node's cache. Nothing bounded those copies, which are made beside the whole cache.

**Fix.** It copies only as much as its share of the read-ahead, which is a sixteenth of the node. The other views drop their blocks, as large ones do, and fetch them from the next process.

**Test.** `test_a_second_handover_is_about_as_small_as_the_first`.

**Cost.** A load from those other views waits for the node, and fails if that never returns.
