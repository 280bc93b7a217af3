# CNX9: sending a section of a read view gave a bare SIGSEGV

**Found by** an independent tester (a model).

**How it showed.** `MPI_Send(x(2, :), ...)` with `mpif.h`.

**Cause.** gfortran packs the section, and stores it back after the call.

**Fix.** The program still stops, but says why and what to write instead. The Fortran module installs a handler that explains the first SIGSEGV and then gives way to the earlier one. The store is in the program's own code, so only writable read views could serve it, and real stores would then vanish in silence.

**Tests.** `tests/mpi/test_fortran_sections.py`.

**Cost.** A Fortran program that has taken a view has that handler.
