# OPR2: a job of 0.3.0 is carried on over a restored array (open)

**Found by** an independent tester (a model).

**How it showed.** A job that had committed 10 of 20 steps before an upgrade and a restore ended with 10 for 20, and exit 0.

**Cause.** Its record does not say which arrays its steps wrote, and the [fix of ADM1](bug-ADM1-carried-on-over-restored-arrays.md) needs that.

**Why it is open.** Refusing every array that is newer than the checkpoint would also refuse those that an uncommitted step, or the code before the next loop, has made. That was not tried.

**Test.** `test_a_job_of_an_old_release_is_not_carried_on_in_a_new_array`, which removes that part from a new record.
