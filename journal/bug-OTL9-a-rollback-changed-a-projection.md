# OTL9: a rollback changed the projection of a newer variable

**Found by** an independent tester (a model).

**How it showed.** The old grid mapping, bounds or formula terms were put under a newer variable that stayed.

**Cause.** Only restored variables were followed through the attributes that name other arrays.

**Fix.** One function finds the labels of both kinds of variable.

**Tests.** `tests/restores/test_restored_meanings.py`.
