# DIR28: a view lost its bytes if a record of its end call landed unanswered

**Found by** an independent tester of the core, with real processes.

**How it showed.** A writer's node was paused for 12 s between sending a record and its answer. The pool was then healthy, and reading the kept view gave SIGBUS. It took one of these:

- The commit raised `OutcomeUnknown`, had happened, and was overwritten.
- It was a part, and its batch aborted.
- It was too large for one record, and was refused after its first had been staged.

A forked child's view died in the same way, with no fault in the pool, if its parent was killed in the end call. No committed byte was lost.

**Cause.** Once a record lands, the directory lists its extents, and only a pin keeps them. The node took that pin only on an answer. If the call failed or was dropped, it let go of its low
watermark, and a dropped call also let go of the records that it had staged.

**Fix.** However an end call ends, the pins on its staged records go to the transaction, which shares them with its forks. If a record may have landed unpinned, a task keeps the low watermark,
gets the directory's last word, asks what to pin (`Query::Landed`), and only then lets the watermark go. It also ends when no view is left.

**Cost.** One new question between nodes. Nothing that is saved has changed. Such an end call logs one more entry, and holds up collection until its node reaches the directory.
If the directory has [forgotten the commit's version](bug-DIR18-a-late-repeat.md) by then, the view keeps every version that its arrays have had between the end call and that question.

**Tests.** `engine::a_view_outlasts_a_commit_whose_outcome_was_unknown` and the three beside it, `directory::a_node_is_told_what_to_pin_for_a_commit_even_if_its_answer_is_forgotten`,
`views/test_open_views.py::a_childs_view_outlasts_a_parent_that_is_killed_in_its_end_call`.
