# USE6: a counter of 0, 24, 48 hid a repeated date

**Found by** an independent tester (a model).

**How it showed.** A restart's first day was stored twice, even with `--overlap last`.

**Cause.** A coordinate beside dates was a counter only if it rose by one.

**Fix.** It may rise by anything. As before, it must start alike in all files, and no file may repeat a date.

**Tests.** `tests/transfer/test_restart_labels.py`: `a_counter_of_longer_strides_*`.

**Cost.** Forecasts that are joined along their lead time, and share a valid time, need `--allow-repeats`.
