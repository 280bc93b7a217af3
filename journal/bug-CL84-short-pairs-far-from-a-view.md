# CL84: a datatype that joins a static `MPI_SHORT_INT` to a view stops its program (open)

**Found by** an independent tester of [CL78](bug-CL78-records-cut-off.md)'s fix, which caused it.

**How it shows.** Under MPICH, a program that was linked with `-no-pie` broadcasts such a datatype from `MPI_BOTTOM`. It is stopped with "there is no room for a copy" of over 100 TB.

**Cause.** Types with that pair now keep their gaps, so the copy is as long as the distance between their parts.

**Why it is open.** No fix was built. To pack them again would bring CL78 back for such types. That bug was a silent wrong answer for common ones, so its fix is kept.

**Since then** every type whose elements differ in size [keeps its gaps](mpi-datatypes.md#what-it-costs) when MPICH sends it, so they can all meet this.

**Test.** `test_a_pair_and_a_view_that_lie_far_apart_are_sent_together`, in `tests/mpi/test_mpi_copies.py`, is expected to fail.
