# OTL2: labels that were away counted as equal

**Found by** an independent tester (a model).

**How it showed.** While a coordinate's holders were down, a restore of one variable went through. When they returned, its values lay under other labels.

**Cause.** The comparison took `RangeLost` for equal, so that a lost coordinate would not block its own repair.

**Fix.** A comparison has three results. A restored variable needs labels that are known to be equal. A lost coordinate can still be restored itself.

**Tests.** `tests/restores/test_restored_meanings.py`, with the loss injected.
