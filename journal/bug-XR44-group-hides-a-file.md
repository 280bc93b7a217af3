# XR44: a stranger's group `ocean.nc` hid the mounted file of `ocean`

**Found by** an independent tester (a model), as a lead.

**How it showed.** The path was their folder. So it was for `.npy` files.

**Cause.** A folder always had the name.

**Fix.** Between two owners the reader's own has it, or else the older.

**Tests.** `tests/transfer/test_mount.py`: `a_strangers_group_does_not_hide_*`.

**Cost.** None.
