# CL57: an MPI datatype over two neighbouring views moved only the lower one

**Found by** an independent tester of the clients and connectors.

**How it showed.** A program sent two fields as one message, with a struct datatype. Half of the values were wrong, and after a receive the commit saved zeros. It took no fault.

**Cause.** The kernel often maps two views end to end, and the datatype then has no gap. The copy of such a buffer was cut off at the end of its first view, because a receive may have a generous count.
A buffer that is lent to MPI itself ([CL21](bug-CL21-code-that-stays.md)) was cut off in the same way, so the second view was not pinned, and could be committed before the message came.

**Fix.** What may be sent is loaded whole. A receive stores all that its length gives. A call that gives no length loads the views that follow without a gap, and stops the program if it has
received into other memory beyond them. A loan pins every view that the buffer spans.

**Tests.** `test_a_datatype_may_cover_two_views` and `test_both_views_of_a_datatype_are_lent_where_code_is_fixed`, in `tests/mpi/test_mpi_copies.py`.

**Cost.** A file's read with a generous count also copies what it spans of the next view. Where MPI's code cannot be changed, a receive with a generous count has the commit of the next view refused, as it had elsewhere.
The fix caused [CL65](bug-CL65-send-to-nobody.md).
