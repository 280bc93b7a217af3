# END1 to END6: imports that misread labels

**Found by** an independent tester (a model). All six were ended by [one key for each dimension](one-key-for-each-dimension.md).

| Id | Cause | New with the fix of USE5 |
|---|---|---|
| END1 | `_labels._numbers_first` leaves out dates in text beside a numeric one. | No |
| END2 | `_labels.disagreeing` refuses nothing if it cannot tell whether dates keep pace with a count. "Since 0" is taken for a time of day. | Yes |
| END3 | `_placing._are_one_clock` needs rising spans, and `_check_is_no_restart` passes a file that begins where the first does. | Yes |
| END4 | `_labels.identifying` drops the count if most dates keep pace, and looks for repeated dates only within each file. | Yes |
| END5 | Bounds are found only by the attributes that CF names. | No |
| END6 | `--attr` parses whatever looks like a number. | No |

USE5's fix stays, because that bug was worse: it lost whole days of files that are laid out as WRF writes them.

Four changes to the choice of the one label that identifies a step each moved the fault elsewhere, so that rule is wrong. A sounder one would merge two steps only if all their labels agree,
and refuse by name if some do and others do not. It would need `--drop` for dates of writing.

**Tests.** `transfer/test_keys.py`.
