# SEC21: a stranger's array locked other readers out of a dataset

**How it showed.** After a stranger had made `d/z`, a user with no array under `d` got `PermissionDenied` from `open_dataset` and `export`.

**Cause.** Either owner can copy all that the other shows, so nothing told a reader [whose the dataset was](bug-SEC6-strangers-arrays.md).

**Fix.** The directory records, for each prefix that has arrays, when each owner first had one there (`seniority.rs`). The age of arrays would not do: a stranger can move an old one
in, and an owner replaces all of theirs. A record lasts until the prefix is empty, and passes on with `chown`. A reader takes the first owner and those whom that one trusts, with a warning.

It is still an error if those do not trust each other, if the name is a folder of several datasets, if the record is newer than the snapshot that is read, or if two strangers came at once.
They did if an operator moved them together, or if both were there in format 4. Prefixes of more than eight parts have no record.

**Coming first is not enough.** A stranger can do so while a dataset is staged, or before it is restored, moved or given a group, and readers then got the stranger's arrays.
So the first owner's must have been written as a dataset, and the later ones must not. Otherwise it is the old error. That leaves SEC34 open: a stranger who brings a variable of a
dataset still locks readers out. Whatever an owner may do after a stranger, a stranger may do after an owner, so only refusing the owner's write would tell them apart.

**Tests.** In `tests/regressions/test_strangers.py`, `a_stranger_locks_no_reader_out` and the two after it, `a_stranger_who_c*` and `a_reader_does_not_get_*`. `lengths.rs` replays format 4.

**Cost.** Raft snapshots have one more field, and both protocols one more question. A record takes about 150 bytes, which only the fixed charge for an array covers.
Whoever makes plain arrays inside another user's dataset is a stranger there, although they may not have known of it.

**A gap.** A stranger who came first stayed senior after an operator had cleared their arrays out, and if they returned with a variable of a dataset, readers got that in place of the owner's plain arrays. A record now counts each owner's arrays. One whose last an operator
takes away is only as senior as the next, so readers get an error, as they do if an operator deletes a whole dataset beside a stranger's array and restores it (`a_stranger_who_has_gone_*`).
A stranger who leaves unasked and returns looks exactly like an owner who deletes a dataset and restores it, and stays senior. That is SEC37, which is open. Only `create` writes beside an earlier stranger unwarned.
