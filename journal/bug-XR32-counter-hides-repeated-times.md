# XR32: a counter that started again hid repeated times

**Found by** an independent tester (a model), as a lead.

**How it showed.** The record dimension counted from 0 in each file, and a restart's dates were stored twice.

**Cause.** A step was known by its times together with its coordinate.

**Fix.** A coordinate that rises by one from the same number in each file is left out of that, if the times tell each file's steps apart. Steps with another reference time stay apart: they are other forecasts.

**Tests.** `tests/transfer/test_restart_labels.py`.

**Cost.** None.
