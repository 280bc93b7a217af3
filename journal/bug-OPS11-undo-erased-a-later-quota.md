# OPS11: undoing a quota in doubt erased a later, confirmed one

**Found by** an independent tester (a model), on `bfc7fe74`.

**How it showed.** A change from 1 GiB to 2 GiB was in doubt. The operator set 3 GiB, and `doubts undo` silently made it 1 GiB.

**Cause.** Names and snapshots in doubt could not be changed, but quotas could.

**Fix.** Setting a quota that is in doubt raises `InDoubt`.

**Test.** `directory::a_quota_in_doubt_cannot_be_set_until_it_is_settled`.

**Cost.** The operator settles the doubt first.
