# AVT7: an array with every other column written is slow to archive and to keep (open)

**Found by** an independent tester (a model). For 256 KiB, `archive` took 13 s and `stage --keep` 32 s.

**Cause.** Since holes stay holes, each written element is an entry of the map, and `stage --keep` also made a box of each.

**Done.** Evenly spaced positions share a strided box. That took `stage --keep` to 12 s, on five stand-ins of a very busy machine; the 32 s are from another run.

**What remains.** Both cost the nodes about 0.2 ms of processor time for each entry. A profile has mostly copying and page faults on their data threads, and little of the directory. The source of those was not found.

**Tests.** `archives/test_last_copies.py::avt7_stage_keep_does_not_take_a_box_for_each_hole`, and `::alternating_holes_are_archived_about_as_fast_as_a_full_array`, which is expected to fail.
