# DS49: of two writers that began a dataset, one got `AlreadyExists`

**Found by** the developers or the testers of their fixes, after the review of `817c83f`; which of them was not recorded.

**How it showed.** Several jobs each added a variable to a free name, with `mode="a"`. All but the first were told that the coordinate existed, and to choose another name.

**Cause.** Each had planned to make the coordinate, and the rename's own error came out.

**Fix.** It is `Refused`, as for any write that another has crossed. The retry finds the coordinate, and compares it.

**Tests.** `test_crossed_labels.py::the_second_of_two_first_writers_is_told_to_write_again`.

**Cost.** None.
