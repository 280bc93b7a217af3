# TOL16: a variable was restored under the labels of an older copy of its pool

**Found by** an independent tester (a model).

**How it showed.** Its values read upside down.

**Cause.** A copy has the pool's id, so the backup's version was taken for one of its own.

**Fix.** A version that the pool has not reached proves nothing of its labels. Nor does one that a copy has reached by its own commits, so a backup also records a checksum of each coordinate that it lacks, and the restore compares that.
The manifest's key `labels` is optional. Earlier releases ignore it, and a backup without it is restored by the version alone.

**Tests.** `tests/restores/test_restores_into_copies.py`.

**Cost.** A backup reads the coordinates that it lacks. One gets no checksum if it cannot be read, has changed since the snapshot, or is [vast and hardly written](bug-DSF6-sparse-coordinate-had-no-checksum.md). Its variable is then restored only outside the dataset.

## What is left

An earlier backup has nothing of its labels, and the pool keeps nothing that tells its history from a copy's at an old version. Refusing all those would stop restores that are right.
The variable itself can tell: if the pool has not written it since the backup's version, and it differs from the backup, the restore is refused. That costs one read of it.
Once the copy has rewritten or deleted the variable, nothing is left to compare. The case `rewritten` is expected to fail.

**Ended** by [rights that follow ids](rights-follow-ids.md). What is said above of its being open is history.
