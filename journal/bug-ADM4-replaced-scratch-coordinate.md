# ADM4: a restore took a replaced scratch coordinate for a new one

**Found by** the developers, who admitted it.

**How it showed.** `lat` was scratch at the backup, and was then replaced by a protected one in reverse. The restored values got those labels.

**Cause.** A manifest had no trace of scratch arrays.

**Fix.** It names them, under the optional key `scratch`. Without that key, any coordinate that a backup lacks may have been left out.

**Tests.** `tests/restores/test_restored_coordinates.py`: `a_scratch_coordinate_that_was_replaced_*`.

**Cost.** An older release's backup needs `--to` if its dataset has since got a coordinate.
