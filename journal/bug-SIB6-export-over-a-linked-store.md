# SIB6: an export replaced a Zarr store that was hard-linked to one in place

**Found** by an independent tester (a model). The store had been made by `cp -al`, outside the archive. The dataset then raised `SourceChanged`.

**Cause.** The guard asked only about the store's top folder, by its path.

**Fix.** That of [K106](bug-K106-export-through-another-mount.md), which asks about each file in a store.

**Cost.** As there.

**Test.** `archives/test_letting_go.py::test_an_export_knows_a_file_by_another_hard_link`.
