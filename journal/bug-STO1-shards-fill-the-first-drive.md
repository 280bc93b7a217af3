# STO1: shards filled the first drive, and the whole pool stopped

**Found by** an independent tester (a model), on `bfc7fe74`.

**How it showed.** Each node had a small first drive and a large second one. Plain writes filled the first ones while the flash was 0.2% full. When the directory then grew, every
voter got ENOSPC on its log. All calls raised `Unavailable`, deletes too, and a restart did not help.

**Cause.** Shards left 32 MiB and a hundredth free, whatever the directory might grow to. Only memory bounded the directory.

**Fix.** [The replica has its room](room-for-the-replica.md) on the first drive, which shards leave free, and a node offers no larger a directory than fits in it (`node/replica_room.rs`).

**Test.** `faults/test_drives.py::shards_leave_the_directory_its_room_on_a_small_first_drive`.

**Cost.** A node with little flash for its memory, or a small first drive, lowers the bound on the directory for the whole pool. Shards that an earlier release put in the room stay there until they are deleted or drained.
