# DS106: a recode changed a number that a program had stored in an imported variable

**Found by** an independent tester of the Python package. It is what [DS100](bug-DS100-recode-changes-default-fills.md) left.

**How it showed.** A program appended 65535 to a `uint16` that had been imported from netCDF. After `import --append --recode` it read -2147483647, with no warning.

**Cause.** All of a variable that began as a netCDF file was read by netCDF's rule, in which that number means unwritten.

**Fix.** The pool cannot tell who stored an element, and no wider type keeps both meanings. So the recode raises, and changes nothing, unless `--lossy` says to take such integers for unwritten.

**Test.** `tests/transfer/test_file_values.py`: `a_recode_does_not_guess_whether_a_program_stored_a_default_fill`.

**Cost.** Recoding imported integers that have unwritten elements and no `_FillValue` now needs `--lossy` too, even if no program has written them.
