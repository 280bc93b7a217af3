# REC28: an append overtook a large batch that depended on the length

**Found by** an independent tester (a model).

**How it showed.** Two batches each appended the other array's last value plus one. Both committed, and both appended 1.

**Cause.** A batch's lengths are checked when it starts to be published. A large one gets its version many entries later, and only the arrays that it writes were held still until then.

**Fix.** Appends and truncations wait while a batch that depends on that length is being published (`is_length_held`). A batch also waits to start while such an array is being published by another.

**Test.** `transactions/test_lengths_in_batches.py`, and with no race `directory::lengths::a_length_on_which_a_batch_depends_holds_until_the_batch_has_its_version`.

**Cost.** Those appends wait as commits to the arrays that the batch writes already do.
