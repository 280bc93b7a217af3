# CON10: two recovery polls could lead to two leaders in one term

**Found by** the developers or the testers of their fixes, after the review of `817c83f`; which of them was not recorded.

**How it showed.** A voter ended its poll in term 2 + 16, stood in 19, got X's vote, and froze. X's disk went back. X and two others polled, heard of term 2 alone, and elected a leader in 19.
A late request for a vote then reached the fifth voter, and the first candidate won 19 too. Simulated: 8 of 8 seeds. Raft takes two entries of one term and index to be the same, so the voters' logs could have differed unnoticed.

**Cause.** The margin of 16 assumed that a silent candidate is only a few terms ahead. One that has held a poll is exactly 16 ahead, and a pre-vote left no trace on those who gave it.

**Fix.** A voter that is asked for a pre-vote first moves to the candidate's present term, and answers once that is on flash (`RaftNode::step`). So nobody stands in a term until a majority has the one
before on flash. With two faults, one of that majority is heard by any later poll, which therefore goes beyond the candidate's term.
The [promises](bug-CON4-polls-that-bind.md) of a poll also go to the non-voters, who report them while they run.

**What is left.** If all three that hold a term are at fault at once, one with an old disk and two silent, no voter that answers knows of it. That is a third fault, and it looks exactly like a restart with two nodes dead.
The same three faults can hide a commit in a pool of five, which is CON11, and open.

**Cost.** A pre-vote may wait for one sync, if the voter's term was behind.

**Tests.** `two_recovery_polls_never_lead_to_two_leaders_in_one_term`; `a_pre_vote_is_given_only_from_the_term_before_and_once_that_is_on_flash`.
