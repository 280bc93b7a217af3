# CL78: records that were sent from a view arrived cut off

**Found by** an independent tester of MPI.

**How it showed.** Under MPICH 4.0 and 5.0, a rank sent an array of `struct { double; int; }` from a view, and another received it in ordinary memory.
Only about 16 KB arrived. Nonblocking collectives reported success, and other calls aborted.

**Cause.** MPI was given the copy as packed bytes. To judge by the symptoms, MPICH cuts a long message between the elements of the sender's type, and
the receiver cannot take a piece that ends within one of its own.

**Fix.** If a buffer may be sent and its elements differ in size, MPICH is given a type with the same elements and no gaps. So is any library with the
standard ABI. The copy stays packed. Giving it the program's gaps would have refused types that are made of distant addresses.
Only a type with `MPI_SHORT_INT` keeps its gaps: MPICH 4.0 takes that pair only whole, and it has a gap inside.

**Cost.** Each such call reads how its datatype was made. One with mixed elements also makes a few datatypes for each level and derived member, which
count towards [CL77](bug-CL77-pending-calls-use-up-handles.md) while it is pending. The time was not measured.

**What is MPICH's own.** Its `MPI_Bsend`, `MPI_Sendrecv_replace` and `MPI_Alltoall` in place pack such records themselves, and long ones fail in the same
way between buffers in ordinary memory. So can `MPI_Scatter` and, in silence, `MPI_Iscatter`, with a root other than rank 0.
A buffer that only receives, or is replaced, therefore still goes as packed bytes, which can take
any piece. A first version of the fix gave it the true elements too, and `MPI_Sendrecv_replace` between two views aborted.

**Test.** `test_records_from_a_view_arrive_whole`, in `tests/mpi/test_mpi_copies.py`.
