# DIR18: a late repeat was told a later version than its own

**Found by** the developers or the testers of their fixes, after the review of `817c83f`; which of them was not recorded.

**How it showed.** A commit whose answer was lost was sent again after its node had made 3,000 others. Its `committed_version` was then that of the repeat. A read at that version showed later
writes, a wait for changes since then missed them, and the view's own bytes were not pinned.

**Cause.** The directory keeps a node's last 2,048 answers, and made up any older one from its present version. Only appends got `OutcomeUnknown`.

**Fix.** Every such commit gets `OutcomeUnknown`, and `outcome` says that it committed. A batch hears of its end from a repeat even without a fault, so each voter also keeps the versions of the pool's last 4,096 batches, in memory alone.
A part's `staged_version` could still be that of such a repeat: [DIR20](bug-DIR20-a-parts-late-repeat.md).

**Cost.** 128 KiB on each voter. A caller whose answer is lost for that long must ask for the outcome. Nothing that is saved has changed.

**Tests.** `a_repeated_commit_is_never_told_a_later_version_than_its_own` and `a_batch_is_never_told_a_later_version_than_its_own`.
