# Needless refusals

K11 is three cases of `NoSpace` in a pool that had the room. Here is the first round of fixes, and [its entry](bug-K11-needless-no-space.md) has the rest.

**Appends.** Each day kept a series of 800 bytes for ever, so on nodes of 64 MiB day 13,657 was refused. Once an owner has no room for as much again as they hold, the leader now has
four or more short series that lie side by side rewritten as one, of up to 4 MiB. That costs one more write of those bytes. It leaves an array alone while a snapshot or a reader
keeps an old version, since that would only double its flash. Test: `test_days_that_are_appended_one_by_one_do_not_fill_the_directory`.

**Backward sweeps.** Each block was an entry of the map. An extent cannot be reordered once it has taken bytes, since readers and caches name them by their offsets. So when a range
has more such blocks than two thirds of a user's share of the directory would hold, its node writes them again in ascending order, one for each new block, as it does for [sparse extents](bug-K2-rewriting-in-place.md).
From 21 GiB on, with nodes of 64 MiB, such a sweep reads its bytes back and writes them twice. That bound was for each range, so many ranks together could still fill the directory.
Tests: `test_a_sweep_commits_in_either_direction` and `test_rows_that_are_put_in_order_keep_their_values`.

**A batch on a tight pool** stayed open at first: `test_the_mix_of_requests_with_its_first_numbers`. We thought that its batch only had to let compaction go first. But with a pause of 5 s
before every batch it fails just the same. At that point an array of 34 MiB takes 146 MiB of flash: its small tiles are three copies each, and up to half of each extent is dead, which
compaction leaves alone. The fullest node is then 4 MiB from the users' limit. A fix has to rewrite such windows well before the flash is short, since that takes as much room as the batch does.
