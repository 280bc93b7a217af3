# DIR17: a part could see an array without its batch's writes

**Found by** the developers or the testers of their fixes, after the review of `817c83f`; which of them was not recorded.

**How it showed.** A part got its lock, and its node lost its lease before it had asked for its ranges. Other parts went on, and that version of what the batch had staged was collected.
The part then read the array as it was before the batch. Its commit was refused, so nothing wrong was stored.

**Cause.** A begin took a staging array that lacks the version for one that had not been made by then.

**Fix.** It tells them apart by when the staging array was made. A collected version gives `Unavailable`, and the node takes its locks anew.

**Cost.** None.

**Test.** `a_part_that_has_lost_its_version_is_not_shown_the_array_without_its_batch`.
