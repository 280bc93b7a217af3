# DS80: a variable was restored under other labels of another length

**Found by** an independent tester of the clients and connectors.

**How it showed.** January to March were restored into a dataset of July to October. After a truncation had made the lengths agree, January's values showed as July's.

**Cause.** [DS65](bug-DS65-restored-under-other-labels.md)'s check passed over a coordinate of another shape.

**Fix.** If only the first axis differs, the rows that both have are compared.

**Tests.** `tests/restores/test_restores.py`: `a_variable_is_not_restored_under_other_dates_*`.

**Cost.** Those rows are read, from a backup's file too, and such a restore raises. So does one after an append has recoded the coordinate.
