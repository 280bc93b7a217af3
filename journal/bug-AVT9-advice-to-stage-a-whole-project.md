# AVT9: a refused overwrite advised copying a whole project to flash

**Found by** an independent tester (a model).

**Cause.** The advice named the array's top group.

**Fix.** It names the array's own group, and says that the files which were indexed together count as one.

**Test.** `archives/test_last_copies.py::avt9_a_refusal_advises_staging_no_more_than_the_arrays_group`.
