# SEC10 (DS22): anyone could stop others' writes through `.staging/`

**Found by** the independent review of `817c83f`.

**How it showed.** A stranger who held `.staging/append-HASH` stopped a dataset's appends for ever. An array called `.staging`, or one with a hostile dtype, broke others' writes.

**Cause.** Locks and resumable imports had names that anyone can work out and take, and each write looked at everybody's lockfiles.

**Fix.** A dataset's lock is now *every* lockfile for it whose owner may write the dataset. A holder locks them all, and then lists them again, so two holders always have one in common.
A lockfile is open to the dataset's group at most. If a stranger has the usual name, of this or of a resumable import, a random suffix is added. `remove_abandoned` looks only at
the caller's own lockfiles, through a listing that changes cannot hold up. The directory lets only a lockfile's owner make names under it.

**Tests.** In `security/test_security.py`, `test_a_user_who_may_not_write_a_dataset_cannot_stop_its_appends` and the two after it; `test_colleagues_take_turns_*` and
`test_a_stranger_cannot_take_*` in `security/test_strangers.py`.

**Cost.** About five more queries for each lock. Writers who share no group poll for each other's lock every 20 ms, and so do not queue fairly. The directory refuses a kind of change that it used to take.
