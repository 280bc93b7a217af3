# CL34: with `MPI_THREAD_MULTIPLE`, one thread's call lost another's message

**Found by** the developers or the testers of their fixes, after the review of `817c83f`; which of them was not recorded.

| How it showed | Cause |
|---|---|
| Two threads each called `MPI_Get` and `MPI_Win_flush`. One then read old values, in about half of the rounds. | The first flush took both mirrors off the list. The second found none, and returned before they were stored. |
| A message never reached its array after `MPI_Waitall`. | MPI had given the request's handle to another thread, whose `MPI_Start` loaded the mirror again before it was stored. |
| "A request was freed while it was receiving", though none was. | The same, with that thread's `MPI_Request_free`. |

**Fix**, in `preload/mpi/pending.rs` and `intercept.rs`. An operation stays listed until it is stored, and each flush waits for that. `MPI_Start` loads only persistent
operations, and `MPI_Request_free` leaves out those that a call is completing. `MPI_Win_free` takes its pins before MPI can give the handle out again.

Where [MPI's code stays as it is](bug-CL21-code-that-stays.md), two leaks went with it: the pins of gets whose end no wrapper saw now end with their window, and the mirror of such a send when its handle is used again.

**Tests.** `test_each_thread_has_what_it_got_when_its_flush_returns` and `test_a_request_that_another_thread_starts_loses_no_message`.

**Cost.** None.
