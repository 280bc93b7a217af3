# STP4: with `save_every`, an update with steps over tiles could not be saved

**Found by** an independent tester (a model). 60,000 runs over 16 ranks' tiles raised `NoSpace` in an empty pool.

**Cause.** Only `Engine::begin` rewrote such tiles first, and it did not for the parts of a save. Those took no turn at the flash either.

**Fix.** All three call `Transaction::prepare_to_write`.

Tiles that the same save stages cannot be rewritten first. So a layer with steps leaves out the bytes that a whole box of another layer saves, since each writes the present values. In the step that saves, such a range becomes a layer too. That waits for `Gate::UnsavedSteps`.

**Cost.** What it costs any such write.

**Test.** `jobs/test_unsaved_budget.py::a_save_rewrites_the_tiles_that_its_strides_would_cut` and `tiles_and_strides_of_different_steps_are_saved_together`.
