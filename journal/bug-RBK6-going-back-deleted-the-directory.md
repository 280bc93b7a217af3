# RBK6: the documented way back from a failed upgrade deleted the directory

**Found by** an independent tester (a model).

**How it showed.** An upgrade stopped on full disks. The line under "Going back" then deleted the intact log on every voter, and put an unfinished copy in its place.

**Cause.** It deleted before it checked. Run twice, or on a node that was never upgraded, it did the same.

**Fix.** The line first tests for `directory-0.2/identity`, which the upgrade writes once the copy is whole and checked.
An upgrade that is repeated removes that file before it clears the copy, in case it is cut off again.

**Test.** `operations/test_upgrade.py::the_documented_way_back_may_be_taken_from_any_point_and_twice` runs the line from the page.

**Cost.** None.
