# DIR23: an open reader got the fill value for committed bytes

**How it showed.** An array had an overlay, and its owner was near their share of the directory. One tile was rewritten twice. A reader that had begun between the two got the fill value there, with no error and no fault: 5 times in 30.

**Found by** an independent tester of the core.

**Cause.** A commit that needs a merge goes on in the same log entry if the merge runs out of room. By then some of the overlay may have been merged, and the commit replaces that. So two entries of the map had one start, one size and one birth, which are the key of a retired entry. When the second died it took the place of the first, and a collection whose horizon had passed only the first death freed it. The first one's series was never freed.

**Fix.** It is in `Retired`, and so holds for any command that maps bytes and replaces them in one log entry. Two entries can share a key only if the first died at its birth, and no version has such an *unseen* entry.

- An unseen entry is freed before another is retired under its key, be they runs or tiles.
- Its turn in a collection frees nothing else.
- One that was retired in bulk is not put under its key at all.
- A collection never frees an entry that died beyond its horizon.

The second and the last also protect what an older snapshot or log has left. Entries of formats 3 to 5 replay as they did, since a byte of memory may decide a later commit.

**Not chosen.** Freeing an unseen entry at once could free a series that the same log entry is about to map elsewhere. Sending the commit again after each partial merge would mend one command, and no old snapshot.

**Tests.** `collection_spares_what_a_commit_wrote_over_its_own_merge` in `directory/tests/directory/overlays.rs`, and the test in `directory/src/arrays/map.rs`, for runs, tiles and bulks. Both cross from format 5 at each step. Two comparisons with a plain vector in `overlays.rs` now collect at older horizons too, and read every version from there on.

**Cost.** Two more lookups when an entry is retired, and when it is collected. A series that format 5 has leaked in this way keeps its flash.
