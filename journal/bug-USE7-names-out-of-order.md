# USE7: `--from-name` put 0.5 before 0.25

**Found by** an independent tester (a model).

**How it showed.** Files with no labels were stored out of order if their names had decimals, negative numbers, or dates such as 31Dec2000.

**Cause.** Names are ordered by their runs of digits.

**Fix.** If all are numbers, or all dates, and that order is another, the import is refused. It does not reorder them: `2000.10` may be October, and the `-` of `-20` a dash.

**Tests.** `tests/transfer/test_restart_labels.py`: `names_are_not_put_out_of_their_order`.

**Cost.** Names such as `2000.9` and `2000.10`, which came out right, are refused too. A date whose day and month can be swapped passes if either reading is in order.
