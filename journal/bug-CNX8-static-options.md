# CNX8: a Fortran begin kept an earlier call's `version=`

**Found by** an independent tester (a model), at `bfc7fe74`.

**How it showed.** With `-fno-automatic`, every later begin read that old version.

**Cause.** Local variables are then static, and get their default values only once.

**Fix.** Options and ranges are assigned whole at each call.

**Test.** `tests/c_and_fortran/test_fortran_static_locals.py`.
