# FLT2: a field that was saved alone could not be rolled back

**Found by** an independent tester (a model).

**How it showed.** The restore of `zeta` or `ps` was refused, since a formula named it.

**Cause.** The fix of OTL9 let a term go back only under variables that the save has too.

**Fix.** A variable that is older than the save, and has only been appended to, counts as well. One that has been changed since still refuses it.

**Tests.** `tests/restores/test_restored_meanings.py`.
