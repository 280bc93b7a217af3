# DS71: a restore replaced a sound array with a lost one

**Found by** an independent tester of the operator's tools.

**How it showed.** After three losses, `restore --snapshot` succeeded, and reads then raised `RangeLost`. The array that it had deleted was sound.

**Cause.** A restore shares the snapshot's flash, and never looked for losses.

**Fix.** It begins a read of each copy that is to replace an array, and raises `RangeLost` before it changes anything.

**Tests.** `tests/restores/test_restores.py`: `a_restore_of_lost_bytes_*`.

**Cost.** Two more round trips for each array. What is left of such a snapshot needs `--to`. Scratch arrays are [an exception](bug-DS89-lost-scratch-stops-a-restore.md).
