# Forty users who swept an array on one node got it killed

**Found by** an independent tester (a model), as LIM6.

**How it showed.** Forty users each summed one array of 64 MiB through views, with eight threads. The node lent over 200 MiB of its 256, and was killed.

**Cause.** A user who held less than a sixteenth of the node's memory always got another slot, so from sixteen users on nothing bounded the sum. A total alone kept the node alive, but failed 23 of the 40 programs, and that showed a second cause: when the room did not divide evenly, *each* user was allowed the whole remainder. So each had an allowance of 16 slots, where the share was 2, and gave none back.

**Fix.** The remainder is shared too. Slots have a total over all users (`MappingLimit::total_bytes`). A user who has one slot is promised four, with which any instruction can go on; otherwise the users could take the total between them, and all wait for one more. A newcomer comes before those who would grow.

**Cost.** A user for whom no four slots are left waits for up to two minutes, and then gets `Unavailable`. On 256 MiB that is beyond about 48 users with views in use at once.

**Tests.** `slots::tests::no_number_of_users_passes_the_total_and_each_who_has_a_slot_can_make_progress`, and `budget::users_get_no_more_than_the_room_together_but_for_their_least`.
