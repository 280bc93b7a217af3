# DS30: A restore under another name garbled the names

**Found by** the developers or the testers of their fixes, after the review of `817c83f`; which of them was not recorded.

**Seen.** `restore --snapshot s /d --to e` made `ea` of `d/a`.

**Cause.** The leading slash was ignored in choosing the arrays, and counted in cutting their names.

**Fix.** It is ignored in both.

**Tests.** `test_files.py`: `a_restore_under_another_name_*`.

**Cost.** None.
