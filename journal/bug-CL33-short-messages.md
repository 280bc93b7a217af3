# CL33: a short message undid what another thread had stored beyond it

**Found by** the developers or the testers of their fixes, after the review of `817c83f`; which of them was not recorded.

**How it showed.** One thread waited in `MPI_Sendrecv` for a message that was shorter than its buffer, while another set the rest of that array, as at a wall.
All of those stores were lost, with no error. With `MPI_Irecv`, one was lost now and then, in the page where the message ended.

**Cause.** Only a mirror that outlived its call had a twin. Any other was stored wherever it differed from the array. And a changed page, or a buffer with gaps, was stored whole.

**Fix.** `preload/mpi/mirror.rs` stores a message [by its length](bug-CL40-old-values-again.md). It keeps a twin for every other call that may leave part of its buffer alone: reads, neighbourhood collectives,
`MPI_Exscan` and a gather in place. Nothing is written after the last byte that changed.

The first form of this fix left three gaps, each of which lost stores:

- An item with gaps that was filled in part, such as a column, was stored whole. Now that part goes through a message to the process itself, since `MPI_Unpack` takes only whole items.
- The part of an absent neighbour was stored with those around it. Now each neighbour's is stored by itself.
- The root's own part of a gather in place was put back as it had been.

**Tests.** `test_a_short_message_undoes_no_store_of_another_thread` and `test_what_a_call_leaves_alone_keeps_the_stores_of_another_thread`.

**Cost.** A blocking call with a twin takes a second copy of its buffer, as a nonblocking one did. The first partly filled item takes one communicator.
