# SEC12: any user could stop the nightly backup

**Found by** the independent review of `817c83f`.

**How it showed.** One vast unwritten array made `backup /` fail or run for ever. A snapshot called `nightly` made the runbook's lines save nothing, or only what its maker chose.

**Cause.** One array's failure was the backup's, unwritten bytes cost their owner nothing, and the name was fixed.

**Fix.** Another user's array that cannot be saved is left out. So are those beyond an owner's allowance of unwritten bytes: 16 for each written one, and 16 GiB. The
sparsest come last. The folder appears with the rest, and then the call raises and names what it lacks. The runbook's snapshot has a random name, and its lines stop if it cannot be made.

The manifest names what was left out, and a restore warns of it. A name whose arrays have one owner has no allowance, so a template is saved with its dataset.

**Tests.** The two on backups in `security/test_security.py`, and `test_a_backup_says_what_it_left_out_*`, `test_a_restore_names_*` and `test_an_operator_backs_up_*` in `security/test_strangers.py`.

**Cost.** Another user's very sparse array has to be backed up by its own name or its dataset's, and until it goes the backup of all exits with 1. [SEC22](bug-SEC22-room-for-a-backup.md) was another way to
stop that backup.
