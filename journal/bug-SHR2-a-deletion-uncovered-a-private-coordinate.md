# SHR2: a colleague's `rm` made the server give out a private coordinate

**Found** by an independent tester (a model). He deleted the served group's own `station`, so it inherited the one of mode 600 from above. An export had it too.

**Cause.** The check asked who may change the naming array and who had moved something. A deletion leaves no record.

**Fix.** The server lends by modes: see [lending-by-modes](lending-by-modes.md).

**Cost.** A variable that is less open than its group is no longer served with it. An export of an open variable with a private coordinate must name both.

**Test.** `serving/test_reach.py::test_a_deletion_uncovers_no_private_coordinate`, `security/test_marks.py`.
