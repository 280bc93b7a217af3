# CL73: the client's threads outlive `main`, and copy its thread-local variables

**Found by** an independent tester of the fixes of CL68 and CL69.

**How it shows.** A program that ends `main` with `pthread_exit` never exits, and only SIGKILL ends it. One with 40 MiB of thread-local variables is killed for memory on a node of 256 MiB. Nothing that was committed is lost.

**Cause.** The client's threads never end, and block every signal. The C library gives each of the seven, and each helper of the pager, a cleared copy of all static thread-local variables.

**Why it is open.** No fix was tried. Those threads serve views and spilled memory, which outlive a connection, so they cannot simply end with it.
Giving back the copies means dropping pages inside the C library's own layout of a thread. A mistake in either would harm every program.

**Tests.** `test_a_program_ends_with_its_last_thread` and `test_the_clients_threads_take_no_copies_of_thread_local_variables`, in `tests/views/test_thread_locals.py`, which are expected to fail.

## Fixed since

**Fix.** A key's destructor notices `pthread_exit` on the main thread, and starts a thread that calls `exit` once the kernel's count of threads equals the library's own (`client/last_thread.rs`).
Each library thread drops the pages of zeros in its copy of the thread-local variables. That changes no byte, so it needs no knowledge of their layout.

**Tests.** The two above, and `test_a_thread_that_outlives_main_keeps_the_program_alive`.

**Cost.** A new library thread reads its copy once, if that has over 512 KiB.

**A main thread that never connects** cannot be given a key's value. So if another thread is the first to start a library thread, the watcher starts at once, and reads `/proc/self/stat` twice a second until `main` has ended. The case is `connected_elsewhere`.
