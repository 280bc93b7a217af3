# Leads on launchers

Testers (models) left these from reading. A developer (a model) followed them.

| Lead | Result |
|---|---|
| A launcher exits with 0 once none of its agents is left. | Real: [JOB51](bug-JOB51-launcher-without-a-node.md). |
| LED6 has a second cause, in `Boards::post`. | Real: [JOB50](bug-JOB50-launchers-took-turns.md). |
| A stalled stderr under `srun` acts as in JOB9. | No bug, by reading. Progress lines take the same queue as the bar, and a relay writes with no lock that an agent needs. |
| The fence of KN4 should hold for purges and quotas. | It does. Both pass `Pool::change`, and `every_kind_of_change_is_refused_by_its_condition` has both. |
| Ranks read the checkpoint separately, so a large batch that is published late may make them disagree. | Not reproduced, and no run was tried. By reading, nothing wrong can commit: each vote has its rank's progress, which rank 0 compares, and its commit is conditional on the checkpoint that it read. The job would end with `TeamBroken`, and `--name` carry it on. The publication must outlast the restart and the ranks' start. |
