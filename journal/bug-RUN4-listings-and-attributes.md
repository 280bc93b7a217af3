# RUN4: a listing or an attribute showed the job's own later changes

**Found by** an independent tester (a model), in the first version of the [check of a restart](checking-a-restart.md).

**How it showed.** A job that named its output by `len(pool.list(...))` split its steps over two arrays. One that read its first day from an attribute, and kept that up to date, skipped days.

**Cause.** No read of the catalog was watched.

**Fix.** A variable that stands for an array must have the same name after a restart. In Python, an attribute that is read outside the steps and changed during one is refused like any overtaken read.

**Cost.** One more call into Rust for each look-up of an attribute.

**What is left.** A crash between the attribute's first change and that step's commit is not seen. Nor are other uses of a listing.

**Tests.** `test_an_attribute_that_steps_keep_up_to_date_is_not_read_again`, `test_a_restart_must_enter_the_same_loops`.
