# REC24: an assignment that `unlock` had refused ran again beside an append

**Found by** an independent tester (a model).

**How it showed.** `saltpan unlock` said that `a[0:n] = x` was refused. Another program appended to the array, and the assignment was made all the same.

**Cause.** An assignment is repeated if an append has refused it. The refusal had no type, so any change of length was taken for its cause.

**Fix.** That refusal has the reason `other_rows`, and Python and C repeat an assignment that holds its lock only for that.

**Test.** `operations/test_unlocked_assignment.py`.

**Cost.** None.
