# DS26: A Zarr export onto a full disk hid its error, and left its folder

**Found by** the developers or the testers of their fixes, after the review of `817c83f`; which of them was not recorded.

**Seen.** It failed with "Directory not empty", and the hidden folder stayed.

**Cause.** After one chunk fails, Zarr writes the others in its own thread, which makes their folders again.

**Fix.** The export's store waits for the writes that have begun, and turns down the rest, before the folder is removed.

**Tests.** `test_files.py`: `a_zarr_export_onto_a_full_disk_*`.

**Cost.** None.
