# PYX13: `--overlap last` replaced the coordinates of variables that stayed

**Found by** an independent tester (a model).

**How it showed.** A corrected file of one variable changed `lon(time)` for all the others.

**Cause.** The flag settled a coordinate as soon as two sources shared one variable.

**Fix.** It settles one only if every variable that it labels gives way too. Otherwise the two must agree.

**Test.** `transfer/test_overlap_keeps_labels.py`.
