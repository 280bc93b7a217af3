# CNX4: Fortran's `read` filled only the start of a view

**Found by** an independent tester (a model), at `bfc7fe74`.

**How it showed.** Without `saltpan exec` or kernel faults, a direct-access read into a view ended after its first MiB with `iostat` 0. Zeros were committed for the rest.

**Cause.** `read(2)` that meets a missing page after a present one gives a short count and not `EFAULT`, and libgfortran takes that for a whole record.

**Fix.** A library that is loaded late now also leads `read`, `pread` and `readv` to its wrappers, in every library of the process. Wrapping only libgfortran's would have missed static builds, and C programs that take a short read for the file's end.

**Test.** `tests/c_and_fortran/test_fortran_records.py`.

**Cost.** Each `read` of such a program is first looked for among its views, as under `saltpan exec`.
