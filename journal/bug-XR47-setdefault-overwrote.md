# XR47: `attrs.setdefault` overwrote another handle's value

**Found by** an independent tester (a model), as a lead. Another showed it, as USE2.

**How it showed.** A value that was set after `.attrs` had been read was replaced by the default. `pop` gave an old value, and deleted the new one.

**Cause.** Both were the generic ones, which look at the values that are shown, and then change the stored ones.

**Fix.** Both decide within the atomic change.

**Tests.** `tests/groups/test_catalog.py`: `setdefault_and_pop_*`.

**Cost.** None.
