# DS65: a restored variable got newer labels

**Found by** an independent tester of the operator's tools.

**How it showed.** One variable was restored into a dataset whose times had changed, and showed January's values under July's dates.

**Cause.** [DS31](bug-DS31-restore-relabels.md)'s check looked only at the variables that stay.

**Fix.** Each coordinate that stays must equal the one in the snapshot or the backup, if that has it with the same shape.

**Tests.** `tests/restores/test_restores.py`: `a_restored_variable_keeps_its_dates`, `a_variable_from_a_backup_keeps_its_dates`.

**Cost.** Those coordinates are read, and such a restore raises. A snapshot or a backup of the variable alone has no labels to compare.
