# BAK1: an operator's umask stopped restores

**Found by** an independent tester (a model).

**How it showed.** With umask 027 or 077, an operator's restore of any user's array ended in `AttributeError`.

**Cause.** The restore went through the guard that keeps private new values out of a stranger's dataset. A restore gives users their own values.

**Fix.** An operator's copies get their owners and modes directly.

**Tests.** `tests/security/test_replaced_arrays.py`: `an_operator_restores_a_users_arrays_under_any_umask`.

**Cost.** None.
