# COR2: an import in a starting pool was told that its bytes were lost, and deleted them

**Found by** an independent tester (a model), in the fix of [STR6](bug-STR6-lost-draft-replaced-a-sound-dataset.md). No release had it.

**How it showed.** An import was resumed after a power cut, while three nodes were still booting. It raised `Refused`, and deleted all that it had copied.

**Cause.** The check took holders that were joining or awaited for lost ones.

**Fix.** For those the rename raises `Unavailable`, after which an import keeps its stage.

**Test.** `faults/test_import_during_a_start.py`.

**Cost.** The import must be called once more when the nodes are back.
