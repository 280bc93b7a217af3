# COR22: a hung drive stopped the scrub of its node's other drives

**Found by** an independent tester (a model), by reading.

**How it showed.** In simulation, one of a node's two drives hung. No pass of the scrub ended after that, so damage on the sound drive would have stayed unfound.

**Cause.** The scrub waited for each read without end.

**Fix.** It waits only while the shard counts as a copy. The store quarantines a hung drive's shards after a minute, and tries those again by itself.

**Test.** `engine::the_scrub_of_a_sound_drive_goes_on_beside_a_hung_one`.

**Cost.** None.
