# FIL6: `--overlap` was ignored where steps have no labels

**Found by** an independent tester (a model), at `bfc7fe74`.

**How it showed.** `--append --overlap first` with all of a run's files gave the steps 1, 2, 1, 2, 3.

**Cause.** Files that are placed by their order never overlap, and nothing checked that the flag could apply.

**Fix.** `place` refuses the flag where it could do nothing. Without the flag, [the stored values show the repeat](repeats-by-value.md).

**Test.** `tests/transfer/test_repeated_steps.py`: `test_overlap_is_refused_where_no_label_shows_one`.
