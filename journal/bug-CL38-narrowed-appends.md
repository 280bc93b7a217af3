# CL38: C and Fortran ignored the index of an append

**Found by** the developers or the testers of their fixes, after the review of `817c83f`; which of them was not recorded.

**How it showed.** A program narrowed an append to two columns of four, and filled its view with packed values. They were committed in other rows and columns.

**Cause.** An append has whole rows. `saltpan-c/src/range.rs` never looked at its index.

**Fix.** The begin call fails with `SALTPAN_BAD_INDEX`, unless the index names everything. Fortran sets no index unless it is given one, so it can now reach an array with no dimensions too.

**Test.** `test_an_append_that_names_some_columns_is_turned_down` and `test_an_append_may_name_all_of_its_columns`.

**Cost.** None.
