# ST33: a node that was drained while it started went back into service

**Found by** an independent tester of the operator's tools.

**How it showed.** `systemctl restart saltpan; saltpan drain 3` on a drained node said that it could be switched off. The node then came up and took shards.
Switching three such nodes off lost 14 MiB of confirmed data.

**Cause.** The new process had not joined yet, so the directory still called the node drained, and the drain did nothing. `Join` then found no drain on record.
The same happened to a node in service, if its drain ended while it was starting. `--no-wait`, and so the Slurm hook, gave the same answer, and `status` said `drained`.

**Fix.** The pool cannot see a process that has only just started, so it assumes one. A drain of a drained node stays on record, and so does one that ends while the node has no lease.
`Join` leaves such a node drained. The command, with or without `--no-wait`, says "can be switched off" only if it has seen the same joined process before and after the directory
called the node drained, or else has asked for the drain once more. `status` shows a drained node as `joining` while its process answers and has not joined.
The hook asks on every run, so a machine that Slurm has drained now stays out through a reboot too.

**What it does not change.** A node that was drained once, while it ran, goes back into service at a later restart.

**Tests.** `test_storage.py::a_node_that_is_drained_while_it_starts_stays_drained`, `directory::a_node_that_was_drained_or_down_at_its_drain_stays_drained_until_that_is_called_off`.

**Cost.** A node that was retired while down, or drained twice, needs `drain --cancel` as well as a start. The command asks for the status once more.
`Drain` and `Drained` do more in format 6; older entries replay as they did.
