# JOB5: two jobs that updated one array waited for each other for ever

**Found by** an independent tester (a model), on `bfc7fe74`.

**How it showed.** Each rank had an `allreduce` inside its step's transaction. Each job held some rows and waited for the other's, and neither got `Deadlock`.

**Cause.** The search for a cycle counted a part's locks as its batch's only once the part was staged. These parts could not end.

**Fix.** They count from the grant. A grant can then close a cycle, so it has the waiters behind it looked at again, as staging does.

**Tests.** In `directory`, `batches_deadlock_on_parts_that_are_still_open` and `a_grant_to_a_part_may_close_the_cycle`.

**Cost.** A wait that would have ended because the other batch's open part aborted now gets `Deadlock`.
