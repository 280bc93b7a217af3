# USR13: flash that was set aside ahead of need left none for a small write

**Found by** the control case of USR9's test, after the fix of [STO1](bug-STO1-shards-fill-the-first-drive.md).

**How it showed.** Six stand-ins with `--flash 128MiB` shared a file system of 1 GiB. After one user had filled their share, a second user's 24 bytes got `NoSpace` in about a third of the runs.

**Cause.** A store allocates flash for large shards ahead of need, half as much again as it holds, and one such step could take all that the file system had left for shards. Small shards have slabs of their own, and
cannot use it. Nodes that held 106 MiB had allocated up to 131. The last release has the same rule, but passed: it kept 33 MiB free, and over 90 were left. The replica's room raised that floor to 143 MiB, which the steps reached.

**Fix.** A step takes what its shard needs, or up to a sixteenth of what is left. A smaller room for the replica would only have moved the floor.

**Tests.** `flash::large_shards_that_nearly_fill_the_file_system_leave_the_rest_to_small_ones`, and the control case of `limits/test_limits_by_default.py::one_user_leaves_flash_for_the_next`, which is unchanged.

**Cost.** In the last GiB of a drive, a store allocates more often, in smaller steps.
