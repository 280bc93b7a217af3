# SHR5: a reader who polled `latest` stopped the owner's writes

**Found** by an independent tester (a model). After about 19 steps they raised `NoSpace`.

**Cause.** The server bounded versions and their metadata, but not the flash that they keep.

**Fix.** Once its user's old versions exceed the free flash or their quota, a new version must take an idle one's place, or `latest` gives 503.

**Cost.** A `status` call for each new version beyond the second.

**Test.** `serving/test_owners_room.py`.
