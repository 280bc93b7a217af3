# ARR3: well-ordered names were refused, and others are misordered

**Found by** an independent tester (a model), in the fix of USE7.

**How it showed.** `2001010100+03` and `20010101_096` were refused. `Jan`, `Nov2000`, `11-2000` and `0p25` are stored out of order.

**Cause.** A forecast's lead was read as a zone or a time of day. The other spellings are not known as dates or numbers.

**Fix.** Only dates that end with their year are checked, and only by their day.

**Tests.** `tests/transfer/test_restart_labels.py`: `names_are_not_put_out_of_their_order`. `the_names_of_months_*` is expected to fail.

**What is left.** Those other spellings, for which no fix was tried. `2001.9` and `2001.10` stay refused, since they may be decimals.

This code has since been replaced by [one key for each dimension](one-key-for-each-dimension.md).
