# SEC24: millions of pins unseated the leader

**Found by** the developers or the testers of their fixes, after the review of `817c83f`; which of them was not recorded.

**How it showed.** Once, with 5.5 million open reads of one user on 15 nodes, and then one overwrite: nine elections in 30 s. That takes 16 GB, and was not run again.

**Cause.** By reading: a collection's log entry named every pin on a version that had been replaced, and each read pins the pool's version of its moment.

**Fix.** It names one pin for each array, epoch and user. The others keep nothing more. So the entry grows with the old versions that are kept, for which their users pay, and not with the reads.

**Cost.** None. Heartbeats still carry every pin, up to about 400,000 for a user on a large node, and the leader still looks at each.

**Test.** `a_collection_names_one_pin_for_each_epoch_and_user`.
