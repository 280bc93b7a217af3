# A dataset is a group: the Python side

**Problem.** A dataset was a prefix of names. Its global attributes were copied into every variable under `_SALTPAN`, and each reader worked out from modes, notes
and the system's database whose arrays belonged to it. That took 727 lines in `_owners.py` and `_group_attrs.py`, and still left DS47, DS121, DS139 and SEC21,
each with an entry that explains why no rule could close it. With groups in the directory, both files go. This entry has the choices that were left to Python.

## Closed

| Bug | Why it cannot happen |
|---|---|
| SEC21, a stranger's array locks readers out | The directory refuses the stranger's array. |
| DS47, a colleague's array is left out | Membership is checked once, when the array is added. Readers take every child. |
| DS121, copying attributes renames the axes | The axes' names are a field. Setting `_ARRAY_DIMENSIONS` raises, since it would otherwise do nothing in silence. |
| DS139, a copy speaks for its group | An array carries nothing for its group. |

## The permissions of a new variable

Users close a dataset by `chmod` on its arrays, as the guide has always said, and a group's mode does not guard values.

| Option | Result |
|---|---|
| Only inherit from the group | The simplest, and the first plan. A dataset whose arrays were closed to 600 in a group of 755 gets its next variable at 644. With umask 002 every group counts as shared, so it gets 664. Both leak where the last release did not. |
| Only copy from the other variables, as before | No leak. But after `group.chmod(0o775)` a colleague's variable comes out as 644, though `create` gives it 664. |
| **Inherit if there are no variables, or if the group is shared and none is more closed than it; else copy** | Chosen. The copy is a pure function, `_access.like`, whose result is an edit in the same commit. It used to be up to four calls for each array. |

## Replacing a dataset

`mode="w"` could swap the hidden tree for the live one, in one edit. But the group would be a new one: its handles and locks would break, and a colleague could not
do it at all at the top, which is sticky. So the groups that both have stay, with their permissions, and their children are replaced one by one, in one commit.
At first a kept subgroup, and a variable that took an old name, kept the old place in the order. The edit `MoveLast` was added to give them the new dataset's.

## Which names are free

Deleting the last variable leaves the group. Treating any group without arrays as free would keep "delete all, write again" working, but a dataset that has only attributes would
be overwritten by the mode that promises not to. So only a group of the caller's with no children and no attributes is free. It keeps its permissions, which
lets a user prepare a private or shared place for an import.

A name can be taken while the values are written. The directory stops an ordinary user at the commit, unless the taker has opened the group to all, and never stops an operator.
So a stage notes the nearest group when it begins, and raises `AlreadyExists` if a stranger's has come since.

The stage's own name can be taken too. The pool deletes the stage of a builder that has lost its lease, anyone can then make a group of that name, and an operator's
later calls would work inside it. The first version missed this. The commit now expects the stage's id, and staged arrays are made with mode 600 whatever they would inherit.

## Locks

The design has one lock on the group in place of two lockfiles. With one, adding a variable would wait for the whole of a long append, and the two could deadlock:
a writer takes its range locks before it publishes, and an append takes them after its turn has come. Dropping the second lock for a retry on conflict does not work either,
since a commit that carries values cannot be tried again. So a group has two locks. Writers of a dataset that does not exist yet have nothing to lock and no
carried values, so the loser of that race fits its write to the winner's dataset and tries once more.

## A fault test that missed calls

`test_one_commit.py` rehearses an operation, lists its calls, and then fails each by its number. The rehearsal did not count a call that raised, and the fault did. Looking for the
nearest group raises `NotFound` as a rule, which showed it: "the answer was lost" struck a read. Both count alike now, so the last calls of each operation are struck too.

## What users lose

- A colleague's private array in a shared group used to be left out with a warning. Now the dataset raises, and names it. Whoever may write the group can move it out.
- Whoever may add variables may also delete them, as in a Unix directory.

The changelog has the full list, with the step for each.

## Old releases of xarray

| Release | What failed | Fix |
|---|---|---|
| Before 2026.7 | `chunks=` asks for the name's modification time as a file's | The later releases' own fix, backported in `xarray/_compat.py`. The name is a local variable of xarray's, so a backend cannot give it another. |
| Before 2025.1.2 | `xarray.coders` is missing, or has no unit | Decode with `use_cftime=`. |
| 2026.12 | `persist` keeps the dataset's `close`, a method of the store, which refers to the snapshot | The dataset has nothing to close. |

With zarr 3.0.8 exports of text and records failed, and with netCDF4 1.7.1 imports did, so the declared bounds were raised to 3.1 and 1.7.2.
xarray 2025.1's own Zarr backend does not work with zarr 3.1, so tests that use it as their oracle cannot run with `requirements-lowest.lock`.
