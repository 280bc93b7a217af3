# DIR40: a transaction that waited for a batch held up each of its parts for twice as long as the last

**Found by** the simulation's seeds from 6,500,000 on, in which ten ranks take a step as one batch while other programs want the same bytes. 24 of the first 60 did not end in 90 s.
Joint locks were new, and were suspected first. Without them, 7 of 20 failed alike.

**How it showed.** Somebody asks for bytes of which a batch has staged some. The batch's later parts queue behind that request, and may pass it after a second. But the second part
waited 2 s, the third 4 s, and so on. A step of more than a dozen ranks never ended.

**Cause.** The delay doubles with each round, and a round lasts while the holder that blocked the waiter still holds. That holder was looked up as a transaction with a lock request,
which a batch is not. So each round was over as soon as it began.

**Fix.** The holder of a part's locks is its batch, and the round lasts while the batch holds or wants any.

**Test.** `the_parts_of_a_batch_pass_one_who_waits_for_it_in_one_round`.
