# STP11: a view of an unsaved step died at its node's clean restart

**Found by** an independent tester (a model). A leapfrog job that kept the last step's read view got SIGBUS.

**Cause.** The handover left out every transaction that saw unsaved steps, and no version has what those show.

**Fix.** The layers under such views are handed over, as temporaries are, with the holds that other nodes have on them. Copying each view into a temporary was the first plan. But a view may be far larger than its layers, and that would not have kept the layers that other nodes' views read.
They are in new fields of the handover, so an earlier release drops them, and such a view fails as it did.

**Cost.** A node that stops writes those layers to its flash.

**Test.** `jobs/test_unsaved_restarts.py::views_of_unsaved_steps_outlive_restarts`, and `jobs/test_differential.py::they_do_so_through_clean_restarts`.
