# SEC2 (DS7b): private data took its mode and owner from a stranger's array

**Found by** the independent review of `817c83f`.

**How it showed.** Whoever took a name first was given a restore, an import, or the values of `mode="a"`.

**Cause.** Permissions were copied from whatever had the name. Restores and imports had been [mended](trials-of-0.2.md). But `mode="a"` still wrote into a planted array
if the writer had no other there, an operator's `mode="a"` or `"w"` gave the dataset to whoever had planted one, and a closed array narrowed the mode of new variables.

**Fix.** Permissions come only from [trusted owners](bug-SEC6-strangers-arrays.md) who were there when the work began. Under a umask that keeps others from reading, values and
ownership go to another user only if they share the array through one of the writer's groups. Otherwise the write raises, and names the array.

A colleague's new variable is as open to the group that shares the dataset as their umask allows for a group. At first the bits for others were used, so under `umask 027`
it was closed to the dataset's owner, who could then not open the dataset. [A manifest](bug-SEC20-a-restore-trusted-its-manifest.md) was trusted in the same way as an array.

**Tests.** In `security/test_security.py`, those under "Permissions that come from another user's array"; `test_an_operator*` and `test_a_colleagues_umask_*` in `security/test_strangers.py`.

**Cost.** An operator with a private umask must widen it to add to a user's dataset. A colleague whose umask closes a new variable to the group must `chmod` it, or the others cannot append to the dataset, or open it.
