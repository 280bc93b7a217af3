# PYX12: a template could not be filled variable by variable

**Found by** an independent tester (a model).

**How it showed.** Once `uo` was written, `thetao` with its `volcello` was refused.

**Cause.** Every variable with its dimensions counted as labelled by a cell measure.

**Fix.** A measure labels those that name it, and a formula's term those that have the formula's coordinate.

**Tests.** `tests/datasets/test_other_labels.py`: `a_template_is_filled_by_variables_*`.

**Cost.** None.
