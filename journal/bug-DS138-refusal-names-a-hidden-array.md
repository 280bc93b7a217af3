# DS138: a refused dataset write told its user to create a hidden array

**Found by** an independent checker, with the record checker's seed 10406.

**How it showed.** A node lost its lease during `write_dataset`. The call was rightly `Refused`, but said that an array under `.staging` "has been deleted; create it or open it again".

**Cause.** The pool deletes an unfinished write whose lock is gone. That was explained only where it showed as `NotFound`, and not where a commit met it.

**Fix.** The refusal has the same words, and keeps its kind.

**Test.** `test_a_write_whose_hidden_array_goes_before_its_commit_says_to_try_again`, in `tests/faults/test_kinds_of_error.py`.

**Cost.** None.
