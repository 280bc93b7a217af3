# USE5: "minutes since simulation start" made different days one step

**Found by** an independent tester (a model).

**How it showed.** Three cold starts had their dates as text, and such a count. `--overlap last`, which the error advised, kept 4 of 10 days. Daily files in "hours since midnight" were merged beside `--from-name`.

**Cause.** Any units with " since " were taken to name a date, and so outweighed dates in text and the files' names.

**Fix.** Units name a date only if a calendar takes it, or it looks like one. Any other count is treated like plain minutes: beside dates it is a counter, and beside `--from-name` it has no date. If it does not start again in each file, two steps are one only if both it and their dates are equal.

[Its first version](bug-ARR1-counts-and-dates-of-writing.md) was too wide.

**Tests.** `tests/transfer/test_restart_labels.py`: `a_count_from_an_event_*`, `hours_since_midnight_*` and `a_date_that_no_calendar_takes_*`.

**Cost.** None.
