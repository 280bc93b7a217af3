# Who came first under a name does not say whose the dataset is

SEC21 is open. After a stranger has made `d/z`, a user with no array under `d` gets `PermissionDenied` from `open_dataset` and `export`, until they say `owners=`.
That is a cost of [SEC6](bug-SEC6-strangers-arrays.md). A fix was tried and undone, because it turned the error into a stranger's values.

**What was tried.** The directory recorded, for each prefix that had arrays, when each owner first had one there. The age of arrays would not do: a stranger can move an old one in,
and an owner replaces all of theirs. A reader took the first owner's arrays and those of their colleagues, with a warning.

**How it was broken.**

1. A stranger can come first: while a dataset is staged, or before it is restored, moved or given a group. Readers then got the stranger's arrays. So the first owner's had to have been
   written as a dataset, and the later ones not. A stranger who moved in a variable of another dataset then locked readers out as before.
2. A stranger who came first stayed first after an operator had cleared their arrays out. If they returned with a variable of a dataset, readers got that in place of the owner's plain arrays.
   So a user whose last array an operator took away lost their place.
3. The stranger could delete their array themselves, and return. That looks exactly like an owner who deletes a dataset and restores it. Readers got the stranger's values, and no mend was found.

**Why no rule can tell the two apart.** Nobody owns a prefix, so both users have the same rights under it, and either can copy all that the other's arrays show. Take any history
in which a reader should get A's arrays and not B's. B can play A's part in it, call for call, while A plays B's as ordinary work: one makes a plain array, the other writes, restores or moves a dataset.
The pool sees the same history with the uids swapped. A group that the reader shares with one of them does not help, since that one may be either. So a rule that picks the owner in one picks the stranger in the other. Only something from outside can decide: the reader's `owners=`,
an operator who moves the array, or prefixes that have owners, which would refuse writes that work today.

**Tests.** In `tests/security/test_strangers.py`, `a_stranger_locks_no_reader_out` is expected to fail. The attacks stay as tests that a reader gets an error: `a_reader_gets_*`,
`a_stranger_who_*` and `a_reader_does_not_get_*`. No released pool has the record.
