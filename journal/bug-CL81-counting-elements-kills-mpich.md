# CL81: reading records into a view can kill a rank of MPICH

**Fixed** after this was written. An element's end is now read from the type's constructors: see [mpi-datatypes](mpi-datatypes.md).

**Found by** an independent tester of MPI.

**How it shows.** Under MPICH 4.0 and 5.0, `MPI_File_read` or `MPI_Isendrecv` of records `{ float; int; gap }` into a view dies of SIGFPE, with no message.

**Cause.** These calls give no length, so `end_of_element` asks `MPI_Get_elements_x` where the last changed element ends. In ordinary memory too, counting
elements kills MPICH if they have one size but several kinds. That this is the call that dies is inferred: there is no backtrace.

**What was tried.** No fix was tried. The sizes could be read from the type's constructors instead, as `mpi/elements.rs` does.

**How to avoid it.** Receive into ordinary memory and copy, or use Open MPI.

**Test.** `test_records_are_read_into_a_view`, in `tests/mpi/test_mpi_copies.py`.
