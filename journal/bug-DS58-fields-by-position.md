# DS58: an append swapped the fields of records

**Found by** an independent tester of the operator's tools.

**How it showed.** After `import --append` of a file whose record was (v, u), each value was in the other's field.

**Cause.** NumPy casts records by position, both ways, so the check agreed.

**Fix.** Files whose fields have other names, or another order, are refused.

**Tests.** `tests/transfer/test_file_values.py`: `appended_records_keep_*`.

**Cost.** They must be rewritten before they can be joined.
