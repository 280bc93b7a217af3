# DS144: a variable that was closed before its deletion brings a colleague old attributes (open)

**Found by** an independent tester of [SEC47](bug-SEC47-shut-out-after-the-snapshot.md)'s fix, which caused it.

**How it shows.** An owner closes a shared variable, and deletes all of hers. When it is restored, a colleague who got his own variable by `chown` reads the old global attributes.

**Cause.** By its last mode she no longer trusts him, so her variable keeps its old attributes. He still trusts her.

**Why it is open.** No fix was built. Most fixes to these rules have broken another case, and there was no time left to have one attacked. SEC47's fix is kept, since there the owner got a stranger's attributes.

**Test.** `test_a_variable_that_was_closed_since_brings_a_colleague_no_old_attributes`, in `tests/restores/test_restored_attributes.py`, is expected to fail.
