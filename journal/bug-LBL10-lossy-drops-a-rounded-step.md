# LBL10: `--lossy time --lossy VAR` dropped a step whose time rounds to a stored one

**Found by** an independent tester (a model).

**How it showed.** The import ended with 0. No release had this.

**Cause.** After the fix of PYX14, `--lossy VAR` still meant that either source's values will do.

**Fix.** Where times are rounded, only those times are exempt from the comparison.

**Test.** `transfer/test_rounded_times_and_values.py`.
