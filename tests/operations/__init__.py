"""Running a pool: the command, status, drains, keys, deployment and upgrades."""
