# Four leads on drives and restarts

Each came from an independent tester (a model), by reading.

| Lead | Finding | Test |
|---|---|---|
| `doctor` may pass a dead XFS drive. | True. It looked for the nearest folder that exists, and took any error for "not made yet", so it timed a write on the file system above. Only a missing or closed folder is passed over now. | `faults/test_drives.py::test_doctor_does_not_judge_a_drive_that_gives_errors_by_the_file_system_above`, with a loop of links in the place of XFS |
| An unmounted drive's folder is made again on the root file system. | True, if the node may write there. After one mistake in every machine's `fstab`, new commits would have gone there, and been hidden by the mount that mends it. The node now records each further drive's mount point, and starts without one that is elsewhere and has no mark. | `faults/test_drives.py::test_a_drive_that_is_not_mounted_gets_no_folder_on_the_file_system_above` |
| A node whose drives have all failed counts as capacity. | True of `status`, the metrics and an import's estimate, which now get 0. Drains and writers left it out already. Users' shares still count it, as they count a node that is down, and a write that does not fit gets `NoSpace` from its holders. | `faults/test_drain_beside_a_dead_drive.py` |
| A clean restart may lose a written view's last bytes if the flash is full (the rest of LOG2). | True, and loud: the program is told which bytes, and gets SIGBUS. The transaction could not commit anyway, so nothing that was saved is lost. | `views/test_spills_beyond_a_share.py::test_written_bytes_that_no_flash_takes_at_a_clean_stop_are_kept_or_lost_loudly` |

An unmounted *first* drive takes the record with it, and is to the node an emptied disk. The pool survives two of those, and waits if there are more. The shipped unit requires that mount.
Reading `/etc/fstab` would cover it, but not drives that units or scripts mount.

Keeping the stranded bytes in the handover's file was not built. They can be four thirds of the outbox, encoding copies them inside the memory cap, and a file that does not fit loses every program's views.
