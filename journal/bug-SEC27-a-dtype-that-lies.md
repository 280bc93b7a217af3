# SEC27: a dtype that lied made C and Fortran overrun a view

**Found by** the developers or the testers of their fixes, after the review of `817c83f`; which of them was not recorded.

**How it showed.** A user made an array of dtype `<f8` with elements of one byte. `saltpan_dtype` repeated that, and `SALTPAN_EXIST_OK` took it. Fortran's pointer would cover eight times the view.

**Cause.** The pool does not interpret dtypes, and only Python compared the two sizes.

**Fix.** C gives such a dtype as raw bytes, `|V1`, as Python does, so Fortran refuses the pointer. `SALTPAN_EXIST_OK` compares the size too. Text and times are checked like numbers.

**Cost.** None.

**Test.** `test_c_is_not_told_a_dtype_that_is_larger_than_the_elements`.
