# TOL14: damaged garbage kept a rebuilt pool `degraded`

**Found by** an independent tester (a model).

**How it showed.** For a day after a rebuild, `status` said that repair would replace a damaged shard, although all data was protected.

**Cause.** A shard leaves quarantine when it is deleted, and after a rebuild garbage is held for `rebuild_hold_s`.

**Fix.** A shard that the directory has called garbage no longer counts in `quarantined_shards`. It is still held, since its error may pass and the rebuild may be undone.

**Tests.** `tests/operations/test_damage_after_a_rebuild.py`.

**Cost.** None.
