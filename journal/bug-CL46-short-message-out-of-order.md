# CL46: a short message was mostly dropped by a datatype that transposes

**How it showed.** Ten columns were received into a `write` view with the usual transposing datatype. 4,920 of their 5,120 values stayed 0, and were committed.

**Found by** an independent tester of the clients and connectors.

**Cause.** A datatype with no gaps is given to MPI as it is. The fix of [CL40](bug-CL40-old-values-again.md) took the first bytes of the copy for the message, which holds only if the elements are in order.

**Fix.** Whole items are stored as before. For one that the message ends within, MPI unpacks a pattern of marks, which shows the bytes that the message has (`preload/mpi/mirror.rs`). Just those are stored, also
by nonblocking and persistent receives. The other paths are not affected: they work on packed bytes, or store every byte that has changed.

**Tests.** `test_a_short_message_is_stored_by_a_type_that_transposes`, `test_each_receive_stores_just_its_message_by_a_type_that_transposes`.

**Cost.** A nonblocking receive makes and frees one datatype, since the program may free its own. A message that ends within an item takes room for two more items while it is stored.
MPI cannot unpack in a program that uses only sessions, nor an item of 2 GiB or more before MPI 4. There such a message is stored by what has changed, so the standard's rule binds: nothing may store in the buffer until the receive is complete.
