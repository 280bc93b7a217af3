# CL83: pending calls on views make a one-sided call of MPICH 4.0 abort

**Fixed** after this was written. CL77's fix served: see [mpi-datatypes](mpi-datatypes.md).

**Found by** an independent tester of MPI.

**How it shows.** While 2,000 receives of a derived type into a view are pending, `MPI_Get_accumulate` of a contiguous derived type on ordinary memory
fails an assertion in MPICH 4.0. Making all datatypes first does not help.

**Cause.** That of [CL77](bug-CL77-pending-calls-use-up-handles.md): each pending call holds a datatype. Presumably MPICH rebuilds the target's type
under a high handle, and packs it short.

**What was tried.** No fix was tried. CL77's would serve: pending calls could share one copy of a type.

**How to avoid it.** Use MPICH 5 or Open MPI.

**Test.** `test_pending_receives_spoil_no_one_sided_call`, in `tests/mpi/test_mpi_copies.py`.
