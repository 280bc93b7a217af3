# DS35: `rm`, `chmod` and `chown` stopped halfway, with an error that meant "unchanged"

**Found by** the developers or the testers of their fixes, after the review of `817c83f`; which of them was not recorded.

**How it showed.** A denial or a lost node left some of the named arrays changed.

**Cause.** The command made a change for each array.

**Fix.** It makes one [revision](one-commit.md) for up to 8,192 arrays, and says how far it came if there are more. `rm` says so if it deleted only the caller's own.

**Tests.** In `tests/datasets/test_late_changes.py`, `a_command_that_is_denied_for_one_array_changes_none`.

**Cost.** None.
