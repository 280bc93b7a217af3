# DS69: five rare datasets were stored wrongly

**Found by** an independent tester of the clients and connectors.

**How it showed.** Kilometres were appended to a coordinate in metres; 2⁵³ + 1 was rounded to a double; an append to `cov(t, t)` was scrambled; a variable called `.group` vanished; and `array.attrs = {...}` deleted the axes' names and the dataset's attributes.

**Cause.** Five separate checks were missing.

**Fix.** The first three raise, though CF's spellings of degrees north and east count as one. Only an empty `.group` with no dimension is a marker. The assignment keeps those two attributes unless it gives them.

**Tests.** `tests/datasets/test_given_values.py`: the five tests from `a_kept_coordinate_in_other_units_*` on, and `degrees_may_be_spelled_*`.

**Cost.** A coordinate whose `units` are spelled otherwise must be corrected or dropped.
