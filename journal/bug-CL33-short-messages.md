# CL33: a short message undid what another thread had stored beyond it

**How it showed.** One thread waited in `MPI_Sendrecv` for a message that was shorter than its buffer, while another set the rest of that array, as at a wall.
All of those stores were lost, with no error. With `MPI_Irecv`, one was lost now and then, in the page where the message ended.

**Cause.** Only a mirror that outlived its call had a twin. Any other was stored wherever it differed from the array. And a changed page, or a buffer with gaps, was stored whole.

**Fix.** `preload/mpi/mirror.rs` keeps a twin for every call that may leave part of its buffer alone: receives, reads, neighbourhood collectives and `MPI_Exscan`.
Nothing is written after the last byte that changed, or, with gaps, after its item.

**Test.** `test_a_short_message_undoes_no_store_of_another_thread`.

**Cost.** Such a blocking call takes a second copy of its buffer, as a nonblocking one did. An item with gaps is still stored whole, so no other thread may write to one that a message fills in part.
