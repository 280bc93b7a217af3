# REC18: after a rebuild, a batch that committed was said to have been given up

**Found by** the simulation, with seed 41007238 at `f799dc8`. It was not shown on real nodes.

**How it showed.** Three voters were lost while a batch was being published. After the rebuild its writes were visible, but `outcome` raised `NotFound`, as for a transaction that was given up. A job that ran it again would double its appends.

**Cause.** A rebuild forgets every transaction that is undecided, since the lost voters may have committed it. A batch that is half published is undecided too, but goes on to commit.

**Fix.** The rebuild keeps the outcomes of those batches (`Directory::forget_uncertain_outcomes`).

**Test.** `a_rebuild_does_not_deny_a_batch_that_it_goes_on_to_publish`. The seed passes with the fix applied to that commit.

**Cost.** None.
