# TOL13: the first start on format 8 could make two live arrays one

**Found by** an independent tester (a model).

**How it showed.** A purge of one took the other from snapshots, and a write to one reopened the other's old values.

**Cause.** A deleted array got a successor for each snapshot that had it.

**Fix.** It gets one, by the newest snapshot.

**Test.** `directory::an_array_that_format_8_saved_under_two_names_gets_one_successor`.
