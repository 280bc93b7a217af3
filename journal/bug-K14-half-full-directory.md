# K14: a short pause killed readers while the directory was over half full

**Found by** an independent tester, with the record checker.

**How it showed.** A node was paused for 6 s in a pool whose arrays were in very many pieces. Its readers died of SIGBUS, although no commit had lacked anything.

**Cause.** [K4](bug-K4-pause-kills-programs.md) gave up a silent node's versions on a guess that room might run out: the directory half full, or the flash 7/8 full.

**Fix.** It goes by refusals. When a commit, a part, a publication or a catalog change finds no room, the directory works out its shares again as if the kept versions were gone. If that
lifts a limit, the command is told to wait, also where it would have been refused at once, and the leader hears of it. After 2 s of that it logs the release. A commit waits for 8 s.

**Cost.** Such a commit stalls for over 2 s. The kept versions are charged together with those that root's readers keep, and with those that a snapshot keeps too, so a release may free less than was reckoned.
That was [K16](bug-K16-release-that-frees-nothing.md).
Entries that format 4 logged are replayed by the old rule.

**Tests.** In `directory/tests/directory/lapses.rs`: `a_short_pause_keeps_a_readers_version_in_a_directory_that_is_over_half_full`,
`a_full_directory_gives_up_kept_versions_only_for_a_commit_that_needs_their_memory` and `a_commit_over_its_share_of_flash_waits_for_the_kept_versions_to_go`.
