# DS88: a newer variable got restored labels of another length

**Found by** an independent tester of [DS80](bug-DS80-restored-under-labels-of-another-length.md)'s fix.

**How it showed.** A dataset of January to March was restored over one of July to October, which had one more variable. That stayed, with a warning. After a truncation had made the lengths agree, its July showed as January.

**Cause.** DS80's fix compared the shared rows of a coordinate that stays, but not of one that is restored.

**Fix.** Both checks compare them.

**Test.** `tests/restores/test_restores.py`: `a_newer_variable_does_not_get_restored_dates_*`.

**Cost.** Those rows are read, and such a restore raises until the newer variable is moved or deleted. So does one after an append has recoded the coordinate.
