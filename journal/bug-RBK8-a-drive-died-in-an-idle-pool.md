# RBK8: a drive that died in an idle pool counted as copies for five minutes

**Found by** an independent tester (a model).

**How it showed.** A drive gave `EIO` for everything while no program ran. `status` said `healthy`, and two more losses a minute later lost confirmed data.

**Cause.** A drive was probed only once a call had failed or been slow. In an idle pool the first call was the scrub's.

**Fix.** Every 5 s the store reads one page of each drive that has shards, past the page cache (`File::ping`). If that fails or takes 3 s, it probes the drive, which then fails as any other does.

**Test.** `engine::a_drive_that_dies_in_an_idle_pool_is_repaired`.

**Cost.** A read of 4 KiB for each drive every 5 s, which `flash_read_bytes` leaves out. It causes no wear. A dead drive still counts for up to about 12 s.
A drive with no shards, as on a node that only keeps the directory, is found dead at its next write.
