# STR5: a snapshot had later names on earlier bytes

**Found by** an independent tester (a model), at `bfc7fe74`.

**How it showed.** Beside programs that fill `next` and rename it to `latest`, snapshots and backups had the unfinished draft as `latest`.

**Cause.** When names kept changing, a snapshot took each array's name from the begin that pinned it, where it is the present one.

**Fix.** Names come only from the listing, whose version is the one that is pinned. See [pinning a tree](pinning-a-tree.md).

**Test.** `groups/test_pins.py::test_a_draft_never_has_the_name_that_it_got_later` and `test_nothing_that_changes_after_the_listing_is_seen`.

**Cost.** Both protocols change.
