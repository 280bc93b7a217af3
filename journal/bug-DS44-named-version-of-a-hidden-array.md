# DS44: a read at a named version saw an unfilled array

**Found by** the developers or the testers of their fixes, after the review of `817c83f`; which of them was not recorded.

**How it showed.** A C or Rust program took a version during a restore or a save, opened the new array afterwards, and began at that version. It read the fill value.

**Cause.** The array existed then, under its hidden name. Only the parts of a batch were kept from such versions (DS43).

**Fix.** A transaction that only reads gets `NotFound` for a version before the array left its hidden name, unless a named snapshot has the array at that version.
Writers are not checked: their version is that of their locks, and they may be filling the array.

**Tests.** The last two in `tests/transactions/test_staged_versions.py`.

**Cost.** None.
