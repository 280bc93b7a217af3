# Restores that a limit still refuses, and two leads about operators' commands

Quotas and shares are checked as a log entry is applied. Changing those checks changes how a log replays, so it needs the next `Rules`, and so a new format.

| Bug | What was tried | What it needs |
|---|---|---|
| BAK3: `--overwrite` needs quota for both | A batch that clears the old array and fills the hidden copy, since a batch is credited with what it replaces. It was refused at 30.5 MiB used for an array of 11.4 MiB: the staged clearing is charged too. | The overdraft that restores from snapshots have, for written bytes. |
| TOL11: a user over their quota cannot restore a snapshot | Only read. `needs_overdraft` stops at twice the quota. A plain commit that adds nothing passes, but a large one is staged, and is then refused. | A bound of twice the larger of the quota and the visible arrays. |
| BAK10: no room for the operator's snapshot | Only read. Users who hold little are assured room that `kept_for_backup_bytes` does not allow for, which is the likely cause. Refusing them sooner would break that promise. | A higher `Level` for an operator's first snapshot. |
| KN29: one user stops `ls` or a restore of the whole pool | Only read. Both are promised to be whole or to raise, and each error names the cause. | A listing and a restore that say what they left out. No format is in the way. |

## Leads

| Lead | Finding |
|---|---|
| A drain of a node that was just killed waits for over 100 s | With a reader on it, a killed follower was retired in 1.3 s, and a killed leader in 76 s. The command says that it waits for programs to come back, and names `--force`. The runbook has that wait. |
| Stopping a voter just after a cold start makes the pool ask for `resume --lost` | Not reproduced in six starts of five stand-ins, with the leader or a follower stopped as `up` returned. The next commit took at most 0.3 s. A stop before that moment was not tried. |
| 0.2's `checkpoint` rejects a configuration that this release's `up` has written | From reading, true of `repair_grace_s` and `flash_share`. Nothing is lost, and the page on upgrading now says to take those lines out. |
