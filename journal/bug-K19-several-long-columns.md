# K19: several long columns in one transaction raised a needless `NoSpace`

**Found by** the developers or the testers of their fixes, after the review of `817c83f`; which of them was not recorded.

**How it showed.** Setting a column of 30,000 rows in each of six arrays, or of 90,000 in each of three, was refused for the directory's memory.

**Cause.** [K3](bug-K3-long-columns.md) let any range have 26,000 stretches, beyond the transaction's limit.

**Fix.** The ranges share a quarter of that limit between them for this, or have 128 each (`engine/transaction/mod.rs`).

**Cost.** Once the transaction is at its limit, its other ranges are written in whole blocks sooner.

**Test.** `test_long_columns_commit[several]`.
