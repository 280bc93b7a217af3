# CON12: a commit was read before its fourth record, and then undone

**Found by** the developers or the testers of their fixes, after the review of `817c83f`; which of them was not recorded.

**How it showed.** Three of six nodes were frozen. A commit ended in `OutcomeUnknown`, and a reader saw it. After a power cut, two old disks and a late third voter, it was gone.

**Cause.** [The commit's own answer waited](bug-K7-commit-on-three-nodes.md) for a fourth record. Answers to readers did not.

**Fix** (`held_answers.rs`). The leader tells the other voters how far the log has its fourth record. For each answer the directory says which is the newest change that it shows
(`queries/shown.rs`): of the arrays that a begin opens, of a name, of a listing, of the snapshots. Any voter holds the answer until that change has its record. The answer is made first and
held afterwards, so a stream of commits cannot starve it. Maps need no wait, since they are asked for at a version that a begin gave. The error of a request for locks is held too, since it may say
that an array is gone. So is [garbage](bug-CON16-garbage-before-the-fourth-record.md).

After 1 s the caller is told to ask again. Begins on other arrays that came in the same question are answered then. Holding every read would have been simpler, but would close a pool that has lost three nodes to all readers.

**Cost.** A read that meets a commit to its array waits as long as that commit's end call: for the fourth sync, or about 50 ms while two voters lag. While commits cannot be confirmed, an array
with such a commit, and a listing that has it, give `Unavailable`. Its snapshots, other arrays and `status` still answer. Raft's messages have one more number, so the nodes' protocol is 4.

**Tests.** `a_commit_that_was_read_but_never_confirmed_is_not_undone`, `only_what_three_nodes_alone_have_recorded_waits_to_be_read_on_any_voter`,
`a_writer_is_not_told_of_a_deletion_that_three_nodes_alone_have_recorded`.
