# CL22: `saltpan_view` refused a Fortran pointer that was private to an OpenMP thread

**Found by** the developers or the testers of their fixes, after the review of `817c83f`; which of them was not recorded.

**How it showed.** `test_fortran_threads_share_the_module` failed now and then with "the pointer has rank 0", once [CL8](bug-CL8-handlers-in-calls.md) had changed what calls leave on the stack.

**Cause.** The pointer had an assumed rank. gfortran 12 fills in the rank of such an argument only if its address is null, and a private pointer starts as garbage.

**Fix.** There is a procedure for each type and rank, in `saltpan_ranks.inc`.

**Tests.** `test_a_fortran_view_may_go_to_an_undefined_pointer`.

**Cost.** Fortran programs are compiled again against the new module. A pointer of rank 0, or over 7, is now an error at compile time.
