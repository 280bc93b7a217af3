# RUN4: an attribute showed an uncommitted step's change

**Found by** an independent tester (a model).

**How it showed.** A job that read `day` before its loop, and died in the step that first changed it, skipped a day. In C and Fortran any restart did.

**Cause.** A change counted only once its step had committed, and the C calls told the guard nothing.

**Fix.** The values of the attributes that were read are saved before a loop's first step, and compared after a restart. The C calls go through the guard. See [The inputs of a job](inputs-of-a-job.md).

**Cost.** One more commit at a loop before which the job read an attribute, or first changed something.

**Tests.** `test_an_attribute_that_steps_keep_up_to_date_is_not_read_again`, `test_a_restarted_team_does_not_read_its_steps_attribute`.
