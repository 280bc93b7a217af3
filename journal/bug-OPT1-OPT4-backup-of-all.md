# OPT1-OPT4: an archive that was away, or one user's clones, cost others their backup

**Found by** an independent tester (a model).

**How it shows.** With an archive unmounted, `backup /` saves nothing if an array of root's rests on it (OPT1). Twelve clones that cost no quota fill the backup's disk before another user's results (OPT4).

**Cause.** The caller's own arrays skipped the handling of outages. The order of saving counted a clone's shared bytes as paid for.

**Fix.** Only a backup of one owner's arrays by name ends with one array. The order and the allowance go by the bytes that count towards a quota. The caller's own clones and bytes on archives wait their turn too, since a dataset in place may be larger than the disk.

**Cost.** An array that is away is tried three times.

**Tests.** `restores/test_fair_backups.py`.
