# KN2: a name for an attribute of a value in the state was not restored

**Found by** an audit (a model), and admitted in the documents.

**How it showed.** `sums = state["model"].sums` counted 1, 2, 1, 2 across a restart.

**Cause.** Values were put back in place only inside dicts, lists and tuples, three deep. Any other name was cut off in silence.

**Fix.** The attributes of plain objects are put back in place too. A name that is deeper, or is cut off in any other way, fails the check of variables.

**Cost.** The deep case is refused with no warning beforehand.

**Tests.** `jobs/test_variables.py`, the cases `names for the state`, `deep name` and `put in by a step`.
