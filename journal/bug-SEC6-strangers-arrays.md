# SEC6: a stranger's array changed a dataset's values, or locked its owner out

**Found by** the independent review of `817c83f`.

**How it showed.** A planted coordinate made `sel(depth=0)` give another level, and a planted `bounds` made numbers into dates. One closed array made `open_dataset` and `mode="w"` raise.

**Cause.** A dataset was whatever lay under its name.

| Option | Why not |
|---|---|
| The directory refuses names under another's prefix | It refuses `results/bob` beside `results/alice`, and whoever comes first could close a prefix to all. |
| The oldest array decides | A stranger can come first, while a dataset is still staged. |
| Raise on every mix | Anyone could lock an owner out. |
| **Start from the caller's own arrays** | |

**Fix.** `_owners.py` follows trust from the caller's arrays, and never asks a stranger's. [security.md](../docs/security.md#permissions) has the rule. A colleague's
new variable may be closed to the group by their umask, so it records whose dataset it `joins`. A reader with no array there cannot tell two owners apart, since either can copy all that the other shows, and gets an error.

Four gaps were closed afterwards. An ordinary user's restore made a stranger's array their own, and so trusted, if it came from a backup or the user had no array there. A colleague
who added a group joined every owner with whom they had some group in common, which let a stranger in. An operator's new variable joined nobody, and so split a dataset of
colleagues. And `truncate` left strangers' arrays longer without a warning.

**Tests.** `security/test_strangers.py`, and `test_another_users_array_does_not_*` in `security/test_security.py`.

**Cost.** Two keys in a variable's layout, and a few more listings for each write. A stranger can still make *third* users pass `owners=`, until an operator moves the array. Users who cannot
write each other's arrays no longer open them as one dataset without `owners=`. `mode="a"` refuses to add to a group that the caller may not write.
The first of these costs is the open bug SEC21, whose fix was [tried and undone](who-came-first.md). [DS39](bug-DS39-colleague-of-a-closed-dataset.md) keeps a colleague's variable in a dataset that is made read-only.
