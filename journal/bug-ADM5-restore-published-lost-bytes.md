# ADM5: a restore from a backup replaced a sound array with a lost one

**Found by** an independent tester (a model), on `bfc7fe74`.

**How it showed.** Three disks were lost while `restore --backup --overwrite` copied. It printed "restored", and the array then raised `RangeLost`.

**Cause and fix.** Those of [STR6](bug-STR6-lost-draft-replaced-a-sound-dataset.md): the directory now refuses the rename that would publish it.

**Test.** `faults/test_lost_drafts.py::a_restore_whose_copy_is_lost_does_not_replace_the_array`.

**Cost.** The restore must be run again.
