# DSF2: close steps were merged as round-off

**Found by** an independent tester (a model), in the fix of XR30. No release had it.

**How it showed.** Of 48 files that were 15 minutes apart, in float32 days, `--overlap first` kept one.

**Cause.** Neighbours within two bits were one step, also in one coding, and that chained.

**Fix.** One coding rounds a time in one way, so its labels are one only within a second. Numbers with no date in a series need two types. A chain whose ends are not close is left apart.

**Test.** `transfer/test_restart_labels.py::close_steps_of_one_coding_stay_apart`.
