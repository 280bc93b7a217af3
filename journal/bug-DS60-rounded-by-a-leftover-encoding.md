# DS60: results were rounded by a leftover encoding

**Found by** an independent tester of the clients and connectors.

**How it showed.** The mean of an opened integer variable was stored as integers, and so were its coordinates.

**Cause.** Every new variable could be rounded to its encoding's type. But opening gives each variable one, which survives arithmetic.

**Fix.** Only the call's own `encoding=` allows rounding. Packing keeps its half step.

**Tests.** `tests/datasets/test_given_values.py`: `a_result_is_stored_as_it_is_or_refused`.

**Cost.** Such a write raises until `drop_encoding()` is called. Whoever set `variable.encoding["dtype"]` in order to round must pass it as `encoding=`.
