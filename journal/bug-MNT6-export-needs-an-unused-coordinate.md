# MNT6: an export was refused for a closed coordinate that it does not use

**Found by** an independent tester (a model).

**How it showed.** A subgroup's export raised `PermissionDenied` for a private `time` above it, of another length.

**Cause.** Coordinates of any length were pinned, since a listing's lengths may be newer than its version.

**Fix.** If one of those is closed, the listed lengths decide.

**Test.** `transfer/test_closed_coordinates.py`.
