# DS81: a program lost a pool that was named by a relative path

**Found by** an independent tester of the clients and connectors.

**How it showed.** Under `saltpan --pool trial exec`, a program that changed its directory raised `Unavailable`, even with `SALTPAN_POOL` set to that pool's full path.

**Cause.** [DS70](bug-DS70-command-on-another-pool.md)'s fix passed the path on as it was given.

**Fix.** It is made absolute, as with `--node`.

**Tests.** `tests/restores/test_restores.py`: `a_program_that_changes_its_directory_*`.

**Cost.** None.
