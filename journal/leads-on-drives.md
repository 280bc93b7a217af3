# Leads on drives and the drain hook

Followed by a developer (a model), from the [testers' list](testers.md).

| Lead | Finding |
|---|---|
| `Drives::check` may advise a stale replica once the newer first drive has been emptied. | It does, and that is safe. In a pool of five, a node ran without its first drive while an array was overwritten. Its second was then emptied, and the advice was followed. It read the new values, also with two other nodes killed. An old replica catches up before it votes. |
| `lacks_holders` does not see a failed drive on a holder that stays up. | From reading: true, but `status` is not `healthy` while a drive has failed. Replacing the drive restarts the node, and `lacks_holders` sees that. A commit is told of the shards that were reported missing. A drive that recovers by itself under an open write was not tried. |
| No alert covers `flash_drives_failed`. | True. `SaltpanDriveFailed` now does, and `alerts.test.yml` sets it off. |
| If Slurm's prolog cannot cancel a drain, the hook may take Slurm's resulting drain for an operator's. | From reading: it does, as with any drain of Slurm's. The node's data stays moved away until the machine is resumed, and nothing is lost. |
