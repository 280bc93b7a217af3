# CL42: a receive with gaps and a generous count got SIGSEGV

**How it showed.** A short message was received into a column of a spilled array, with a count that ran far past the array's end. The standard forbids that, but it works in ordinary memory.

**Found by** a test of [CL40](bug-CL40-old-values-again.md)'s fix.

**Cause.** A mirror packed all of a buffer before it received. Dense items were cut at the view's end. Those with gaps were not, since they may rightly reach into other memory.

**Fix.** If a receive's first item lies in a view, the items beyond that view's end are not loaded (`preload/mpi/mirror.rs`). Just as many of their bytes are stored as the status says that the message had.
`MPI_Request_free` asks for the status itself. After an error there is no length, and the program is stopped.

The first fix went by the mirror's filler where it had no status, and so dropped a message's last elements if all their bytes were 0xA5. A review found that.

**Tests.** `test_a_receive_with_gaps_may_have_a_count_that_runs_past_the_end`, `test_items_beyond_the_end_of_a_view_get_what_the_message_has`,
`test_items_beyond_the_end_of_a_view_are_stored_whatever_their_bytes`, `test_a_failed_receive_with_items_beyond_the_end_of_a_view_stops_the_program`.

**Cost.** A program with `MPI_ERRORS_RETURN` cannot go on after an error in such a receive, or in the call that completes it. That also holds for a datatype whose extent rightly leads from one array to another.

**What is left: CL49.** A first item that itself runs past the end looks like a struct of several arrays, which is common (`test_the_first_item_of_a_receive_may_run_past_the_end`).
File reads and `MPI_Isendrecv` never have a length. To go by the filler in those cases would risk wrong values in correct programs, to spare incorrect ones a crash.
