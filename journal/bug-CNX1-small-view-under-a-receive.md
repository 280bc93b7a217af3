# CNX1: a small view committed without its message

**Found by** an independent tester (a model), at `bfc7fe74`.

**How it showed.** A program committed a view of up to 256 KiB before its `MPI_Wait`. A larger view is refused there. This one overwrote the saved values with zeros, and the message then gave SIGSEGV.

**Cause.** Such a view is ordinary memory, so the wrappers gave it to MPI and noted nothing.

**Fix.** A receive that outlives its call asks the client whether its buffer is in a view of any size, and is then listed as a loan until it completes. Making small views spans would have copied every halo, and a span must be pinnable.

**Test.** `tests/mpi/test_small_views.py`.

**Cost.** Once a program has connected, each non-blocking receive into plain memory takes a lock and a look-up. The interface between the client and the preloaded library is now number 7.
