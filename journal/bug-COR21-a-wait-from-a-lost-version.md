# COR21: a wait from a version that a rebuild lacked saw no change

**Found by** a developer (a model), as a sibling of [REC26](bug-REC26-a-snapshot-changed-at-a-rebuild.md).

**How it showed.** A reader saw a commit that a rebuild then lacked, so the range had its older bytes again. The directory told a wait from that reader's version that nothing had changed. It was shown on the directory alone.

**Cause.** Begins asked whether a rebuild had skipped their version, and waits did not.

**Fix.** Both ask `is_uncertain`. The wait raises `NotFound` with the reason `"forgotten"`, on which a program reads the range again.

**Test.** `directory::a_wait_from_a_commit_that_a_rebuild_lacks_is_not_told_that_nothing_has_changed`.

**Cost.** It is raised for a range that did not change, too. The directory cannot know what the missing commits wrote.
