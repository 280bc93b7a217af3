# DS14: A write with other coordinates relabelled stored data

**Found by** the independent review of `817c83f`.

**Seen.** Another scalar or curvilinear coordinate replaced the stored one. A region replaced a label of 0. The number 2021,
appended to dates, read back as a day in 2025.

**Cause.** Only indexes were compared; a 0 was taken for an unwritten label; numbers without units were stored as they were.

**Fix.** Every coordinate that the write would leave in place is compared. A lone 0 is a label, unless it is out of order and the
new label puts the whole coordinate in order. Zeros that repeat in an index are labels if a variable that the region leaves out has been written there, unless another region has just filled them in. Numbers go into times only with their units. A region changes written labels of a
coordinate that is no index only together with all the variables that it labels. In such a coordinate of integers, the directory
is [asked whether a 0 was written](bug-DS42-long-runs-of-zeros.md).

**Tests.** `test_datasets.py`: `a_write_with_other_coordinates_*`, `a_region_at_the_label_zero_*`, `plain_numbers_*`.
`test_files.py`: `a_lone_zero_*`, `regions_fill_in_*`, `undecoded_times_*`, `a_region_of_one_variable_*`,
`regions_of_single_variables_*`. `test_crossed_labels.py`: `a_region_does_not_relabel_the_repeated_zeros_*`, `two_regions_fill_in_the_same_*`.

**Cost.** Regions cannot fill in the last of a coordinate's integer zeros if that 0 is in order, or the labels have no order.
Write such a coordinate whole. A region of only some variables computes its coordinates twice, and cannot replace placeholders
other than the fill value.
Zeros that a rewrite or a restore from a backup has copied count as written. `test_repeats.py` has `a_region_does_not_relabel_*`.
