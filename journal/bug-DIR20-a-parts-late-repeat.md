# DIR20: a part that had been overwritten could seem to have won

**Found by** a developer, who went back to what [DIR18's fix](bug-DIR18-a-late-repeat.md) had left.

**How it showed.** A part was staged, and its answer was lost. Another part overwrote it. The first was sent again after its node had made 3,000 commits, and got the later `staged_version` of the two.
That says which of two parts wins, so it was a wrong answer. The part's view was also pinned at a version that no longer had its bytes. No write was lost: a repeat changes nothing, and the batch had the second part's bytes.

**Cause.** That of DIR18.

**Fix.** Such a part gets `OutcomeUnknown`, as a commit does (`decide_exactly`). `outcome` says that it committed.

**Cost.** A part whose answer is lost for that long must ask for the outcome. Nothing that is saved has changed.

**Test.** `directory::a_part_is_never_told_a_later_version_than_its_own`.
