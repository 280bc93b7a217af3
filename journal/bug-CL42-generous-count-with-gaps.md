# CL42: a receive with gaps and a generous count got SIGSEGV

**How it showed.** A short message was received into a column of a spilled array, with a count that ran far past the array's end. The standard forbids that, but it works in ordinary memory.

**Found by** a test of [CL40](bug-CL40-old-values-again.md)'s fix.

**Cause.** A mirror packed all of a buffer before it received. Dense items were cut at the view's end. Those with gaps were not, since they may rightly reach into other memory.

**Fix.** If a receive's first item lies in a view, the items beyond that view's end are not loaded (`preload/mpi/mirror.rs`). Just as many of their bytes are stored as the status says that the message had.
With no status, as after an error or `MPI_Request_free`, they are stored up to the last element that differs from the mirror's filler.

**Tests.** `test_a_receive_with_gaps_may_have_a_count_that_runs_past_the_end`, `test_items_beyond_the_end_of_a_view_get_what_the_message_has`.

**Cost.** Take a datatype whose extent leads from one array to another, and a receive that ends with no status. If the message ends in elements that are all bytes of 0xA5, those in the other array are not stored.

**What is left: CL49.** A first item that itself runs past the end looks like a struct of several arrays, which is common (`test_the_first_item_of_a_receive_may_run_past_the_end`).
File reads and `MPI_Isendrecv` never have a length. To go by the filler in those cases would risk wrong values in correct programs, to spare incorrect ones a crash.
