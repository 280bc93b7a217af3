# ARK11 and ARK8: a node made the pool's folder in whatever lay at the archive's path

**How it showed.** ARK11: a node with an empty disk started while the archive was not mounted. It took the mount point for the archive, wrote a store there, and freed the flash.
ARK8: a user who made `.saltpan-POOL` before the first archiving blocked all archiving.

**Cause.** Each node believed in the first folder that it saw, and made the private folder there when it first needed it. [last-copies](last-copies.md) has the options of that time.

| Option | Against |
|---|---|
| The directory records the first folder that any node writes to | The first archiving can still go to a mount point. |
| A new command that makes the folder | It would do what `mkdir -m 700` does. |
| **No node makes the private folder** | One step more for the operator of real machines. The refusal gives the command. |

**Fix.** The private folder is the mark of the archive, and every write and deletion goes through it. The nodes' notes of inodes are gone.
For stand-ins, `saltpan up` makes it when `--archive` names a folder for the first time, and not at a later start, which may be a script's at boot.
So the name is taken when the archive is set up, and a user who was earlier makes that step fail, in front of the operator.

**Tests.** `archives/test_last_copies.py::ark11_a_node_that_has_only_seen_the_mount_point_archives_nothing` and `::ark8_a_user_cannot_block_archiving_by_taking_the_private_name`.
