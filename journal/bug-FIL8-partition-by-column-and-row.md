# FIL8: tiles whose `partition` gives a column and a row were refused

**Found by** an independent tester (a model).

**How it showed.** The import said that the attribute did not match the dimensions.

**Cause.** Only the form with a rank and a start was known.

**Fix.** One file can fit both forms, so all are judged together: tiles of the usual form never share their last two numbers. A tile starts where the columns and rows before it end.

**Tests.** `tests/transfer/test_awkward_sources.py`: `tiles_are_placed_by_either_*`, `columns_of_unequal_widths_*`. Their tiles are made up, and not a model's own.

**Cost.** A column or row of which no tile is given refuses the import, since its width is unknown.
