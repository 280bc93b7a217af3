# USR11: a restore took a namesake's mode

**Found by** an independent tester (a model).

**How it showed.** A colleague renamed the owner's public array over her private one. Her restore brought the private values back with mode 664.

**Cause.** A live array of the same owner gave its mode to the copy, with no regard to the source.

**Fix.** That mode is narrowed like any other. From a backup it is narrowed by the saved mode too, since the pool may know nothing of the original.

**Tests.** `tests/security/test_replaced_arrays.py`: `a_restore_takes_no_readers_from_an_array_that_was_moved_there`.

**Cost.** An array that was opened after its backup is closed again by `restore --backup --overwrite`, with a warning.
