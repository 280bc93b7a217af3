# CL49: a receive whose first item ran past its array got SIGSEGV

**Found by** a developer (a model), as the remainder of [CL42](bug-CL42-generous-count-with-gaps.md).

**How it showed.** A short message was received into one column of 1,000 rows, in a spilled array of two. A file read and `MPI_Isendrecv` with a generous count crashed likewise.

**Cause.** A mirror loads all of its buffer, and such an item cannot be told by its bounds from a struct of several arrays.

**Fix.** If a receive with gaps does not lie in one view, its typemap is walked. If some of its bytes cannot be read, it is packed by that map, with zeros for those. What can be read is loaded and merged as before, so nothing goes by a filler.
Typemaps are now read under all three ABIs.

**Test.** `test_the_first_item_of_a_receive_may_run_past_the_end`, on four libraries. MPICH's own file read stores all that was asked for, and crashes so without saltpan too, so that case runs under Open MPI only.

**Cost.** Such a receive takes one walk of its datatype, and a system call for each page that it has outside views.
