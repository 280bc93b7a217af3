# LOG2: a clean restart killed a program whose user had filled their share of the flash

**Found by** an independent tester (a model).

**How it showed.** A user with a small quota had three spilled arrays, and was idle. After a clean restart of the node, the program died of SIGBUS in the first array, which it had made while there was room.

**Cause.** The last extent of each spill stays in the node's memory, and has no flash reserved. At the stop the user's share refused it, and the handover lists only extents that are on flash.

**Fix.** A node that is stopping puts such extents on the flash that is kept for repair and drains (`spill_for_restart`). Its next process charges them to their user, who can then spill nothing more until some is freed.

**Test.** `views/test_spills_beyond_a_share.py`.

**Cost.** After a restart a user can be over their share by what the node had in memory for them. If the drive has no room at all, those bytes are still lost, loudly.
