# OPS22: `--since` called a backup of release 0.2 another pool's

**Found by** a developer (a model), from a lead.

**How it showed.** `saltpan backup --since` on the same pool's backup from before its upgrade said "is of another pool".

**Cause.** Such a manifest names no pool, and that was compared with this pool's id.

**Fix.** The error says that an older release wrote it. It has no ids or versions, so none of its files can be shared.

**Test.** `restores/test_later_backups.py::an_older_releases_backup_is_not_called_another_pools`.
