# FIL5: with `--from-name`, dated steps were stored twice

**Found by** an independent tester (a model), at `bfc7fe74`.

**How it showed.** A repeated append with `--from-name time=...` stored its days again, and `--overlap` was ignored.

**Cause.** `place` took names *or* labels. With names, every file went after the stored end.

**Fix.** Names give only the order. Equal times are one step whatever orders the files, and of two that overlap the names say which is the later. A coordinate that is no time may count within each file, so there [the values decide](repeats-by-value.md).

**Test.** `tests/transfer/test_repeated_steps.py`: `test_dated_steps_come_once_whatever_orders_the_files`.

**Cost.** Files that all carry the same dummy time now need `--allow-repeats` beside `--from-name`.
