# DS94: `attrs.clear()` deleted the axes' names and the dataset's attributes

**Found by** an independent tester, as a suspicion that a developer then reproduced.

**How it showed.** After it, a variable had lost its dimensions, and its dataset its global attributes.

**Cause.** An assignment to `attrs` kept the two reserved attributes. `clear` was the standard one, which deletes every key, each in a commit of its own.

**Fix.** It is one change, and the same as `attrs = {}`.

**Test.** `tests/datasets/test_given_values.py`: `clearing_attributes_keeps_*`.

**Cost.** `attrs` need not be empty afterwards. `del` still deletes a reserved attribute by its name.
