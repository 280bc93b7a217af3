# CNX7: Fortran saved the neighbours of a strided row

**Found by** an independent tester (a model), at `bfc7fe74`.

**How it showed.** `associate (row => m(2, :))` and `saltpan_assign` committed 2, 3, 4, 5 for 2, 5, 8, 11.

**Cause.** gfortran 12 does not pack an associate name for a `contiguous` argument of assumed rank, nor `q%u` of an array of structures. The module took the address on trust.

**Fix.** Under gfortran the module checks the descriptor's strides, and stops the program with advice. Packing inside the module gives an internal compiler error, and `is_contiguous` also refuses `a(:2, 3:3)`, which is sound.

**Test.** `tests/c_and_fortran/test_fortran_arguments.py`.
