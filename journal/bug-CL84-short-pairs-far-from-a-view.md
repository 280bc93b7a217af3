# CL84: a datatype that joins a static `MPI_SHORT_INT` to a view stopped its program

**Found by** an independent tester of [CL78](bug-CL78-records-cut-off.md)'s fix, which caused it.

**How it shows.** Under MPICH, a program that was linked with `-no-pie` broadcasts such a datatype from `MPI_BOTTOM`. It is stopped with "there is no room for a copy" of over 100 TB.

**Cause.** Types with that pair now keep their gaps, so the copy is as long as the distance between their parts.

**Since then** every type whose elements differ in size [keeps its gaps](mpi-datatypes.md#what-it-costs) when MPICH sends it, so they can all meet this.

**Fix.** Only the regions that have some of the buffer's bytes are mapped (`preload/mpi/shadow.rs`). They must all lie the same distance from the program's own, so distances of every order of magnitude are tried until all places are free.
The main stack's room is left alone. MPI still gets the program's own datatype, so CL78 cannot return.

**Test.** `test_a_pair_and_a_view_that_lie_far_apart_are_sent_together`, now with 20 sends pending that also reach the stack. The test that expected the refusal is gone.

**Cost.** A copy that keeps its gaps and spans over 1 GiB takes one walk of its datatype. If no distance fits, the program is stopped as before. That can happen if one type joins a static variable at a fixed address to the stack and to the middle of a large view.
