# OTL8: a restore gave a ragged array's samples to other stations

**Found by** an independent tester (a model).

**How it showed.** One variable, or the counts, of a ragged dataset was restored beside newer ones, and its samples then belonged to other stations.

**Cause.** Counts and indices were not among a variable's labels.

**Fix.** An array with `sample_dimension`, `instance_dimension` or `compress` labels each variable along its samples, and so do the coordinates of its instances.

**Tests.** `tests/restores/test_restored_meanings.py`.
