# OTL14: a snapshot that lacked a closed coordinate relabelled

**Found by** an independent tester (a model).

**How it showed.** A user took a snapshot of a colleague's group, whose coordinate was closed to them. The colleague restored it, and the old values lay under the newer labels.

**Cause.** A named snapshot keeps no note of what was closed to its maker, so the coordinate passed for a later one.

**Fix.** If a snapshot's maker is no operator, a live coordinate of another user's that it lacks counts as one that was left out, and must be unchanged since.

**Tests.** `tests/restores/test_restored_meanings.py`.
