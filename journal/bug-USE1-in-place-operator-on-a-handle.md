# USE1: `temp -= climatology` wrote nothing

**Found by** an independent tester (a model).

**How it showed.** The statement succeeded, and the name was then a private copy. Later assignments were lost too.

**Cause.** An array had no in-place operators, so Python asked the `ndarray` on the right, which copied it.

**Fix.** All of them raise `TypeError`, as they did with a Python number.

**Tests.** `tests/transactions/test_chained_assignment.py`: `a_handle_is_not_replaced_*`.

**Cost.** A program that wanted the copy must write `x = temp[...] - climatology`.
