# USE3: `--from-name` ordered files by the last of several groups

**Found by** an independent tester (a model).

**How it showed.** With `ice_(\d+)-(\d+)`, January 2001 was stored before November 2000.

**Cause.** The label was the last group, and the others were ignored.

**Fix.** A pattern is refused if a group matches text outside the label's. Nested groups and alternatives still work.

**Tests.** `tests/transfer/test_restart_labels.py`: `files_are_not_ordered_by_one_of_several_groups`.

**Cost.** A group that only chooses, as in `(atm|ocn)_(\d+)`, must be written `(?:atm|ocn)`.
