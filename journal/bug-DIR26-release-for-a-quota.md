# DIR26: a silent node's versions were given up for a commit that was over its quota

**Found by** an independent tester, who was looking into the deaths in the record checker's seed 9808.

**How it showed.** A node was paused. A user who was at their share of the directory's memory wrote beyond their quota. That raised `NoSpace` after 2 s, and another user's reader on the paused node died of SIGBUS.

**Cause.** [K14](bug-K14-half-full-directory.md) has any refused change wait if a release would lift one of its user's limits. It did not ask whether the quota had refused it, which is not among those.

**Fix.** A refusal for a quota stands, and the leader hears of no shortage. Entries of formats 3 to 5 replay as they did. [DIR27](bug-DIR27-release-of-too-little-memory.md) was the rest.

**Tests.** `nothing_is_given_up_for_a_commit_that_is_over_its_quota_too` in `directory/tests/directory/lapses.rs`, and the case `quota` of
`test_a_change_that_is_refused_in_any_case_takes_no_directory_memory_from_a_paused_node`.

**Cost.** Dead bytes that a silent node's versions strand count against a quota. A release for another limit could free those by the way, and no longer does.
