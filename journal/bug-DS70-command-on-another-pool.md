# DS70: a command changed another pool than it named

**Found by** an independent tester of the operator's tools.

**How it showed.** With `SALTPAN_SOCKET` set, `saltpan --pool TRIAL restore --overwrite` replaced the real pool's arrays, while `status` showed the trial's.

**Cause.** Commands that start a program kept that variable whenever the pool was `$SALTPAN_POOL`. `exec` without `--node` ignored the pool, and `key` ignored `--config` if one was named.

**Fix.** The variable is kept only if the socket is in the named pool. `exec` passes the pool on, and `key` heeds a file that is given.

**Tests.** `tests/restores/test_restores.py`: `a_command_changes_only_the_pool_that_it_names`, `key_changes_the_pool_whose_configuration_it_is_given`.

**Cost.** Under `saltpan exec`, `SALTPAN_POOL` now wins over another pool's socket.
