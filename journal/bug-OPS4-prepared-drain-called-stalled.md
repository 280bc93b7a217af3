# OPS4: status called a prepared drain stalled, and its advice ended a job

**Found by** an independent tester (a model).

**How it showed.** 30 s after `--prepare` had moved everything, `status` advised `drain --no-wait`, which makes the drain a full one.

**Cause.** The metrics counted a byte of work for every draining node, and only the command could say what a drain waited for.

**Fix.** Both go by the leader's answer. `status` prints the reason itself, and advises no command.

**Tests.** `a_prepared_drain_that_has_moved_all_is_not_called_stalled` in `tests/operations/test_what_is_safe.py`.

**Cost.** None.
