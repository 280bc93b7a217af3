# BAK4: an append that was repeated after an upgrade doubled its steps

**Found by** an independent tester (a model), at `bfc7fe74`.

**How it showed.** A file without times was appended under `1b35f8d7`, and again after `saltpan upgrade`. Both ended with 0.

**Cause.** Only a hidden record of the command showed the repeat. The upgrade deletes those, and their key had changed anyway. So does a day's wait, a `touch`, a move, a restore or another user.

**Fix.** [The stored values are the record](repeats-by-value.md).

**Test.** `tests/transfer/test_repeated_steps.py`: `test_a_repeat_is_known_by_its_values`.

This code has since been replaced by [one key for each dimension](one-key-for-each-dimension.md).
