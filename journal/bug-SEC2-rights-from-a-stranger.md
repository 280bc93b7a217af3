# SEC2 (DS7b): private data took its mode and owner from a stranger's array

**How it showed.** Whoever took a name first was given a restore, an import, or the values of `mode="a"`.

**Cause.** Permissions were copied from whatever had the name. Restores and imports had been [mended](trials-of-0.2.md). But `mode="a"` still wrote into a planted array
if the writer had no other there, an operator's `mode="a"` or `"w"` gave the dataset to whoever had planted one, and a closed array narrowed the mode of new variables.

**Fix.** Permissions come only from [trusted owners](bug-SEC6-strangers-arrays.md) who were there when the work began. Under a umask that keeps others from reading, values and
ownership go to another user only if they share the array through one of the writer's groups. Otherwise the write raises, and names the array.

A manifest was trusted in the same way. An operator's restore of a folder that belongs to a user now makes and replaces only that user's arrays, in that user's groups, from that user's files beside the manifest.

**Tests.** In `regressions/test_security.py`, those under "Permissions that come from another user's array"; `test_an_operator*` in `regressions/test_strangers.py`.

**Cost.** An operator with a private umask must widen it to add to a user's dataset. A backup of all that has been given to an ordinary user must be given back with `chown` before it is restored.
