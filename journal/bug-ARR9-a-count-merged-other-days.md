# ARR9: a count from an event merged different days again

**Found by** an independent tester (a model), with ARR10, in the fixes of ARR1 and ARR4. No release had those.

**How it showed.** Daily files in "hours since midnight" had a constant date, or only names. `--overlap last` kept one day of three.

**Cause.** Those fixes let the count decide alone if the dates did not keep pace with it, or if no file went back to the first one's start.

**Fix.** A count never merges steps whose dates differ. If it repeats under other dates that do not keep pace, the import is refused, unless it is a time of day. Beside names it is one clock only if it is no time of day, and each file starts and ends later than the one before.

**Tests.** `tests/transfer/test_restart_labels.py`: `a_count_alone_overwrites_no_other_day` and `the_date_of_writing_*`.

**Cost.** A restart whose records have their date of writing needs `--drop` for that. Cold starts of very few steps across a month's end need `--allow-repeats`.
