# LDR2: parts that kept coming starved a batch's end

**Found by** an independent tester (a model), in [REC30's first fix](bug-REC30-a-batch-ended-beside-its-append.md).

**How it showed.** Workers staged parts until the batch was gone, and its opener ended it on a timer. The end took up to 4 s in a healthy pool. With slower disks it was `Refused`, and every part was dropped.

**Cause.** The end was answered `Busy` while any part was on its way, and nothing kept new parts out.

**Fix.** The leader keeps the end, answers later parts `Busy`, and goes on with the end once the earlier ones have been applied (`Leadership::submit_held_ends`).

**Test.** `engine::parts_that_keep_coming_do_not_hold_up_a_batchs_end`.
