# CL40: a message that had a buffer's old values was not stored

**Found by** the developers or the testers of their fixes, after the review of `817c83f`; which of them was not recorded.

**How it showed.** A program posted a receive, cleared its buffer, and only then told the sender to go on. Wherever the message had the values from before the clearing,
the buffer stayed cleared, with no error. The standard forbids such stores, but they work in ordinary memory.

**Cause.** A mirror stored only the bytes that differed from its twin, which cannot tell a repeated value from the end of the message.
That was so for nonblocking receives, and the first fix of [CL33](bug-CL33-short-messages.md) brought it to blocking ones.

**Fix.** The wrappers take a message's length from its status (`preload/mpi/status.rs`), and ask for one where the program ignores it. Just those bytes are stored.
A blocking receive needs no twin then. A nonblocking one keeps it, for errors and in case the status is wrong.

**Test.** `test_a_message_with_the_old_values_of_a_cleared_buffer_is_stored`, with each wait and test call.

**Cost.** Two more calls into MPI for each receive. Files, collectives, gets, partitions and `MPI_Isendrecv` have no length to go by, so the standard's rule still binds there: nothing may store where such a call receives until it is complete.

**Also.** A generous count with a datatype that has gaps could raise SIGSEGV. That was [CL42](bug-CL42-generous-count-with-gaps.md).
